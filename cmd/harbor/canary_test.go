package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestANodeThatARestartDidNotNameComesBackAsItWas(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	// It passes the checks before a restart, and fails only as a node.
	broken := filepath.Join(s.dir, "broken")
	script := "#!/bin/sh\n[ \"$1\" = version ] && exec '" + filepath.Join(bin, "harbor") + "' \"$@\"\nexit 1\n"
	require.NoError(t, os.WriteFile(broken, []byte(script), 0o700))
	s.nameProgram(broken)
	s.run("harbor validator restart --ledger provider")

	require.NoError(t, syscall.Kill(s.status("v0").Nodes[1].PID, syscall.SIGKILL))
	eventually(t, "quill's node is back", func() bool {
		status, err := supervisor.Control{Home: devnet.ValidatorHome(s.home, "v0")}.Status(t.Context())
		return err == nil && status.Nodes[1].Crashes > 0 && status.Nodes[1].Report.Working()
	})
}
