package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoCommandWritesOverWhatCannotBeMadeAgain(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 2 --detach")
	founder := newShell(t)
	founding, tessel := filepath.Join(founder.dir, "network.json"), filepath.Join(s.dir, "tessel.state")
	founder.run("harbor validator init north --address north.example.org:26000 --out north.json")
	founder.run("harbor network init north.json")
	s.run("harbor consumer export tessel")
	link, notes := filepath.Join(s.dir, "link"), filepath.Join(s.dir, "notes.json")
	require.NoError(t, os.Symlink(s.home.KeyPath("alice"), link))
	require.NoError(t, os.WriteFile(notes, []byte(`{"name": "mine"}`), 0o600))

	for _, command := range []string{
		"harbor network export ",
		"harbor consumer export quill --out ",
		"harbor validator init south --address south.example.org:26000 --home other --out ",
		"harbor-lab load --ledger quill --duration 1s --history ",
		"harbor-lab load --ledger quill --duration 1s --summary ",
		"harbor-lab fault double-sign --validator v0 --ledger quill --out ",
	} {
		for _, path := range []string{s.home.KeyPath("alice"), link, s.home.ProfilePath(), founding, tessel, notes} {
			before := readText(path)
			s.refused(command+path, "so it was left as it is")
			// Every command moves the profile's checkpoint.
			require.True(t, path == s.home.ProfilePath() || before == readText(path), command+path)
		}
	}
	s.refused("harbor validator init east --address east.example.org:26000 --home new --out new/signing/1.key", "so it was left as it is")

	for range 2 {
		s.run("harbor network export again.json")
		s.run("harbor consumer export quill")
	}
	s.run("harbor consumer launch heir --app payments --from alice --state quill.state --wait 0")
}
