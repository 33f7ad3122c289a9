package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
)

func TestAnEarlyVoteMayComeBackAfterItsLeadersSeatHasGone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		p := quickPlan(5)
		p.seed, p.latency = seed, 150*time.Millisecond
		s, c, _ := newBusyScript(t, p)
		n, leaver := c.nodes[1], s.validators[0]
		s.turns(c, 1+seed%5)
		n.onFlush = func(file string) {
			if n.flushTakes = 0; strings.Contains(file, "early") && c.newest().nextLeader(0) == s.validators[4] {
				n.flushTakes = 3 * time.Second
			}
		}
		leave := provider.Undelegate.With(provider.StakeChange{Validator: leaver.name, Amount: ownStake})
		s.submit(s.sign(s.provider(), leaver.name, "", chain.Minute, leave))
		s.await("the new set signs a block", func() bool { return c.newest().signers.Len() == 4 })
		s.turns(c, 3)
	}
}

func TestNoGapCostsATurn(t *testing.T) {
	for _, gap := range []chain.Duration{150, 300, 400, 450, 500} {
		t.Run(gap.String(), func(t *testing.T) {
			t.Parallel()
			p := quickPlan(4)
			p.latency, p.skew, p.gaps = time.Millisecond, 0, []chain.Duration{gap}
			s, c, _ := newBusyScript(t, p)
			s.turns(c, 10)
			before := c.newest()
			s.pass(20 * time.Second)
			require.InDelta(t, 20, c.newest().turn-before.turn, 1)
			require.Greater(t, c.height()-before.Header.Height, uint64(35))
			for _, b := range c.blocks[before.Header.Height:] {
				require.Zero(t, b.Certificate.Round)
				if b.parent().isQuick() {
					require.GreaterOrEqual(t, b.Header.Time.Since(b.parent().Header.Time), gap*9/10, "block %d", b.Header.Height)
				}
			}
		})
	}
}

func TestTheFirstBlockOfATurnKeepsTheGap(t *testing.T) {
	t.Parallel()
	p := quickPlan(4)
	p.latency, p.skew, p.gaps = time.Millisecond, 0, []chain.Duration{150}
	s, c, _ := newBusyScript(t, p)
	first := c.height()
	s.turns(c, 10)
	for _, b := range c.blocks[first:] {
		require.GreaterOrEqual(t, b.Header.Time.Since(b.parent().Header.Time), p.gaps[0]*9/10)
	}
}

// newScriptWithASmallValidator has a follower, and enough payments to fill every gap. Its first validator hardly ever leads.
func newScriptWithASmallValidator(t *testing.T, gap chain.Duration) (script, *chronicle) {
	p := quickPlan(4)
	p.latency, p.snapshotStep, p.segmentBlocks, p.follower, p.gaps = time.Millisecond, 1000, 1000, true, []chain.Duration{gap}
	p.settings.DowntimeWindow = 100
	for i := range p.validators[1:] {
		p.validators[i+1].delegated, p.validators[i+1].ceiling = 49*ownStake, 50*ownStake
	}
	s := newScript(t, p)
	c := s.ledgers[1]
	s.every(gap.Std()/2, func() { s.submit(s.payment(c)) })
	s.turns(c, 2)
	return s, c
}

func TestQuickBlocksDoNotOutrunAFarOrSlowValidator(t *testing.T) {
	const ms = time.Millisecond
	for _, late := range []struct {
		gap              chain.Duration
		roundTrip, flush time.Duration
	}{{20, 400 * ms, 0}, {70, 900 * ms, 0}, {70, 0, 100 * ms}, {70, 200 * ms, 200 * ms}, {70, 0, 500 * ms}} {
		t.Run(fmt.Sprint(late.gap, late.roundTrip, late.flush), func(t *testing.T) {
			t.Parallel()
			s, c := newScriptWithASmallValidator(t, late.gap)
			slow := c.nodes[0]
			slow.distance, slow.flushTakes = late.roundTrip/2, late.flush
			slow.kill()
			s.pass(time.Second)
			slow.start()
			// One turn in eight, from the restart on. The validator asks for a wait at arrears of 12, and may need two periods of 8 to get it.
			var attended, settled, arrears int
			for turn := range 96 {
				s.turns(c, 1)
				if arrears++; c.newest().lastFull().body.Attendance.Has(0) {
					attended, arrears = attended+1, max(arrears-8, 0)
					if turn >= 24 && turn < 48 {
						settled++
					}
				}
				require.LessOrEqual(t, arrears, 28, "turn %d", turn)
				if turn == 47 {
					require.Equal(t, 4, c.newest().signers.Len())
				}
			}
			require.GreaterOrEqual(t, attended, 10)
			// One that is both far and slow is now and then just in time. It then asks for no wait until it has used up that lead.
			if late.roundTrip == 0 || late.flush == 0 {
				require.GreaterOrEqual(t, settled, 3)
			}
		})
	}
}

func TestAValidatorWithTheSlowestFlushAllowedKeepsItsSeatOnAQuickLedger(t *testing.T) {
	t.Parallel()
	s, c := newScriptWithASmallValidator(t, 70)
	slow := c.nodes[0]
	slow.kill()
	s.pass(10 * time.Second)
	slow.flushTakes = 900 * time.Millisecond
	slow.start()
	s.turns(c, 120)
	knownbug.Expect(t, "slow-flush-banned-on-quick-ledger", func(t require.TestingT) {
		require.False(t, s.stake.IsPunished(slow.validator.name))
	})
}

func TestAFarFollowerOfABusyQuickLedgerComesToAnswer(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			s, c := newScriptWithASmallValidator(t, 70)
			follower := c.nodes[len(c.nodes)-1]
			follower.distance = roundTrip / 2
			follower.kill()
			s.pass(time.Second)
			follower.start()
			s.turns(c, 10)
			require.True(t, follower.process.engine.CaughtUp(), "after a restart")

			follower.process.pause()
			s.pass(6 * time.Second)
			follower.process.resume()
			s.turns(c, 8)
			require.True(t, follower.process.engine.CaughtUp(), "after a freeze")
		})
	}
}
