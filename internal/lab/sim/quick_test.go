package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/schedule"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

func quickPlan(validators int) plan {
	p := calmPlan(validators, 1)
	p.gaps = []chain.Duration{70}
	return p
}

// newBusyScript returns a network whose consumer is sent a payment every 40 ms, until stop is called.
func newBusyScript(t *testing.T, p plan) (_ script, _ *chronicle, stop func()) {
	s, stopped := newScript(t, p), false
	c := s.ledgers[1]
	s.every(40*time.Millisecond, func() {
		if !stopped {
			s.submit(s.payment(c))
		}
	})
	s.turns(c, 2)
	return s, c, func() { stopped = true }
}

func (s script) turns(c *chronicle, count uint64) {
	s.t.Helper()
	goal := c.newest().lastFull().turn + count
	s.await(c.String()+" ends turns", func() bool { return c.newest().lastFull().turn >= goal })
}

func TestEveryPromiseHoldsOnSeedsWithQuickBlocks(t *testing.T) {
	t.Parallel()
	reached := newCounts()
	wanted := []string{quickBlock, blockAhead, earlyVote, gapChanged, "hand-over after a halt", "change of the set"}
	for seed := uint64(FirstQuickSeed); reached.Runs < 6 || slices.ContainsFunc(wanted, func(what string) bool { return reached.Reached[what] == 0 }); seed++ {
		require.Less(t, reached.Runs, 40, "%v", reached.Reached)
		if len(drawPlan(seed).gaps) > 0 {
			outcome := Run(seed, nil)
			require.Nil(t, outcome.Violation)
			reached.add(outcome.Counts)
		}
	}
	require.Zero(t, reached.Reached["honest peer held back"])
}

func TestEachAdversaryCostsAQuickLedgerNothingButTime(t *testing.T) {
	t.Parallel()
	for _, a := range drawnAdversaries {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			p := withCheat(quickPlan(4), a.name)
			p.latency = 120 * time.Millisecond
			s, c, stop := newBusyScript(t, p)
			s.turns(c, 8)
			stop()
			s.recovers()
			require.Positive(t, s.counts.Reached[quickBlock])
		})
	}
}

func TestAnIdleQuickLedgerSendsWhatAnyOtherDoes(t *testing.T) {
	t.Parallel()
	sent := func(p plan) (messages int) {
		s := newScript(t, p)
		c := s.ledgers[1]
		s.turns(c, 10)
		s.mesh.sieves.add(func(from, _ *node, _ *wire.Message) bool {
			if from.ledger == c {
				messages++
			}
			return false
		})
		height := c.height()
		s.pass(40 * time.Second)
		require.InDelta(t, 40, c.height()-height, 1)
		return messages
	}
	require.InEpsilon(t, sent(calmPlan(7, 1)), sent(quickPlan(7)), 0.05)
}

func TestTurnsKeepTheirPaceUnderLoadAndAcrossVotes(t *testing.T) {
	t.Parallel()
	p := quickPlan(4)
	p.latency = time.Millisecond
	s, c, _ := newBusyScript(t, p)
	for _, gap := range []chain.Duration{70, 0, 200} {
		s.voteForGap(c, gap)
		s.await("the gap is in force", func() bool { return c.newest().gap == gap })
		before := c.newest()
		s.pass(10 * time.Second)
		require.InDelta(t, 10, c.newest().turn-before.turn, 1)
		blocks := float64(c.height() - before.Header.Height)
		require.InEpsilon(t, 10*float64(chain.Second)/float64(cmp.Or(gap, chain.Second)), blocks, 0.2, "at a gap of %v", gap)
	}
}

func TestALeaderThatFreezesWithinItsTurnCostsOneWait(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		p := quickPlan(7)
		p.seed, p.latency, p.skew = seed, 60*time.Millisecond, 0
		s, c, _ := newBusyScript(t, p)
		s.turns(c, 6)
		s.pass(100*time.Millisecond + s.upTo(700*time.Millisecond))
		leader, since := c.newest().nextLeader(0), s.now
		leader.nodes[c.genesis.Ledger].process.pause()
		s.await("another leader's block is final", func() bool { return c.newest().finalAt > since && c.newest().Header.Leader != leader.name })
		require.Less(t, s.now-since, 1100*time.Millisecond, "seed %d", seed)
	}
}

// newDraggingScript has a cheat that sends empty quick blocks, each just in time and stamped so far ahead, and never a full one.
func newDraggingScript(t *testing.T, ahead chain.Duration) (script, *chronicle) {
	s := newScript(t, withCheat(quickPlan(4), mute))
	c, cheat := s.ledgers[1], s.validators[3]
	n, dealt := cheat.nodes[c.genesis.Ledger], chain.Position{}
	cheat.cheat = func(e *end, m *wire.Message) bool {
		return e.owner.ledger == c && (m.Part != nil || m.Proposal != nil || c.newest().nextLeader(0) == cheat && m.Vote != nil)
	}
	s.every(200*time.Millisecond, func() {
		at := chain.Position{Height: c.height() + 1}
		if c.newest().nextLeader(0) != cheat || at == dealt || !n.isAwake() {
			return
		}
		dealt = at
		contents := wire.Contents{Opening: &wire.Opening{Time: s.trueTime().Add(ahead)}}
		for _, e := range n.process.ends {
			e.post(&wire.Message{Part: &wire.BlockPart{Position: at, Whole: contents.Encode(nil)}})
			e.post(&wire.Message{Proposal: &wire.Proposal{
				Vote: chain.Vote{Statement: chain.Statement{Kind: chain.KindProposal, Position: at}}, Parts: 1, Collectors: []uint8{0, 1, 2}, Spare: wire.TurnGoesOn,
			}})
		}
	})
	return s, c
}

func TestAQuickLedgerRefusesAnOutlineFromTheFuture(t *testing.T) {
	t.Parallel()
	s, c := newDraggingScript(t, 3*chain.Second)
	s.turns(c, 30)
	require.Zero(t, s.counts.Reached[quickBlock])
}

// Anyone may ask for a ride, and among many validators somebody nearly always has one.
func TestAQuickLedgersLeadersGoAheadThoughTheyHaveRiders(t *testing.T) {
	t.Parallel()
	p := withCheat(quickPlan(4), mute)
	p.latency = 120 * time.Millisecond
	s, c, _ := newBusyScript(t, p)
	s.every(500*time.Millisecond, func() {
		for _, e := range s.validators[3].nodes[c.genesis.Ledger].process.ends {
			e.post(&wire.Message{Ride: &wire.Ride{Position: chain.Position{Height: c.height() + 1}, Hears: []byte{0}}})
		}
	})
	s.turns(c, 3)
	before := s.counts.Reached[blockAhead]
	s.turns(c, 12)
	require.Greater(t, s.counts.Reached[blockAhead], before)
}

func TestALeaderCannotDragItsTurnOut(t *testing.T) {
	t.Parallel()
	s, c := newDraggingScript(t, 0)
	s.turns(c, 30)
	require.Positive(t, s.counts.Reached[quickBlock])
	for turn := c.newest().lastFull().turn; turn > 12; turn-- {
		require.Less(t, c.fullBlock(turn).finalAt-c.fullBlock(turn-1).finalAt, 3*time.Second)
	}
}

func TestADistantOrSlowValidatorKeepsUpWithQuickBlocksAndAttends(t *testing.T) {
	const ms = time.Millisecond
	for _, late := range []struct{ roundTrip, flush time.Duration }{{150 * ms, 0}, {400 * ms, 0}, {0, 30 * ms}, {0, 55 * ms}} {
		t.Run(fmt.Sprintf("%+v", late), func(t *testing.T) {
			t.Parallel()
			p := quickPlan(7)
			p.latency, p.snapshotStep, p.segmentBlocks, p.follower = time.Millisecond, 1000, 1000, true
			for i := range p.validators[1:] {
				p.validators[i+1].delegated, p.validators[i+1].ceiling = 49*ownStake, 50*ownStake
			}
			s, c, _ := newBusyScript(t, p)
			slow, follower := c.nodes[0], c.nodes[len(c.nodes)-1]
			slow.distance, slow.flushTakes, follower.distance = late.roundTrip/2, late.flush, late.roundTrip/2
			slow.kill()
			s.pass(time.Second)
			slow.start()
			s.await("it draws level", func() bool { return slow.process.head+5 >= c.height() })
			s.turns(c, 3)
			attended := 0
			for range 24 {
				if s.turns(c, 1); c.newest().lastFull().body.Attendance.Has(0) {
					attended++
				}
				for _, n := range []*node{slow, follower} {
					require.True(t, n.process.engine.CaughtUp(), "%v", n)
					require.Less(t, c.height()-n.process.head, uint64(15), "%v", n)
				}
			}
			t.Log(attended, c.height()-slow.process.head, c.height()-follower.process.head)
			require.GreaterOrEqual(t, attended, 12)
		})
	}
}

// A turn's attendance is that of the last full block, whose set may have other seats than that of the quick blocks since.
func TestAQuickLedgerEndsTheFirstTurnOfANewSetInItsFirstRound(t *testing.T) {
	t.Parallel()
	s, c, _ := newBusyScript(t, quickPlan(5))
	leaver := s.validators[0]
	leave := provider.Undelegate.With(provider.StakeChange{Validator: leaver.name, Amount: ownStake})
	s.submit(s.sign(s.provider(), leaver.name, "", chain.Minute, leave))
	s.await("the new set signs a block", func() bool { return c.newest().signers.Len() == 4 })
	first := c.newest()
	require.True(t, first.isQuick())
	require.Equal(t, 5, first.lastFull().signers.Len())
	s.turns(c, 1)
	require.Zero(t, c.fullBlock(first.turn).Certificate.Round)
}

func TestAWipedValidatorRejoinsAQuickLedgerFromASnapshot(t *testing.T) {
	t.Parallel()
	s, c, stop := newBusyScript(t, quickPlan(4))
	s.turns(c, 10)
	s.restartFrom(c.nodes[0], memdisk.New())
	s.awaitLevel(c.nodes[0])
	require.Positive(t, s.counts.Reached["snapshot from peers"])

	s.await("a turn is open", func() bool { return c.newest().isQuick() && c.nodes[0].saved >= c.nodes[0].recoversAt })
	for _, n := range c.nodes {
		n.kill()
	}
	for _, n := range c.nodes {
		n.start()
	}
	s.turns(c, 3)
	stop()
	s.recovers()
}

func sitQuick(t *testing.T, x Exam, faults string) PhaseReport {
	if testing.Short() {
		t.Skip("an exam takes several seconds")
	}
	x.Seed, x.BlockGap, x.Schedule = 1, 70, must(schedule.Parse(faults))
	report, err := x.Run(t.Context(), nil)
	require.NoError(t, err)
	return report.Phases[len(report.Phases)-1]
}

func TestFastPathQuickBlocksHalveTheWaitInEveryRegion(t *testing.T) {
	t.Parallel()
	calm := sitQuick(t, DefaultExam(), "phase calm 15s")
	for _, region := range calm.Regions {
		require.Less(t, region.P99Ms, uint64(560))
	}
}

// Two leaders of the far region now and then follow each other. The second has seen the first one's blocks cross the world twice.
func TestFastPathAQuickLedgerDoesNotTakeDistanceForLoad(t *testing.T) {
	t.Parallel()
	x := DefaultExam()
	x.Validators, x.Regions, x.Stakes = 10, "AAAABBBCCC", slices.Repeat([]int{1}, 10)
	x.Rate, x.RoundTripsMs = 400, []int{80, 200, 200}
	for _, region := range sitQuick(t, x, "phase calm 60s").Regions {
		require.Less(t, region.P99Ms, uint64(700))
	}
}

// Without quick blocks, the same exam gives 1.4 s.
func TestFastPathBusyMachinesStillMakeTwoBlocksInATurn(t *testing.T) {
	t.Parallel()
	x := DefaultExam()
	x.Cores, x.Impatient = 1, true
	for _, region := range sitQuick(t, x, "phase fits 8s\nphase busy 15s\nat 2s for 21s other-work all 3").Regions {
		require.Less(t, region.P99Ms, uint64(1200))
	}
}

func TestFastPathFullMachinesGiveUpQuickBlocks(t *testing.T) {
	t.Parallel()
	x := DefaultExam()
	x.Cores, x.Rate, x.Scale, x.Impatient = 1, 300, 100, true
	require.Less(t, sitQuick(t, x, "phase fits 6s\nphase full 12s\nat 0s for 18s cpu-limit all 0.1").BlocksASecond, 1.6)
	// These could make nearly three, and would then have no time for anything else.
	require.Less(t, sitQuick(t, x, "phase fits 6s\nphase full 12s\nat 0s for 18s cpu-limit all 0.14").BlocksASecond, 2.3)
	x.Cores, x.UplinkMbit = 4, 8
	full := sitQuick(t, x, "phase fits 6s\nphase full 12s\nat 3s for 15s burst quill 12000")
	require.Less(t, full.BlocksASecond, 1.3)
	require.Greater(t, full.Saved, 2000)
}

// Without quick blocks, the same exam gives 1.7 s.
func TestFastPathAQuickLedgerLosesNoRoundWhenMachinesSuddenlyFill(t *testing.T) {
	t.Parallel()
	x := DefaultExam()
	x.Cores, x.Impatient = 1, true
	onset := sitQuick(t, x, "phase fits 8s\nphase onset 5s\nat 8s for 5s other-work all 6")
	require.Zero(t, onset.LaterRounds)
	for _, region := range onset.Regions {
		require.Less(t, region.P99Ms, uint64(2100))
	}
}

// The turn after a skipped round may last two periods.
func TestABusyQuickLedgerMissesNoBlockAfterASkippedRound(t *testing.T) {
	t.Parallel()
	p := quickPlan(7)
	p.latency, p.skew = time.Millisecond, 0
	s, c, _ := newBusyScript(t, p)
	for _, n := range c.nodes {
		n.flushTakes = 60 * time.Millisecond
	}
	s.turns(c, 8)
	s.pass(400 * time.Millisecond)
	c.newest().nextLeader(0).nodes[c.genesis.Ledger].process.pause()
	s.await("a round is skipped", func() bool { return c.newest().Certificate.Round > 0 })
	skipped := c.newest()
	s.grow(c, 1)
	require.Less(t, c.newest().finalAt-skipped.finalAt, 1200*time.Millisecond)
}

func TestALeaderThatStampsAheadCostsTheNextNoTurn(t *testing.T) {
	t.Parallel()
	p := withCheat(quickPlan(4), mute)
	p.latency, p.skew = time.Millisecond, 0
	s, c, _ := newBusyScript(t, p)
	cheat := s.validators[3]
	cheat.cheat = func(*end, *wire.Message) bool { return false }
	n := cheat.nodes[c.genesis.Ledger]
	n.ignoresOtherClocks, n.step = true, 1400*time.Millisecond
	s.turns(c, 4)
	first, ahead := c.height(), 0
	s.turns(c, 16)
	for _, b := range c.blocks[first:] {
		require.Zero(t, b.Certificate.Round, "block %d", b.Header.Height)
		if b.Header.Time.Std().Sub(epoch.Std()) > b.finalAt+time.Second {
			ahead++
		}
	}
	require.Positive(t, ahead)
}
