package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
)

func TestAFollowerRenewsItsProfileAndGoesOnByTheNewOne(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --set unbonding_period=21d --detach")
	s.run("harbor network export network.json")
	follower := newShell(t)
	follower.run("harbor network join " + filepath.Join(s.dir, "network.json"))
	var joined chain.Time
	require.NoError(t, follower.home.EditProfile(func(p *client.Profile) { joined, p.TrustFor = p.Checkpoint.Time, chain.Hour }))
	s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
	running := follower.start("harbor node run --ledger provider")
	eventually(t, "the checkpoint and the trust have grown", func() bool {
		profile, err := follower.home.Profile()
		return err == nil && profile.Checkpoint.Time > joined && profile.TrustFor > chain.Day
	})
	require.NoError(t, running.stop(syscall.SIGTERM))

	s.run("harbor devnet down")
	// On a busy machine the trust may end too soon, so each try has more of it.
	margin := time.Second
	eventually(t, "a node whose trust has ended goes on", func() bool {
		margin *= 2
		require.NoError(t, follower.home.EditProfile(func(p *client.Profile) {
			p.TrustFor = chain.TimeOf(time.Now().Add(margin)).Since(p.Checkpoint.Time)
		}))
		running = follower.start("harbor node run --ledger provider")
		if !running.saysBeforeItEnds(t, "is running") {
			return false
		}
		require.NoError(t, follower.home.EditProfile(func(p *client.Profile) { p.TrustFor = chain.Day }))
		return running.saysBeforeItEnds(t, "goes on from the renewed checkpoint")
	})
	require.NoError(t, running.stop(syscall.SIGTERM))
}

func (b *background) saysBeforeItEnds(t *testing.T, text string) bool {
	says := func() bool { return strings.Contains(b.output(), text) }
	eventually(t, "the program says "+text, func() bool { return says() || !alive(b.Pid) })
	return says()
}
