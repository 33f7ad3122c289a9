package transfer_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

// newWithRefusedFreezes has more of usd's freezes than quill has room for.
func newWithRefusedFreezes(t *testing.T) *street {
	s := newStreet(t, 0, 0)
	s.limit(s.quill, 1, 1000)
	repeat(s.usd, 9600, func() chain.Operation { return freeze(s.stranger(), true) })
	s.Run(chain.Minute)
	require.Equal(t, "state_full", refusalOfQuill(s.usd))
	return s
}

func TestAFreezeHoldsThoughTheLedgerHasNoRoomToListIt(t *testing.T) {
	s := newWithRefusedFreezes(t)
	s.must(s.usd, "alice", freeze(carol, true))
	require.NotContains(t, frozenOn(s.quill, s.usd.ID()), carol)
	require.Equal(t, "account_frozen", s.try(s.quill, "bob", payIn(s.usd.ID(), carol)))
	s.must(s.quill, "bob", payIn(s.usd.ID(), alice))

	s.retire(s.quill)
	launch := s.NewSuccessor("heir", s.quill)
	launch.StateTerms.LimitMiB = 1
	heir := s.LaunchAs(launch)
	s.Run(10 * chain.Second)
	require.Equal(t, "account_frozen", s.try(heir, "bob", payIn(s.usd.ID(), carol)))
	s.must(s.usd, "alice", freeze(carol, false))
	s.must(heir, "bob", payIn(s.usd.ID(), carol))
	requireExactSize(t, heir)
	heir.Replay(func(height uint64) bool { return height%5 == 0 })
}

func TestALedgerTakesAPauseAndAnUnfreezeBehindTheFreezesThatItDoesNotList(t *testing.T) {
	s := newWithRefusedFreezes(t)
	for _, isOn := range []bool{true, false} {
		s.must(s.usd, "alice", pause(isOn), freeze(bob, isOn))
		require.Equal(t, isOn, isPausedOn(s.quill, s.usd.ID()))
	}
	s.must(s.quill, "bob", payIn(s.usd.ID(), alice))
}

func TestAnIssuersSuccessorRepeatsTheFreezesThatALedgerDidNotList(t *testing.T) {
	s := newWithRefusedFreezes(t)
	s.retire(s.usd)
	heir := s.LaunchAs(s.NewSuccessor("usd2", s.usd))
	s.limit(s.quill, 16, 1000)
	s.RunUntil(chain.Minute, func() bool { return refusalOfQuill(heir) == "" })
	require.Len(t, frozenOn(s.quill, s.usd.ID()), 9600)
}

// slowDown queues minutes' worth of one ledger's transfers for another.
func (s *street) slowDown(to *ledgertest.Ledger) {
	for range 2 {
		repeat(s.hostile[0], 2048, func() chain.Operation { return remit(to, s.hostile[0].ID(), 1, "slow") })
		s.Step()
	}
}

func TestEveryFreezeOfALongListOvertakesOneNeighboursTransfers(t *testing.T) {
	s := newStreet(t, 0, 1)
	s.slowDown(s.quill)
	freezeMany(s.usd, 1500)
	s.usd.Send("alice", freeze(bob, true))
	s.Run(20 * chain.Second)
	require.Equal(t, "account_frozen", s.try(s.quill, "bob", payIn(s.usd.ID(), carol)))
	require.Equal(t, 1501, len(frozenOn(s.quill, s.usd.ID())))

	s.settle(s.quill)
	require.Equal(t, 1501, len(frozenOn(s.quill, s.usd.ID())))
	requireNothingAhead(t, s.Provider, s.quill)
	for _, l := range []*ledgertest.Ledger{s.Provider, s.quill} {
		l.Replay(func(height uint64) bool { return height%16 == 0 })
	}
}

func requireNothingAhead(t *testing.T, ledgers ...*ledgertest.Ledger) {
	for _, l := range ledgers {
		version := l.Machine().Pin()
		defer version.Release()
		for key := range version.Entries {
			require.NotRegexp(t, "^("+app.Namespace+"|"+app.BankNamespace+")ahead", string(key))
		}
	}
}

func TestAnIssuersFreezesOvertakeWhileOthersKeepTheListAndTheQueueFull(t *testing.T) {
	s := newStreet(t, 0, 16)
	s.clog()
	for _, l := range s.hostile {
		repeat(l, 256, func() chain.Operation { return freeze(s.stranger(), true) })
	}
	s.Run(3 * chain.Second)
	s.quill.Stopped = false
	freezeMany(s.usd, 99)
	s.must(s.usd, "alice", freeze(bob, true))
	s.Run(8 * chain.Second)
	require.Equal(t, "account_frozen", s.try(s.quill, "bob", payIn(s.usd.ID(), carol)))
	require.Equal(t, 100, len(frozenOn(s.quill, s.usd.ID())))
}

func TestAnEarlierUnfreezeEndsNoFreezeThatHasOvertakenIt(t *testing.T) {
	s := newStreet(t, 0, 1)
	s.must(s.usd, "alice", freeze(bob, true))
	s.slowDown(s.quill)
	s.must(s.usd, "alice", freeze(bob, false))
	s.slowDown(s.quill)
	s.must(s.usd, "alice", freeze(bob, true))
	// These take the place of bob's in the list.
	freezeMany(s.usd, 1500)
	s.RunUntil(10*chain.Minute, func() bool {
		page := ledgertest.Ask(s.quill, app.Bans, app.Ban{Asset: s.usd.ID(), Account: bob})
		require.Contains(t, page.Frozen, bob)
		line := s.line(s.quill.ID())
		return line.Confirmed == line.Sent
	})
	s.must(s.usd, "alice", freeze(bob, false))
	s.must(s.quill, "bob", payIn(s.usd.ID(), carol))
}

// A ledger may move before the provider, whose version its successor starts on.
func TestFreezesThatEndOnASuccessorOfAnEarlierVersionLeaveNoTrace(t *testing.T) {
	s := newStreet(t, chain.GuardedRules, 0)
	s.quill.MoveTo = chain.WideRules
	s.limit(s.quill, 1, 1000)
	first := s.strangers
	repeat(s.usd, 9600, func() chain.Operation { return freeze(s.stranger(), true) })
	s.usd.Send("alice", freeze(carol, true))
	s.Run(chain.Minute)
	s.retire(s.quill)
	heir := s.LaunchAs(s.NewSuccessor("heir", s.quill))
	require.EqualValues(t, chain.GuardedRules, heir.Head().Rules)
	s.strangers = first
	repeat(s.usd, 9600, func() chain.Operation { return freeze(s.stranger(), false) })
	s.usd.Send("alice", freeze(carol, false))
	s.Run(chain.Minute)
	heir.MoveTo = chain.WideRules
	s.Run(2 * chain.Second)
	require.Less(t, heir.Head().Room.Size, uint64(mib))
	requireExactSize(t, heir)
	s.must(heir, "bob", payIn(s.usd.ID(), carol))
}

func TestFreezesOvertakeAndEndRightThroughCutsStallsAndATakeover(t *testing.T) {
	for seed := range uint64(3) {
		s, random := newStreet(t, 0, 1), rand.New(rand.NewPCG(seed, 0))
		accounts := make([]chain.Address, 900)
		for i := range accounts {
			accounts[i] = s.stranger()
		}
		for round := range 8 {
			repeat(s.hostile[0], random.IntN(1500), func() chain.Operation { return remit(s.quill, s.hostile[0].ID(), 1, "slow") })
			s.Run(2 * chain.Second)
			repeat(s.usd, random.IntN(2000), func() chain.Operation { return freeze(accounts[random.IntN(len(accounts))], random.IntN(3) > 0) })
			s.usd.Send("alice", pause(random.IntN(2) == 0))
			s.steps(random.IntN(4))
			victim := []*ledgertest.Ledger{s.quill, s.usd, s.Provider}[random.IntN(3)]
			fault := []*bool{&victim.Cut, &victim.Stopped}[random.IntN(2)]
			*fault = true
			s.steps(random.IntN(7))
			*fault = false
			if round == 5 {
				s.quill.Stopped = true
				s.retire(s.quill)
				s.quill = s.LaunchAs(s.NewSuccessor("heir", s.quill))
			}
			s.Run(20 * chain.Second)
			onQuill := map[chain.Address]bool{}
			for _, account := range frozenOn(s.quill, s.usd.ID()) {
				onQuill[account] = true
			}
			for _, account := range frozenOn(s.usd, s.usd.ID()) {
				require.True(t, onQuill[account], "seed %d, round %d", seed, round)
			}
			require.True(t, isPausedOn(s.quill, s.usd.ID()) || !isPausedOn(s.usd, s.usd.ID()), "seed %d, round %d", seed, round)
		}
		s.settle(s.quill)
		require.Equal(t, frozenOn(s.usd, s.usd.ID()), frozenOn(s.quill, s.usd.ID()))
		require.Equal(t, isPausedOn(s.usd, s.usd.ID()), isPausedOn(s.quill, s.usd.ID()))
		requireNothingAhead(t, s.Provider, s.quill)
	}
}
