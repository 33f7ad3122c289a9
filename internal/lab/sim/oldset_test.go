package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/signer"
)

// handOver returns a provider whose four founders have all lost their seats.
func handOver(t *testing.T) (s script, old, current []*node) {
	p := calmPlan(8, 0)
	p.settings.MaxValidators = 4
	s = newScript(t, p)
	c := s.provider()
	old, current = c.nodes[:4], c.nodes[4:]
	for _, n := range current {
		require.True(t, n.take(s.sign(c, users[0], "", chain.Minute, provider.Delegate.With(provider.StakeChange{Validator: n.validator.name, Amount: 1}))))
	}
	s.grow(c, 6)
	return s, old, current
}

func TestAnOldSetThatKnowsOfItsLossLeavesNobodyOnAnOldState(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct {
		wiped   int
		carried bool
	}{"a quorum": {3, false}, "all": {4, false}, "all, through a carrier": {4, true}} {
		t.Run(name, func(t *testing.T) {
			s, old, current := handOver(t)
			wiped := append(slices.Clone(old[:each.wiped]), current[0])
			rejoin, mend := s.isolate(wiped...), func() {}
			if each.carried {
				mend = s.mesh.cuts.add(func(from, to *node) bool {
					return from == old[0] && to != old[1] || to == old[0] && from != old[1]
				})
			}
			for _, n := range wiped {
				n.cutPower()
			}
			for _, n := range wiped {
				n.seeds = []string{current[1].address}
				n.wipe()
			}
			isMisled := func(n *node) bool { return n.process.engine.CaughtUp() || n.process.engine.Status().Signing }
			require.False(t, s.runUntil(10*time.Second, func() bool { return slices.ContainsFunc(wiped, isMisled) }))
			s.noViolation()
			rejoin()
			mend()
			s.recovers()
		})
	}
}

func TestThreeLostDisksOfFourWaitForAnOperator(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	wiped, laggard := c.nodes[:3], c.nodes[3]
	rejoin := s.isolate(laggard)
	s.grow(c, 5)
	for _, n := range wiped {
		n.cutPower()
	}
	for _, n := range wiped {
		n.wipe()
	}
	rejoin()
	s.pass(30 * time.Second)
	for _, n := range wiped {
		status := n.process.engine.Status()
		require.False(t, status.CaughtUp || status.Signing)
		require.Contains(t, status.Problem, "lost theirs too")
	}
}

func TestAnOperatorsWordEndsTheWaitOfThreeLostDisks(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	wiped := s.provider().nodes[:3]
	s.pass(100 * time.Millisecond)
	for _, n := range wiped {
		n.cutPower()
	}
	for _, n := range wiped {
		n.wipe()
	}
	s.pass(10 * time.Second)
	wiped[0].kill()
	require.NoError(t, signer.Consent(wiped[0].disk, true))
	wiped[0].start()
	s.recovers()
}
