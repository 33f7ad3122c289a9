package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

var largeSets = flag.Bool("large", false, "also play the adversaries of turns among 60 and 150 validators")

func TestAdversariesWithThirtyPercentLeadLittleMore(t *testing.T) {
	t.Parallel()
	sizes := []int{15}
	if *largeSets {
		sizes = append(sizes, 60, fullSize)
	}
	for _, size := range sizes {
		for _, adversary := range []string{usurper, manyNames, stakeMover, framer} {
			t.Run(fmt.Sprint(adversary, " among ", size), func(t *testing.T) {
				t.Parallel()
				x := lightExam("calm", "calm")
				x.Validators, x.Adversary = size, adversary
				require.NoError(t, x.Settle())
				s, err := x.play(t.Context(), x.Schedule, nil)
				require.NoError(t, err)
				t.Logf("they led %.3f", s.world.adversaryShare())
				require.InDelta(t, 0.3, s.world.adversaryShare(), 0.1, "a cheat that is banned or skipped proves nothing")
				if adversary == stakeMover {
					require.Greater(t, s.world.counts.Reached["change of the set"], 20)
				}
			})
		}
	}
}

func TestNoFramerGetsAnHonestValidatorReportedEvenInTheShortestWindow(t *testing.T) {
	t.Parallel()
	p := calmPlan(10, 1)
	p.settings.DowntimeWindow = 10
	for i := range 3 {
		p.validators[7+i].adversary = framer
	}
	s := newScript(t, p)
	s.pass(time.Minute)
	leftOut := 0
	for _, b := range s.provider().blocks[2:] {
		if !b.body.Attendance.Has(0) {
			leftOut++
		}
	}
	require.Greater(t, leftOut, 10)
	require.Equal(t, 10, s.provider().newest().next.Len())
}

func TestALeaderThatIsKeptFromTheLastBlockStillLeadsItsTurn(t *testing.T) {
	t.Run("with help", func(t *testing.T) { keepLeadersFromTheLastBlock(t, true) })
	// Those that it asks to carry for it may be cheats too, and the leader need not name it a collector of prepares.
	t.Run("alone", func(t *testing.T) { keepLeadersFromTheLastBlock(t, false) })
}

func keepLeadersFromTheLastBlock(t *testing.T, helped bool) {
	s, c := newSteadyScript(t, calmPlan(7, 0))
	defer s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool { return !helped && (m.Seek != nil || m.Ride != nil) })()
	for range 10 {
		head := c.nodes[0].process.engine.Head()
		first, next := leaderOf(head.Schedule(0), 0), leaderOf(head.Schedule(1), 0)
		stop := s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
			// Two commits that it lacks, and its own, leave it short of a quorum.
			isCheat := from.validator.name == first || from == except(c.nodes, to, s.validatorNamed(first).nodes[0])[0]
			isHidden := isCheat
			if castsVote(m, chain.KindPrepare) {
				isHidden = !helped && first != next && c.height() == head.Height
			}
			return to.validator.name == next && isHidden && c.height() <= head.Height+1
		})
		s.grow(c, 2)
		stop()
		require.Equal(t, next, c.newest().Header.Leader)
		s.pass(300 * time.Millisecond)
	}
}

func TestFramersAndOneMistakenValidatorSkipNoLeaderThatIsOnTime(t *testing.T) {
	p := calmPlan(10, 0)
	for i := range 3 {
		p.validators[7+i].adversary = framer
	}
	s, c := newSteadyScript(t, p)
	mistaken := c.nodes[0]
	for range 15 {
		// It skips at once, as if it had benched the leader.
		skip := c.signAs(mistaken.validator, chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: c.height() + 1}})
		first := s.comingLeader(c)
		if first != mistaken && first.isHonest() {
			for _, e := range mistaken.process.ends {
				e.post(&wire.Message{Vote: &wire.Vote{Vote: skip}})
			}
		}
		s.grow(c, 1)
		require.Equal(t, first.validator.name, c.newest().Header.Leader)
		s.pass(200 * time.Millisecond)
	}
}
