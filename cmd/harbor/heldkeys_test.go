package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestAPreparedKeyIsWrittenBackBeforeItIsPublished(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --detach")
	s.run("harbor validator rotate-key --prepare")
	s.awaitWork("v0")
	path := devnet.ValidatorHome(s.home, "v0").Path("signing", "2.key")
	prepared := readText(path)
	require.NotEmpty(t, prepared)

	require.NoError(t, os.Remove(path))
	s.run("harbor validator restart")
	require.FileExists(t, path)
	require.Equal(t, prepared, readText(path))
}

func TestARestartStopsAtANodeThatComesBackUnableToSign(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor consumer launch arena --app items --from alice --fund alice=1")
	s.awaitWork("v0")
	key, wrong := devnet.ValidatorHome(s.home, "v0").Path("signing", "1.key"), filepath.Join(s.dir, "wrong.key")
	require.NoError(t, os.WriteFile(wrong, []byte(readText(key)), 0o600))
	flipKey(t, wrong)

	// The key changes as the program is asked for its version again. That is after the restart's checks, and just before quill's signer reads it.
	program := filepath.Join(s.dir, "key-swapper")
	script := fmt.Sprintf("#!/bin/sh\n[ ! -e \"$0.asked\" ] || cp %q %q\ntouch \"$0.asked\"\nexec %q \"$@\"\n", wrong, key, filepath.Join(bin, "harbor"))
	require.NoError(t, os.WriteFile(program, []byte(script), 0o700))
	s.nameProgram(program)
	later := s.status("v0").Nodes[2].PID

	s.refused("harbor validator restart", "the node of quill came back unable to sign")
	output, _ := s.try("harbor validator status --json")
	require.Regexp(t, fmt.Sprintf(`"pid":%d\b`, later), output, "the later ledger's node runs on")
}

func TestAKeyPreparedBesideAWrongOneIsWrittenBack(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --consumers 0 --set block_interval=200ms --detach")
	h := devnet.ValidatorHome(s.home, "v1")
	first, second := h.Path("signing", "1.key"), h.Path("signing", "2.key")
	right := readText(first)
	s.run("harbor devnet down")
	flipKey(t, first)
	s.runValidators()
	awaitWrongKey := func() {
		eventually(t, "the node reports a wrong key", func() bool {
			output, _ := s.try("harbor validator status v1 --json")
			return strings.Contains(output, `"wrong_key":true`)
		})
	}
	awaitWrongKey()
	s.run("harbor validator rotate-key v1 --prepare --force")
	awaitWrongKey()
	prepared := readText(second)
	require.NotEmpty(t, prepared)

	// The right key can still take the wrong one's place.
	require.NoError(t, os.Remove(second))
	require.NoError(t, os.WriteFile(first, []byte(right), 0o600))
	s.run("harbor validator restart v1")
	require.Equal(t, []string{right, prepared}, []string{readText(first), readText(second)})
}
