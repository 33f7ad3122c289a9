package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// closeQuorum returns a provider whose validators are in one room, until a test moves the second. That one is
// too small to attend by leading.
func closeQuorum(t *testing.T, validators int, interval chain.Duration, adversaries ...string) (script, *chronicle) {
	p := calmPlan(validators, 0)
	p.latency, p.snapshotStep, p.segmentBlocks = time.Millisecond, 1000, 1000
	p.settings.BlockInterval, p.settings.DowntimeWindow = interval, 100
	for i := range p.validators {
		if v := &p.validators[i]; i != 1 {
			v.delegated, v.ceiling = 49*ownStake, 50*ownStake
		}
	}
	for i, adversary := range adversaries {
		p.validators[validators-1-i].adversary = adversary
	}
	s := newScript(t, p)
	s.grow(s.provider(), 5)
	return s, s.provider()
}

func TestAValidatorThatKeepsUpAttendsThoughItsCommitsAreLate(t *testing.T) {
	const ms = time.Millisecond
	for _, late := range []struct {
		interval         chain.Duration
		roundTrip, flush time.Duration
		restarts         bool
	}{
		{interval: 250, roundTrip: 300 * ms},
		{interval: 500, roundTrip: 700 * ms},
		{interval: 1000, roundTrip: 1000 * ms},
		{interval: 1000, flush: 950 * ms},
		{interval: 100, roundTrip: 150 * ms, restarts: true},
		{interval: 100, roundTrip: 500 * ms, restarts: true},
	} {
		// Among three, the next leader's greeting alone tells the late one that it is behind.
		for _, validators := range []int{3, 7} {
			t.Run(fmt.Sprintf("%+v among %d", late, validators), func(t *testing.T) {
				t.Parallel()
				s, c := closeQuorum(t, validators, late.interval)
				slow := c.nodes[1]
				if slow.distance, slow.flushTakes = late.roundTrip/2, late.flush; late.restarts {
					slow.kill()
					s.pass(time.Second)
					slow.start()
				}
				s.grow(c, 120)
				require.False(t, s.stake.IsPunished(slow.validator.name))
				require.GreaterOrEqual(t, s.attended(slow, 64), 6)
				require.Empty(t, slow.process.engine.Status().TooLate)
			})
		}
	}
}

func TestAValidatorThatIsTooFarToAttendIsWarnedAndThenPunished(t *testing.T) {
	t.Parallel()
	s, c := closeQuorum(t, 4, 250)
	far := c.nodes[1]
	far.distance = 800 * time.Millisecond
	s.await("it is warned", func() bool { return far.process.engine.Status().TooLate != "" })
	require.False(t, s.stake.IsPunished(far.validator.name))
	s.await("it is banned", func() bool { return s.stake.IsPunished(far.validator.name) })
}

func TestAValidatorThatIsLinkedAndSilentCostsNoLongWait(t *testing.T) {
	t.Parallel()
	s, c := closeQuorum(t, 4, 250, mute)
	s.grow(c, 16)
	start := s.now
	s.grow(c, 48)
	require.Less(t, s.now-start, 49*250*time.Millisecond)
}

func TestAValidatorThatIsLateForASliverOfItsWindowCostsNoLongWait(t *testing.T) {
	p := calmPlan(4, 0)
	p.latency, p.settings.BlockInterval, p.settings.DowntimeWindow = time.Millisecond, 250, 800
	s, c := newSteadyScript(t, p)
	far := c.nodes[1]
	far.distance = 500 * time.Millisecond
	s.grow(c, 24)
	start := s.now
	s.grow(c, 64)
	require.Less(t, s.now-start, 65*250*time.Millisecond)
	s.grow(c, 96)
	require.GreaterOrEqual(t, s.attended(far, 48), 5)
}

// Three of ten record their commits only in their own blocks, and one of them asks only some leaders to wait.
func TestAMinorityThatForcesTheLongWaitCostsASecondInEightBlocksAndNoTurn(t *testing.T) {
	t.Parallel()
	s, c := closeQuorum(t, 10, 250, censor, censor)
	far, holdout := c.nodes[1], c.nodes[7]
	far.distance = 300 * time.Millisecond
	holdout.validator.cheat = func(e *end, m *wire.Message) bool {
		return castsVote(m, chain.KindCommit) || m.Certificate != nil || m.Proposal != nil ||
			m.Late != nil && slices.Index(c.nodes, e.far.owner.node)%2 == 0
	}
	s.grow(c, 24)
	start := s.now
	for range 64 {
		s.await("the newest block is saved", func() bool { return c.nodes[0].process.head == c.height() })
		first := s.comingLeader(c)
		if s.grow(c, 1); first != far && first != holdout {
			require.Equal(t, first.validator.name, c.newest().Header.Leader)
		}
	}
	require.InDelta(t, 64*250*time.Millisecond+5*time.Second, s.now-start, float64(3*time.Second))
	s.grow(c, 40)
	require.False(t, s.stake.IsPunished(far.validator.name))
	require.True(t, s.stake.IsPunished(holdout.validator.name))
}

func TestABlockThatHasWaitedForAttendanceIsNotLeftEmpty(t *testing.T) {
	t.Parallel()
	s, c := closeQuorum(t, 10, 250)
	far := c.nodes[1]
	far.distance = 450 * time.Millisecond
	s.grow(c, 40-c.height())
	for range 2 {
		s.pass(20 * time.Millisecond)
		order := s.payThrough(s.comingLeader(c))
		s.grow(c, 1)
		require.Equal(t, 1, s.attended(far, 1))
		require.False(t, order.isOpen())
		s.grow(c, 7)
	}
}

func TestALateValidatorBehindACutKeepsItsSeat(t *testing.T) {
	const ms = time.Millisecond
	for _, late := range []struct {
		validators       int
		interval         chain.Duration
		roundTrip, flush time.Duration
	}{{7, 500, 700 * ms, 0}, {7, 1000, 1000 * ms, 0}, {7, 1000, 0, 950 * ms}, {22, 500, 700 * ms, 0}} {
		t.Run(fmt.Sprintf("%+v", late), func(t *testing.T) {
			t.Parallel()
			s, c := closeQuorum(t, late.validators, late.interval)
			slow, reached := c.nodes[1], c.nodes[2]
			slow.distance, slow.flushTakes = late.roundTrip/2, late.flush
			s.mesh.cuts.add(func(from, to *node) bool { return (from == slow || to == slow) && from != reached && to != reached })
			s.grow(c, 130)
			require.False(t, s.stake.IsPunished(slow.validator.name))
			require.GreaterOrEqual(t, s.attended(slow, 64), 4, "a twentieth keeps the seat")
		})
	}
}
