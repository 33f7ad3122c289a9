package main

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
)

// damage replaces a file, since a devnet's validators share theirs through hard links.
func damage(t *testing.T, path string, change func(string) string) {
	sound := readText(path)
	require.NotEqual(t, sound, change(sound))
	require.NoError(t, home.WriteFile(path, []byte(change(sound))))
}

func cutShort(text string) string { return text[:len(text)/2] }

func flipMiddle(text string) string {
	data := []byte(text)
	data[len(data)/2] ^= 1
	return string(data)
}

func TestDamagedGenesesAndFirstStatesAreFetchedAgain(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --consumers 3 --detach")
	h := devnet.ValidatorHome(s.home, "v0")
	sound, err := h.Ledgers()
	require.NoError(t, err)
	s.run("harbor validator hold v0")
	for _, genesis := range sound[:2] {
		damage(t, h.StatePath(genesis.FirstState), flipMiddle)
	}
	damage(t, h.GenesisPath(chain.ProviderID), cutShort)
	damage(t, h.GenesisPath(1), cutShort)
	damage(t, h.GenesisPath(2), func(text string) string { return strings.Replace(text, `"slot": 2`, `"slot": 9`, 1) })
	// Earlier releases wrote no checksum, so only the provider can tell that this one is wrong.
	damage(t, h.GenesisPath(3), func(text string) string {
		text = regexp.MustCompile(`,\s*"checksum": "\w+"`).ReplaceAllString(text, "")
		return strings.Replace(text, `"slot": 3`, `"slot": 8`, 1)
	})
	s.run("harbor validator restart v0 --at now")
	s.run("harbor validator release v0")

	s.run("harbor validator status v0 --wait " + patience.String())
	mended, err := h.Ledgers()
	require.NoError(t, err)
	require.Equal(t, sound, mended)
	require.Len(t, s.status("v0").Nodes, len(sound))

	damage(t, h.GenesisPath(2), flipMiddle)
	s.run("harbor validator restart v0 --ledger 2")
}

func TestAFollowerFetchesADamagedFirstStateAgain(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	s.run("harbor network export network.json")
	follower := newShell(t)
	follower.run("harbor network join " + s.dir + "/network.json")
	genesis, err := s.home.Genesis(1)
	require.NoError(t, err)
	require.NoError(t, home.WriteFile(follower.home.StatePath(genesis.FirstState), []byte("rubbish")))
	require.NoError(t, os.Truncate(follower.home.GenesisPath(chain.ProviderID), 10))
	follower.run("harbor network join " + s.dir + "/network.json")

	running := follower.start("harbor node run --ledger 1 --json")
	eventually(t, "the follower is ready", func() bool {
		for line := range strings.Lines(running.output()) {
			var said struct{ API string }
			if json.Unmarshal([]byte(line), &said) == nil && said.API != "" {
				return get(said.API+"/readyz") != ""
			}
		}
		return false
	})
}
