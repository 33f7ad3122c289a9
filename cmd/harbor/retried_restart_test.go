package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARetriedRestartStopsAtTheNodeThatItTookDown(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor consumer launch arena --app items --from alice --fund alice=1")
	s.awaitWork("v0")
	later := s.status("v0").Nodes[2].PID

	// It passes the checks before a restart, and fails only as a node.
	broken := filepath.Join(s.dir, "broken")
	script := "#!/bin/sh\n[ \"$1\" = version ] && exec '" + filepath.Join(bin, "harbor") + "' \"$@\"\nexit 1\n"
	require.NoError(t, os.WriteFile(broken, []byte(script), 0o700))
	link := filepath.Join(s.dir, "builders-program")
	repoint(t, link, broken)
	s.nameProgram(link)
	for range 3 {
		s.refused("harbor validator restart", "later ones were left running")
	}

	repoint(t, link, filepath.Join(bin, "harbor"))
	s.run("harbor validator restart --ledger quill")
	require.Equal(t, later, s.status("v0").Nodes[2].PID)
	s.run("harbor validator restart")
}
