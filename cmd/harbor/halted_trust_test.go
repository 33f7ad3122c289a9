package main

import (
	"strings"
	"testing"
	"time"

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
	resumed := time.Now()
	s.run("harbor validator resume-relay")
	eventually(t, "quill resumes", func() bool { report := s.report("v0", 1); return report.CaughtUp && !report.Halted })
	s.payUnderShortLease(1, resumed)
	require.Equal(t, before, s.status("v0").Nodes[1].PID)
}
