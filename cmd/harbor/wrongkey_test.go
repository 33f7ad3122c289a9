package main

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func flipKey(t *testing.T, path string) {
	key := []byte(readText(path))
	if key[0] == '0' {
		key[0] = '1'
	} else {
		key[0] = '0'
	}
	require.NoError(t, os.WriteFile(path, key, 0o600))
}

func TestAValidatorWithTheWrongSigningKeyIsToldEverywhere(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --standby 1 --set block_interval=200ms --detach")
	s.run("harbor devnet down")
	// v4 is on standby, so no set shows its key.
	for _, name := range []string{"v1", "v4"} {
		flipKey(t, devnet.ValidatorHome(s.home, name).Path("signing", "1.key"))
	}
	s.runValidators()

	for _, name := range []string{"v1", "v4"} {
		eventually(t, "the log says so", func() bool { return strings.Contains(readText(devnet.LogPath(s.home, name)), "WRONG SIGNING KEY") })
		s.refused("harbor validator status "+name+" --wait "+patience.String(), "WRONG SIGNING KEY")
	}
	var status supervisor.Status
	eventually(t, "status counts the missed blocks on every ledger", func() bool {
		output, _ := s.try("harbor validator status v1 --json")
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		quill := status.Nodes[1].Report
		return quill != nil && quill.InSet && quill.WrongKey && quill.WindowMissed > 0
	})
	require.False(t, status.Ready)
	require.Regexp(t, `\nharbor_wrong_key{ledger="quill"} 1\n`, get(status.Nodes[1].API+"/metrics"))
	warning := regexp.MustCompile(`DOWNTIME PENALTY AHEAD.*ledger=quill`)
	eventually(t, "the log warns", func() bool { return warning.MatchString(readText(devnet.LogPath(s.home, "v1"))) })

	s.run("harbor validator rotate-key v1 --force")
	eventually(t, "it signs again", func() bool {
		_, err := s.try("harbor validator status v1 --wait " + patience.String())
		return err == nil
	})
}

func TestARestartStopsNoNodeThatWouldComeBackWithTheWrongKey(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --detach")
	s.run("harbor validator status v1 --wait " + patience.String())
	path, before := devnet.ValidatorHome(s.home, "v1").Path("signing", "1.key"), s.status("v1").Nodes[0].PID
	key := readText(path)
	flipKey(t, path)
	for _, line := range []string{"restart v1", "restart v1 --at now", "rotate-key v1"} {
		s.refused("harbor validator "+line, "would not find at a restart")
	}
	require.Equal(t, before, s.status("v1").Nodes[0].PID)

	require.NoError(t, os.Remove(path))
	s.run("harbor validator restart v1")
	require.Equal(t, key, readText(path))
}
