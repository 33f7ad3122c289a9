package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestANodeThatARestartDidNotNameComesBackAsItWas(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.nameProgram(s.programThatFailsAsANode("exit 1"))
	s.run("harbor validator restart --ledger provider")

	require.NoError(t, syscall.Kill(s.status("v0").Nodes[1].PID, syscall.SIGKILL))
	eventually(t, "quill's node is back", func() bool {
		status, err := supervisor.Control{Home: devnet.ValidatorHome(s.home, "v0")}.Status(t.Context())
		return err == nil && status.Nodes[1].Crashes > 0 && status.Nodes[1].Report.Working()
	})
}

func TestASparedNodeKeepsItsProgramAndIsJudgedByIt(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	newer := filepath.Join(s.dir, "newer")
	build := fmt.Sprintf(`{"rules": %d, "signer": 1, "applications": {"payments": 2}}`, chain.NewestRules)
	require.NoError(t, os.WriteFile(newer, []byte("#!/bin/sh\n[ \"$1\" = version ] && echo '"+build+"'\n"), 0o700))
	s.nameProgram(newer)
	s.run("harbor validator restart --ledger provider")
	s.refused("harbor consumer upgrade quill --version 2 --from v0", "the node of v0 would stop")
	require.True(t, s.status("v0").Nodes[1].Spared)
	require.False(t, s.status("v0").Nodes[0].Spared)

	s.run("harbor validator hold --ledger quill")
	s.run("harbor validator release --ledger quill")
	s.awaitWork("v0")
	require.Zero(t, s.status("v0").Nodes[1].Crashes)
}

func TestAReleaseDoesNotMoveASparedNodeToAMistakenDataFolder(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	h := devnet.ValidatorHome(s.home, "v0")
	folderOf := func(node int) string {
		status, err := supervisor.Control{Home: h}.Status(t.Context())
		require.NoError(t, err)
		return status.Nodes[node].Dir
	}
	before := folderOf(1)
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	mistaken := *config
	mistaken.Data = filepath.Join(s.dir, "not-mounted")
	require.NoError(t, mistaken.Save(h))
	s.refused("harbor validator restart", "lost its data")
	require.Contains(t, folderOf(0), mistaken.Data)

	for _, written := range []*supervisor.Config{&mistaken, config} {
		require.NoError(t, written.Save(h))
		s.run("harbor validator hold --ledger quill")
		s.run("harbor validator release --ledger quill")
		require.Equal(t, before, folderOf(1))
	}
}

func TestNodesThatAFailedRestartDidNotReachOutlastTheSupervisor(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor consumer launch mint --app payments --from alice --fund alice=100")
	s.awaitWork("v0")
	s.nameProgram(s.programThatFailsAsANode("exit 1"))
	s.refused("harbor validator restart", "later ones were left running")

	before := s.status("v0")
	require.NoError(t, syscall.Kill(before.PID, syscall.SIGKILL))
	eventually(t, "mint's node works under a new supervisor", func() bool {
		status, err := supervisor.Control{Home: devnet.ValidatorHome(s.home, "v0")}.Status(t.Context())
		return err == nil && status.PID != before.PID && status.Nodes[2].Report.Working()
	})
}

func TestASparedNodeThatItsLedgerHasLeftBehindTakesTheInstalledProgram(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	voted, harbor := filepath.Join(s.dir, "voted"), filepath.Join(bin, "harbor")
	s.nameProgram(s.programThatFailsAsANode(fmt.Sprintf(`[ -e %q ] || exec %q "$@"; echo '{"failure": "old", "outdated": true}' >&0; sleep 1`, voted, harbor)))
	s.run("harbor validator restart")
	s.nameProgram(harbor)
	s.run("harbor validator restart --ledger provider")

	require.NoError(t, os.WriteFile(voted, nil, 0o600))
	require.NoError(t, syscall.Kill(s.status("v0").Nodes[1].PID, syscall.SIGKILL))
	eventually(t, "quill's node is back", func() bool {
		status, err := supervisor.Control{Home: devnet.ValidatorHome(s.home, "v0")}.Status(t.Context())
		return err == nil && status.Nodes[1].Crashes > 1 && status.Nodes[1].Report.Working()
	})
}

// programThatFailsAsANode returns a script that passes the checks before a restart.
func (s *shell) programThatFailsAsANode(asNode string) string {
	path := filepath.Join(s.dir, "broken")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] && exec %q \"$@\"\n%s\n", filepath.Join(bin, "harbor"), asNode)
	require.NoError(s.t, os.WriteFile(path, []byte(script), 0o700))
	return path
}
