package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
)

func TestANodeThatHasClosedItsLedgerSignsNothingAfterARestart(t *testing.T) {
	var config Config
	startAlone(t, func(c *Config) { config = *c })
	config.Dir = t.TempDir()
	n, err := Start(config)
	require.NoError(t, err)
	require.Empty(t, n.Service().Status().Closings)
	n.Retire(new(Retirement))
	require.Eventually(t, func() bool { return len(n.Service().Status().Closings) > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, n.Close())

	untold, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, untold.Close()) })
	untold.Retire(nil)
	require.True(t, untold.isRetired())
	require.False(t, untold.Service().Status().Signing)
}

// A node that replays its log is in the same state: its head is not yet the block that was closed.
func TestANodeKeepsTheClosingsOfABlockThatItHasNotReached(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Retired = &Retirement{Reached: 9} })
	key, last := n.config.Keys[0], chain.Hash{9}
	closing := chain.Closing{Key: key.Public(), Signature: key.Sign(chain.ClosingDigest(n.config.Genesis.Domain, last))}
	kept := keptEnding{Ending: engine.Ending{Last: last, Own: true, Closings: []chain.Closing{closing}}, Claimed: 1}
	require.NoError(t, n.writeEnding(codec.Encode(&kept)))
	n.recallEnding()()
	require.Equal(t, kept, readEnding(n.config.Dir))
}

func TestANodeThatStopsAsSoonAsItHasClosedKeepsItsClosing(t *testing.T) {
	var config Config
	startAlone(t, func(c *Config) { config = *c })
	config.Dir = t.TempDir()
	n, err := Start(config)
	require.NoError(t, err)
	n.Retire(new(Retirement))
	require.Eventually(t, func() bool {
		n.closeLedger()
		return len(n.Service().Status().Closings) > 0
	}, time.Minute, time.Millisecond)
	own := n.Service().Status().Closings
	require.NoError(t, n.Close())
	require.Equal(t, own, KeptClosings(config.Dir))
}

func TestANodeThatHasNotHeardOfTheRetirementKeepsTheClosingsThatItHolds(t *testing.T) {
	leaver := chain.NewPrivateKey()
	n := startAlone(t, func(c *Config) {
		c.Genesis.Validators = append(c.Genesis.Validators, chain.Validator{Name: "v1", Power: 1, Key: leaver.Public()})
	})
	var closings []chain.Closing
	n.with(func(e *engine.Engine) {
		last := e.Head().Hash
		closings = []chain.Closing{{Key: leaver.Public(), Signature: leaver.Sign(chain.ClosingDigest(n.config.Genesis.Domain, last))}}
		e.RecallEnding(engine.Ending{Last: last, Closings: slices.Clone(closings)}, nil)
	})
	require.Eventually(t, func() bool { return slices.Equal(closings, KeptClosings(n.config.Dir)) }, time.Minute, time.Millisecond)
	require.False(t, n.isRetired())
}
