package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
)

func TestAHaltedConsumersNodeOutlastsItsTrustWithoutACrash(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set unbonding_period=18s --set maturity_period=4s --set trust_period=4s --detach")
	// A devnet's own profile is trusted for ever.
	require.NoError(t, devnet.ValidatorHome(s.home, "v0").EditProfile(func(p *client.Profile) { p.TrustFor = 12 * chain.Second }))
	s.run("harbor validator restart --at now")
	s.run("harbor validator pause-relay")
	before := s.status("v0").Nodes[1].PID
	eventually(t, "the node's trust has run out twice", func() bool {
		log := readText(devnet.LogPath(s.home, "v0"))
		require.NotContains(t, log, "network join")
		return strings.Count(log, "renewed checkpoint") >= 2
	})
	s.run("harbor validator resume-relay")
	eventually(t, "quill resumes", func() bool { return !s.report("v0", 1).Halted })
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	require.Equal(t, before, s.status("v0").Nodes[1].PID)
}
