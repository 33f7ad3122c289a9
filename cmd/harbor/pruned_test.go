package main

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// dropFirstSegment prunes as a node would in time. It cannot be asked to, since it keeps four minutes.
func dropFirstSegment(t *testing.T, folder string) {
	dir, err := disk.OpenDir(folder)
	require.NoError(t, err)
	blocks, err := blockstore.Open(dir, blockstore.Options{})
	require.NoError(t, err)
	require.NoError(t, blocks.Prune(513))
	swept, err := blocks.Sweep(math.MaxUint64)
	require.NoError(t, err)
	require.True(t, swept)
	require.NoError(t, dir.Close())
}

func TestEveryCommandWorksOnceAllNodesHavePrunedTheFirstBlock(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=10ms --detach")
	receipt, nodes := s.keepReceipt(1), s.nodes()
	for i, node := range nodes {
		s.withinBlocks(3000, i, node.Ledger+" has a snapshot", func() bool {
			snapshots, _ := filepath.Glob(filepath.Join(node.Dir, "state-*"))
			return len(snapshots) > 0
		})
	}
	s.run("harbor devnet down")
	for _, node := range nodes {
		dropFirstSegment(t, node.Dir)
	}
	s.run("harbor devnet up --detach")

	bob := ask[struct{ Address string }](s, "harbor keys show bob").Address
	s.run(`harbor query balance {"account":"` + bob + `"} --ledger quill`)
	paid := ask[struct{ ID string }](s, `harbor tx call pay {"to":"`+bob+`","amount":4321} --ledger quill --from alice`)
	require.Regexp(t, `pay.*`+bob+`.*4321`, s.run("harbor tx show --ledger quill "+paid.ID))
	s.run("harbor receipt verify " + receipt)
}
