package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestAHomeThatStoredAMalformedPublishedAddressStillWorks(t *testing.T) {
	s := found(t, "north")[0]
	file := filepath.Join(s.dir, "network.json")
	for _, path := range []string{s.home.ProfilePath(), file} {
		damage(t, path, func(text string) string {
			require.Contains(t, text, `"providers": [`)
			return strings.Replace(text, `"providers": [`, `"providers": ["http://[:1]:26100",`, 1)
		})
	}
	newShell(t).run("harbor network join " + file)
	s.start("harbor validator run")
	s.run("harbor validator status --wait " + patience.String())
	s.run("harbor balance north --ledger provider")
	require.NotContains(t, readText(s.home.ProfilePath()), "[:1]")

	s.refused("harbor validator update --api [:1]:26100", "IPv6")
	newShell(t).refused("harbor validator init centre --address [:1]:26000", "IPv6")
}

// A lone validator's vote is always needed, so any node that comes back without its key stays stopped.
func TestNoRestartLosesASigningKeyThatOnlyTheNodesStillHold(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	signing := devnet.ValidatorHome(s.home, "v0").Path("signing")
	crash := func() {
		before := s.status("v0").Nodes[1]
		require.NoError(t, syscall.Kill(before.PID, syscall.SIGKILL))
		eventually(t, "the crash is seen", func() bool { return s.status("v0").Nodes[1].Crashes > before.Crashes })
	}
	run := func(line string) func() { return func() { s.run(line) } }
	for _, restart := range []func(){
		run("harbor validator rotate-key"), run("harbor validator restart"), run("harbor validator restart --at now"), crash,
		func() { s.run("harbor devnet down"); s.run("harbor devnet up --detach") },
	} {
		require.NoError(t, os.RemoveAll(signing))
		restart()
		s.run("harbor validator status --wait " + patience.String())
		s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
		s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	}
}

func TestAnOldKeyComesBackOnlyWhileALedgerStillNeedsIt(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set trust_period=2m --detach")
	old := devnet.ValidatorHome(s.home, "v0").Path("signing", "1.key")
	s.run("harbor validator pause-relay")
	rotated := ask[struct{ Height uint64 }](s, "harbor validator rotate-key").Height
	require.NoError(t, os.Remove(old))
	s.run("harbor validator restart")
	require.FileExists(t, old)

	s.run("harbor validator resume-relay")
	eventually(t, "quill takes up the new key", func() bool {
		quill := s.status("v0").Nodes[1].Report
		return quill != nil && quill.ProviderHeight >= rotated
	})
	require.NoError(t, os.Remove(old))
	s.run("harbor validator restart")
	require.NoFileExists(t, old)
}

func TestALeaverIsNotSafeToStopUntilTheNewSetHasSignedABlock(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 2 --set block_interval=200ms --set trust_period=2m --detach")
	bonded := ask[struct{ Height uint64 }](s, fmt.Sprintf("harbor stake undelegate --from v1 --validator v1 --amount %d", devnet.EvenStake*9/10)).Height
	hasApplied := func(height uint64) func() bool {
		return func() bool {
			quill := s.status("v0").Nodes[1].Report
			return quill != nil && quill.ProviderHeight >= height
		}
	}
	eventually(t, "v0 alone is a quorum of quill", hasApplied(bonded))
	s.run("harbor validator hold v1 --ledger quill")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	left := ask[struct{ Height uint64 }](s, "harbor validator leave v0").Height
	eventually(t, "quill has been handed over", hasApplied(left))
	require.False(t, s.status("v0").Nodes[1].SafeToStop, "only v0 has the newest blocks")

	s.run("harbor validator release v1")
	eventually(t, "v1 has taken over", func() bool {
		nodes := s.status("v0").Nodes
		return nodes[0].SafeToStop && nodes[1].SafeToStop
	})
	s.run("harbor validator hold v0")
	require.EqualValues(t, devnet.Balance+1, s.balance("bob"))
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}
