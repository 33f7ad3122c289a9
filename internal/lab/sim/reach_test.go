package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/standing"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
)

func (s script) firstPrimaries(count int) (site []*node) {
	for _, v := range s.validators[:count] {
		site = append(site, v.nodes[chain.ProviderID])
	}
	return site
}

func (s script) cutOffSite(site []*node) (mend func()) {
	return s.mesh.cuts.add(func(from, to *node) bool { return slices.Contains(site, from) != slices.Contains(site, to) })
}

func TestReplacedHostsThatWakeTogetherDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	// Three have over a third without their own seats.
	for _, count := range []int{2, 3} {
		s := newStandbyScript(t, 1)
		site := s.firstPrimaries(count)
		s.grow(s.provider(), 2)
		s.pass(400 * time.Millisecond)
		s.cutOffSite(site)
		for _, n := range site {
			n.process.pause()
			n.cutFromSigner()
		}
		s.grow(s.provider(), 6)
		for _, n := range site {
			n.process.resume()
		}
		for range 100 {
			for _, n := range site {
				n.process.call(func() { n.process.engine.AwaitCurrent(standing.Read, func(bool) {}) })
				require.False(t, n.process.engine.CaughtUp(), "%d hosts", count)
			}
			s.pass(50 * time.Millisecond)
		}
	}
}

func TestStandbysTakeOverFromPrimariesThatReachOnlyEachOther(t *testing.T) {
	t.Parallel()
	// Among 13, no standby reaches a quorum until another has taken over.
	for validators, count := range map[int]int{4: 2, 13: 6} {
		p := calmPlan(validators, 0)
		p.standbys = true
		s := newScript(t, p)
		s.awaitPrimaries()
		site := s.firstPrimaries(count)
		mend := s.cutOffSite(site)
		pause := s.longestPause(s.provider(), 20)
		t.Log(validators, "validators paused for", pause)
		require.Less(t, pause, 2*takeoverWithin)
		mend()
		s.awaitPrimaries()
	}
}

func TestAStandbyTakesOverFromANeededPrimaryWhoseClockIsWrong(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 1)
	r, down := s.validators[0].nodes[0].remote, s.validators[1].nodes[0].remote
	down.primary.kill()
	down.standby.kill()
	s.grow(s.provider(), 3)
	r.primary.step = -time.Minute
	require.Less(t, s.longestPause(s.provider(), 10), 2*takeoverWithin)
}

func TestNoShiftMovesInAStallThatNoHostCanEnd(t *testing.T) {
	t.Parallel()
	p := calmPlan(7, 0)
	p.standbys = true
	s := newScript(t, p)
	s.awaitPrimaries()
	holder := s.validators[0].nodes[0].process
	for _, v := range s.validators[2:] {
		v.nodes[0].process.pause()
		v.nodes[0].remote.standby.process.pause()
		s.pass(33 * time.Second)
	}
	require.True(t, s.validators[0].nodes[0].process == holder)
}

func TestStandbysFindEachOtherWhenEveryPrimaryIsCutOff(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 1)
	s.grow(s.provider(), 2)
	s.pass(400 * time.Millisecond)
	for _, n := range s.firstPrimaries(4) {
		s.isolate(n)
	}
	s.grow(s.provider(), 5)
}

func TestATransactionThatWaitsForAnotherOutlastsAChangeOfShift(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 5)
	c, r := s.provider(), s.validators[0].nodes[0].remote
	first := s.sign(c, users[0], "", chain.Minute, s.pay())
	second := &order{ledger: c, Tx: must(chain.SignTx(c.genesis.Network, ledgertest.Key(users[0]), chain.TxBody{
		Ledger: c.genesis.Ledger, MaxFee: 1, After: &first.ID, Operations: []chain.Operation{s.pay()}, Guard: chain.Guard{Expiry: first.ID.Expiry()},
	}))}
	c.sent[second.ID] = true
	require.True(t, r.standby.take(second))
	r.primary.kill()
	s.await("the standby votes", func() bool { return r.standby.votedAt > r.primary.votedAt })
	require.True(t, s.validators[1].nodes[0].take(first))
	s.await("both are saved", func() bool { return c.savedAt[second.ID] != 0 })
}

func TestABackupThatIsStartedBesideAValidatorAtWorkSignsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	original := s.nodes[0]
	s.grow(s.provider(), 5)
	restored := s.addNode(original.validator.name, original.validator, original.ledger)
	restored.mayStop = true
	restored.replaceDisk(memdisk.New())
	s.mesh.cuts.add(func(from, to *node) bool { return from.validator == to.validator })
	restored.start()
	s.grow(s.provider(), 20)
	require.Contains(t, restored.process.engine.Status().Problem, "another process uses this validator's key")
	require.Zero(t, restored.votedAt)
	require.Empty(t, original.process.engine.Status().Problem)
}

func TestAStandbyTakesOverFromAPrimaryThatHearsAndIsNotHeard(t *testing.T) {
	t.Parallel()
	for _, isNeeded := range []bool{false, true} {
		s := newStandbyScript(t, 1)
		r, other := s.validators[0].nodes[0].remote, s.validators[1].nodes[0].remote
		if isNeeded {
			other.primary.kill()
			other.standby.kill()
		}
		s.grow(s.provider(), 3)
		began := s.now
		s.mesh.sieves.add(func(from, _ *node, _ *wire.Message) bool { return from == r.primary })
		s.await("the standby votes", func() bool { return r.standby.votedAt > began })
		require.Less(t, s.now-began, takeoverWithin)
	}
}

func TestAHostThatWasCutOffWhileABackupStartedSignsNothingBesideIt(t *testing.T) {
	t.Parallel()
	p := calmPlan(5, 0)
	p.standbys = true
	s := newScript(t, p)
	s.awaitPrimaries()
	r := s.validators[0].nodes[0].remote
	r.standby.kill()
	s.grow(s.provider(), 5)
	mend := s.isolate(r.primary)
	s.pass(5 * time.Second)
	restored := s.addNode("restored", r.primary.validator, r.primary.ledger)
	restored.mayStop, r.primary.mayStop = true, true
	restored.replaceDisk(memdisk.New())
	s.mesh.cuts.add(func(from, to *node) bool { return from.validator == to.validator })
	restored.start()
	s.await("the backup signs", func() bool { return restored.process.engine.Status().Signing })
	s.grow(s.provider(), 3)
	mend()
	s.grow(s.provider(), 30)
	require.Contains(t, r.primary.process.engine.Status().Problem, "it has answered through another validator")
	require.Empty(t, restored.process.engine.Status().Problem)
}

func TestANodeSignsNoAnswerThatCouldPassForItsTwins(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	wiped := s.nodes[0]
	s.grow(s.provider(), 3)
	var nonce chain.Hash
	s.mesh.sieves.add(func(from, _ *node, m *wire.Message) bool {
		if from == wiped && m.Call != nil {
			nonce = m.Call.Nonce
		}
		require.False(t, from == wiped && m.Answer != nil)
		return false
	})
	wiped.wipe()
	s.grow(s.provider(), 5)
	require.NotZero(t, nonce)
	wiped.process.call(func() {
		require.NoError(t, wiped.process.engine.Receive(s.nodes[1].process.id, wire.Encode(&wire.Message{Call: &wire.Call{Nonce: nonce}})))
	})
	s.grow(s.provider(), 2)
}

func TestStandbysGoOnWhenAllFirstHostsDieUnderALock(t *testing.T) {
	t.Parallel()
	s := newStandbyScript(t, 1)
	c := s.provider()
	s.grow(c, 2)
	last, primaries := c.height(), s.firstPrimaries(4)
	lift := s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool { return m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit })
	for _, n := range primaries {
		s.await("it has locked", func() bool { lock := n.signer.Status().Lock; return lock != nil && lock.Height > last })
	}
	for _, n := range primaries {
		n.kill()
	}
	lift()
	s.pass(time.Minute)
	reached := c.height()
	primaries[0].start()
	s.grow(c, 3)
	knownbug.Expect(t, "standbys-lack-voted-block", func(t require.TestingT) { require.Greater(t, reached, last) })
}

// The replaced host stays linked to the first standby, which cannot reach the second. One validator is down, so every vote is needed.
// About a third of the moments show the bug.
func TestAStandbyTakesOverInTimeThoughItCannotReachAnother(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for moment := uint64(0); moment < 24 && longest < takeoverWithin; moment++ {
		s := newStandbyScript(t, 1)
		first, second, down := s.validators[0].nodes[0].remote, s.validators[1].nodes[0].remote, s.validators[3].nodes[0].remote
		down.primary.kill()
		down.standby.kill()
		first.primary.kill()
		standbys := []*node{first.standby, second.standby}
		s.mesh.cuts.add(func(from, to *node) bool { return slices.Contains(standbys, from) && slices.Contains(standbys, to) })
		s.grow(s.provider(), 4+moment%4)
		s.pass(time.Duration(moment/4) * 170 * time.Millisecond)
		second.primary.cutFromSigner()
		longest = s.longestPause(s.provider(), 3)
	}
	knownbug.Expect(t, "unlinked-standbys-take-over-slowly", func(t require.TestingT) { require.Less(t, longest, takeoverWithin) })
}
