package voted

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func TestABadSectorUnderAnEarlyBlockDoesNotStopAStart(t *testing.T) {
	fs := memdisk.New()
	block := &chain.Block{Header: chain.Header{Height: 2, Parent: chain.Hash{1}}, Body: make([]byte, 10_000)}
	require.NoError(t, reopen(t, fs).StageEarly(block)())
	fs.Wear(earlyName(0), 4096, 8192)

	log, err := blockstore.Open(fs, blockstore.Options{Salvage: disk.NewSalvage(fs)})
	require.NoError(t, err)
	s, err := Open(fs, log)
	require.NoError(t, err)
	require.NoError(t, s.StageEarly(block)())

	s = reopen(t, fs)
	s.Adopt(2, block.Header.Parent)
	require.Len(t, s.Blocks(2), 1)
}
