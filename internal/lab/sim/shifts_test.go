package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

const takeoverWithin = 5 * time.Second

// newStandbyScript returns four validators whose primaries all vote.
func newStandbyScript(t *testing.T, seed uint64, changes ...func(*plan)) script {
	p := calmPlan(4, 1)
	p.seed, p.standbys = seed, true
	for _, change := range changes {
		change(&p)
	}
	s := newScript(t, p)
	s.awaitPrimaries()
	return s
}

func (s script) awaitPrimaries() {
	s.t.Helper()
	since := s.now
	for _, r := range s.remoteSigners {
		s.await(r.primary.name+" votes", func() bool { return r.primary.votedAt > since })
	}
}

var hostFailures = map[string]func(script, *node) (mend func()){
	"kill":      func(_ script, n *node) func() { n.kill(); return n.start },
	"power cut": func(_ script, n *node) func() { n.cutPower(); return n.start },
	"freeze":    func(_ script, n *node) func() { n.process.pause(); return n.process.resume },
	"cut": func(s script, n *node) func() {
		fromPeers, fromSigner := s.isolate(n), n.cutFromSigner()
		return func() { fromPeers(); fromSigner() }
	},
	"cut from the signer":          func(_ script, n *node) func() { return n.cutFromSigner() },
	"cut from the peers":           func(s script, n *node) func() { return s.isolate(n) },
	"cut from all but its standby": script.leaveWithStandby,
	"hung up on by all but its standby": func(s script, n *node) func() {
		for _, e := range n.process.ends {
			if e.far.owner.validator != n.validator {
				e.close()
			}
		}
		return s.leaveWithStandby(n)
	},
}

func (s script) leaveWithStandby(n *node) (mend func()) {
	return s.mesh.cuts.add(func(from, to *node) bool { return (from == n || to == n) && from.validator != to.validator })
}

func TestAStandbyVotesWithinFiveSecondsAndThePrimaryGetsItsShiftBack(t *testing.T) {
	t.Parallel()
	for name, strike := range hostFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStandbyScript(t, 1)
			var longest time.Duration
			for i := range 10 {
				// In the later half the consumer is dead.
				if i == 5 {
					for _, n := range s.ledgers[1].nodes {
						n.kill()
					}
				}
				r := s.validators[i%4].nodes[chain.ProviderID].remote
				s.grow(s.provider(), 3)
				s.pass(time.Duration(i) * 100 * time.Millisecond)
				began, mend := s.now, strike(s, r.primary)
				s.await("the standby votes", func() bool { return r.standby.votedAt > began })
				longest = max(longest, s.now-began)
				mended := s.now
				mend()
				s.await("the primary is back", func() bool { return r.primary.votedAt > mended && r.standby.process.standsBy() })
			}
			t.Log("at most", longest)
			require.Less(t, longest, takeoverWithin)
		})
	}
}

func TestALedgerThatNeedsEveryVoteGoesOnWithinFiveSecondsOfASecondFailure(t *testing.T) {
	t.Parallel()
	for name, strike := range hostFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range 6 {
				s := newStandbyScript(t, uint64(i))
				c := s.provider()
				host := func(index int) *remoteSigner { return s.validators[(i+index)%4].nodes[0].remote }
				host(0).primary.kill()
				host(0).standby.kill()
				s.grow(c, 3)
				strike(s, host(1).primary)
				s.await("the first standby is on shift", func() bool { return !host(1).standby.process.standsBy() })
				s.pass(time.Duration(i) * 500 * time.Millisecond)
				strike(s, host(2).primary)
				require.Less(t, s.longestPause(c, 6), takeoverWithin)
			}
		})
	}
}

func TestAStandbyKeepsItsShiftWhileThePrimaryReachesNobodyElse(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 6)
	r := s.validators[0].nodes[0].remote
	mend := s.leaveWithStandby(r.primary)
	s.await("the standby is on shift", func() bool { return !r.standby.process.standsBy() })
	onShift := r.standby.process
	s.pass(time.Minute)
	require.True(t, r.standby.process == onShift)
	require.InDelta(t, s.provider().height(), r.primary.saved, 1, "the primary follows through its standby")
	mend()
	s.awaitPrimaries()
}

// longestPause lets a ledger grow, and returns the longest wait for one of those blocks.
func (s script) longestPause(c *chronicle, blocks int) (longest time.Duration) {
	for range blocks {
		began := s.now
		s.grow(c, 1)
		longest = max(longest, s.now-began)
	}
	return longest
}

// The cut comes at each moment of the primary's wait for its shift, and just after it.
func TestAStandbyCoversForAPrimaryThatIsCutOffAsItReturns(t *testing.T) {
	t.Parallel()
	for i := range 12 {
		s := newStandbyScript(t, uint64(i))
		r, down := s.validators[0].nodes[0].remote, s.validators[1].nodes[0].remote
		down.primary.kill()
		down.standby.kill()
		r.primary.kill()
		s.grow(s.provider(), 3)
		r.primary.start()
		s.pass(6*time.Second + time.Duration(i)*450*time.Millisecond)
		s.leaveWithStandby(r.primary)
		require.Less(t, s.longestPause(s.provider(), 15), takeoverWithin, i)
	}
}

func TestAStandbyAnswersFromNoOldBlockOnTheWordOfOneWhoLags(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 7)
	standby, laggard := s.validators[0].nodes[0].remote.standby, s.validators[1].nodes[0].remote
	standby.kill()
	laggard.standby.kill()
	s.grow(s.provider(), 1)
	mend := s.isolate(standby, laggard.primary)
	s.grow(s.provider(), 2)
	standby.start()
	s.pass(2 * time.Second)
	require.False(t, standby.process.answers)
	mend()
	s.awaitLevel(standby)
}

func TestAStandbyThatStartsInAHaltFindsAQuorumAmongMoreValidatorsThanAFollowerDials(t *testing.T) {
	t.Parallel()
	p := calmPlan(28, 1)
	p.standbys = true
	s := newScript(t, p)
	c, standby := s.ledgers[1], s.validators[0].nodes[1].remote.standby
	s.grow(c, 2)
	c.relayCuts++
	s.await("it halts", func() bool { return standby.process.engine.Status().Halted })
	standby.kill()
	standby.start()
	s.await("it answers", func() bool { return standby.process.answers })
}

func TestAStandbySignsTheBlockThatEndsAHalt(t *testing.T) {
	t.Parallel()
	for name, strike := range hostFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStandbyScript(t, 2)
			c := s.ledgers[1]
			r, other := s.validators[0].nodes[1].remote, s.validators[1].nodes[1].remote
			c.relayCuts++
			s.pass(20 * time.Second)
			last := c.height()
			other.primary.kill()
			other.standby.kill()
			strike(s, r.primary)
			s.pass(time.Second)
			require.Equal(t, last, c.height())

			c.relayCuts--
			s.grow(c, 1)
			require.True(t, c.blocks[last+1].Certificate.Has(0))
			require.Greater(t, r.standby.votedAt, r.primary.votedAt)
		})
	}
}

// The signers keep the lock, but only the hosts that have been replaced have its block.
func TestAStandbyGetsTheLockedBlockFromAHostThatOnlyFollows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newStandbyScript(t, seed)
		c := s.provider()
		s.grow(c, 2)
		last := c.height()
		isStandby := func(n *node) bool { return n == n.remote.standby }
		lift := s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
			return isStandby(from) != isStandby(to) || m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit
		})
		for _, v := range s.validators {
			s.await("it has locked", func() bool {
				lock := v.nodes[0].signer.Status().Lock
				return lock != nil && lock.Height > last
			})
		}
		for _, v := range s.validators {
			v.nodes[0].cutFromSigner()
		}
		s.pass(5 * time.Second)
		require.Equal(t, last, c.height())
		lift()
		s.grow(c, 3)
	}
}

func TestRollingBackEveryNodeForksNothingWhileTheSignersAreElsewhere(t *testing.T) {
	t.Parallel()
	for _, blocks := range []uint64{1, 5} {
		s := newStandbyScript(t, blocks)
		c := s.provider()
		old := backUp(c.nodes)
		s.grow(c, blocks)
		last, newest := c.height(), backUp(c.nodes)
		for _, n := range c.nodes {
			n.replaceDisk(old[n])
			n.start()
		}
		s.pass(2 * time.Minute)
		require.Equal(t, last, c.height())

		for _, n := range c.nodes {
			n.replaceDisk(newest[n])
			n.start()
		}
		s.recovers()
	}
}

func TestAHostThatHasBeenReplacedSaysNothingToAValidatorThatRestarts(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 3)
	r, restarting := s.validators[0].nodes[0].remote, s.validators[1].nodes[0].remote
	replaced := r.primary.process
	defer r.primary.cutFromSigner()()
	s.await("the standby is on shift", func() bool { return !r.standby.process.standsBy() })
	restarting.primary.kill()
	s.mesh.sieves.add(func(from, to *node, _ *wire.Message) bool {
		require.False(t, from.process == replaced && to == restarting.standby && !to.process.standsBy())
		return false
	})
	s.await("it has noticed", func() bool { return r.primary.process != replaced })
	require.NotZero(t, s.counts.Reached["link left silent by a host that may have been replaced"])
	s.awaitLevel(r.standby)
}

func TestATransactionThatIsSentOnceOutlastsAChangeOfShift(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 5)
	c, r := s.provider(), s.validators[0].nodes[0].remote
	mend := s.isolate(r.primary)
	o := s.sign(c, users[0], "", 110*chain.Second, s.pay())
	require.True(t, r.primary.take(o))
	s.await("it has lost its shift", func() bool { return r.primary.process.standsBy() })
	mend()
	s.await("it is saved", func() bool { return c.savedAt[o.ID] != 0 })
}

func TestAStateInPagesGoesFromShiftToShift(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 4, func(p *plan) { p.paging, p.storm = &state.Limits{CacheBytes: 64 << 20, DeltaBytes: 2000}, time.Minute })
	s.plan.faults, s.plan.faultGap, s.plan.churn = signerFaults, time.Second, 1
	s.storm()
	s.recovers()
	require.Greater(t, s.counts.Reached["change of shift"], 30)
}

func TestRandomRunsWithStandbysKeepEveryPromise(t *testing.T) {
	t.Parallel()
	runs := 24
	if testing.Short() {
		runs = 4
	}
	counts, violation := RunMany(t.Context(), RunStandbys, 1, runs, runtime.GOMAXPROCS(0), func(Counts) {})
	require.Nil(t, violation)
	require.Greater(t, counts.Reached["change of shift"], 10*runs)
}

func TestPlantedBadShiftsAreCaught(t *testing.T) {
	bugs := []bug{
		{"a replaced host is still served", "internal/signer/shift/roster.go", "\t\tr.holder.Shift = 0\n", ""},
		{"no H3", "internal/signer/shift/shift.go", "_, err := s.Do(nil)", "var err error"},
		{"blocks from the standby count as health", "internal/engine/shift.go", "e.standing.SeekCompany(e.height, own)", "false"},
		{"a link to its standby puts a primary in touch", "internal/engine/shift.go", "SeekCompany(e.height, own)", "SeekCompany(e.height, nil)"},
		{"an open link counts as company", "internal/engine/standing/company.go", "w.hasNewCompany(h, last)", "true"},
		{"transactions end with a shift", "internal/engine/intake/legacy.go", "len(waiting) == 0", "true"},
	}
	for _, b := range bugs {
		b.overlay(t)
	}
	plantFor(t, "^TestAStandby|^TestAHostThatHasBeenReplaced|AChangeOfShift$", bugs)
}
