package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
)

func answers(n *Node) bool {
	_, version, err := n.Service().Pin()
	if err == nil {
		version.Release()
	}
	return err == nil
}

func TestARetiredLedgersNodeSignsNothingAndAnswersAlone(t *testing.T) {
	n := startAlone(t)
	require.Eventually(t, func() bool { return n.Service().Status().Signing }, time.Minute, time.Millisecond)
	n.Retire(new(Retirement))
	require.False(t, n.Service().Status().Signing)

	withoutQuorum := startAlone(t, func(c *Config) {
		c.Genesis.Validators = append(c.Genesis.Validators, chain.Validator{Name: "v1", Power: 9, Key: chain.NewPrivateKey().Public()})
	})
	require.False(t, answers(withoutQuorum))
	withoutQuorum.Retire(&Retirement{Reached: 1})
	require.False(t, answers(withoutQuorum), "it lacks a block that the provider has read")
	withoutQuorum.Retire(new(Retirement))
	require.True(t, answers(withoutQuorum))
	require.True(t, withoutQuorum.Service().Status().CaughtUp)
}

func TestARetiredLedgersNodeServesWithoutItsApplicationsVersion(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.Genesis.Terms.Version, c.Retired = 99, new(Retirement) })
	n.with(func(e *engine.Engine) { require.NoError(t, e.Err()) })
	require.True(t, answers(n))
}

func TestAFollowerAnswersOnceItHasAllOfALedgerThatHasEnded(t *testing.T) {
	var end atomic.Pointer[provider.End]
	n := startAlone(t, func(c *Config) {
		c.Genesis.Time -= chain.Time(c.Genesis.Settings.TrustPeriod)
		c.OpenSigner, c.Validator, c.End = nil, "", end.Load
	})
	require.False(t, answers(n))
	end.Store(new(provider.End))
	require.Eventually(t, func() bool { return answers(n) }, time.Minute, 10*time.Millisecond)
}
