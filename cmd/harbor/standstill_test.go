package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
)

func TestAHostThatHasConsentedExportsAFileForThoseWhoCannot(t *testing.T) {
	hosts := found(t, "north", "south")
	for _, s := range hosts {
		require.NoError(t, s.home.EditProfile(func(p *client.Profile) { p.Checkpoint.Time -= chain.Time(p.TrustFor + chain.Day) }))
		s.start("harbor validator run")
	}
	north, south := hosts[0], hosts[1]
	genesis, err := north.home.Genesis(chain.ProviderID)
	require.NoError(t, err)
	consent := "harbor validator resume-network " + genesis.Network.String()
	eventually(t, "the node refuses to start", func() bool {
		output, _ := north.try("harbor validator status")
		return strings.Contains(output, consent)
	})
	north.run("harbor validator resume-network " + chain.Hash{1}.String())
	_, _ = north.try("harbor validator release")
	north.refused("harbor network export fresh.json", "too old")

	north.run(consent)
	eventually(t, "the consent makes a file", func() bool {
		_, _ = north.try("harbor validator release")
		_, err := north.try("harbor network export fresh.json")
		return err == nil
	})
	profile, err := north.home.Profile()
	require.NoError(t, err)
	require.True(t, profile.TooOld(), "commands verify nothing by a consent")
	refusesFileFromTheFuture(t, south, filepath.Join(north.dir, "fresh.json"))
	south.run("harbor network join " + filepath.Join(north.dir, "fresh.json"))
	_, _ = south.try("harbor validator release")
	south.awaitWork("")
	eventually(t, "a new block has renewed the profile", func() bool {
		profile, err := north.home.Profile()
		return err == nil && !profile.TooOld()
	})
	north.run("harbor pay --ledger provider --from north --to north --amount 1")

	north.run("harbor network join fresh.json")
	require.NoFileExists(t, north.home.Path("standstill.json"))
}

func refusesFileFromTheFuture(t *testing.T, s *shell, path string) {
	file, err := network.ParseFile([]byte(readText(path)))
	require.NoError(t, err)
	file.Profile.Checkpoint.Time += chain.Time(chain.Day)
	require.NoError(t, home.WriteJSON(filepath.Join(s.dir, "fast.json"), file))
	s.refused("harbor network join fast.json", "set right the clock")
}

func TestAConsentStartsTheOtherNodesOfAHomeWithoutASupervisor(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 2 --set block_interval=200ms --detach")
	s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
	quill := s.status("v0").Nodes[1].Dir
	s.run("harbor devnet down")
	v0, v1 := devnet.ValidatorHome(s.home, "v0"), devnet.ValidatorHome(s.home, "v1")
	runNode := func(h home.Home, ledger string) string {
		return fmt.Sprint("harbor node run --ledger ", ledger, " --home ", h)
	}

	// With next to no trust, the node names its block.
	require.NoError(t, v0.EditProfile(func(p *client.Profile) { p.TrustFor = 1 }))
	refusal := s.start(runNode(v0, "provider"))
	require.True(t, refusal.saysBeforeItEnds(t, "resume-network"))
	consent := regexp.MustCompile("harbor validator resume-network [0-9a-f]{64}").FindString(refusal.output())
	require.NoError(t, v0.EditProfile(func(p *client.Profile) {
		p.TrustFor, p.Checkpoint.Time = chain.Day, p.Checkpoint.Time-chain.Time(2*chain.Day)
	}))
	require.NoError(t, os.RemoveAll(quill))
	_, err := s.try(runNode(v0, "quill"))
	require.ErrorContains(t, err, "nothing left to lose")

	s.run(fmt.Sprint(consent, " --home ", v0))
	require.True(t, s.start(runNode(v0, "provider")).saysBeforeItEnds(t, "could not be renewed"))
	require.True(t, s.start(runNode(v0, "quill")).saysBeforeItEnds(t, "is running"), "only the consent vouches for a node without blocks")

	require.NoError(t, os.WriteFile(v1.Path("standstill.json"), []byte("{"), 0o600))
	require.True(t, s.start(runNode(v1, "provider")).saysBeforeItEnds(t, "is running"), "a damaged consent is none")
	eventually(t, "a new block has renewed the profile", func() bool {
		profile, err := v0.Profile()
		return err == nil && !profile.TooOld()
	})
}
