package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

const (
	mib = 1 << 20
	// customerBytes is a new account with a balance of another ledger's currency.
	customerBytes = 95 + 103
)

// notes makes an arrival add as many bytes as its memo has, times a hundred.
var notes = app.NewMap[app.TransferID, string]("note")

var tearUp = app.NewOperation("tear-up", func(c *app.Context, id app.TransferID) error {
	notes.Delete(c, id)
	return nil
})

var noting = &app.Application{
	Name: payments.Application.Name, Version: 1, Operations: []app.AnyOperation{payments.Pay, tearUp},
	OnArrival: func(c *app.Context, t chain.Transfer) error {
		if t.Memo == "slow" {
			c.Spend(app.ArrivalWork / 2)
		} else if t.Memo != "" {
			notes.Set(c, app.TransferID{Origin: t.Origin, Number: t.Number}, strings.Repeat(t.Memo, 100))
		}
		return nil
	},
}

// A street has quill, which is the victim, an honest tessel, an issued usd, and hostile ledgers.
type street struct {
	*world
	usd     *ledgertest.Ledger
	hostile []*ledgertest.Ledger
	// strangers counts the accounts that have been made up.
	strangers int
}

func newStreet(t *testing.T, rules uint32, hostile int) *street {
	config := ledgertest.Config{
		Consumers: []string{"quill", "tessel", "usd"}, Application: noting, Rules: rules, Fee: 10,
		Issues: map[string]app.Issue{"usd": {Issuer: alice, Cap: chain.MaxAmount}},
	}
	for i := range hostile {
		name := fmt.Sprint("drop", i)
		config.Consumers, config.Issues[name] = append(config.Consumers, name), app.Issue{Issuer: alice, Cap: chain.MaxAmount}
	}
	n := ledgertest.New(t, config)
	s := &street{world: &world{n, t, n.Consumer("quill"), n.Consumer("tessel")}, usd: n.Consumer("usd"), hostile: n.Consumers[3:]}
	for _, issuer := range n.Consumers[2:] {
		issuer.Send("alice", allow(s.quill.ID(), true), allow(chain.ProviderID, true))
	}
	s.Run(4 * chain.Second)
	s.must(s.usd, "alice", remit(s.quill, s.usd.ID(), 700, ""), remit(s.Provider, s.usd.ID(), 700, ""))
	t.Cleanup(func() {
		for _, l := range []*ledgertest.Ledger{s.Provider, s.quill} {
			requireExactSize(t, l)
		}
	})
	return s
}

func requireExactSize(t *testing.T, l *ledgertest.Ledger) {
	version := l.Machine().Pin()
	defer version.Release()
	var size int64
	for key, value := range version.Entries {
		if !strings.HasPrefix(string(key), "l/") {
			size += app.CountedSize(l.Head().Moment(), key, value)
		}
	}
	require.EqualValues(t, size, l.Head().Room.Size, l.Genesis.Name)
}

func (s *street) limit(l *ledgertest.Ledger, mib int, price int) {
	s.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: l.ID()}, Settings: []provider.SettingChange{
		{Name: votes.StateLimit, Value: fmt.Sprint(mib)}, {Name: votes.StatePrice, Value: fmt.Sprint(price)},
	}})
	s.Run(2 * chain.Second)
	require.EqualValues(s.t, mib<<20, l.Head().Room.Limit())
}

func (s *street) stranger() chain.Address {
	s.strangers++
	return chain.ReservedAddress(fmt.Sprint("stranger ", s.strangers))
}

// repeat pools so many operations of alice's.
func repeat(on *ledgertest.Ledger, count int, operation func() chain.Operation) {
	for ; count > 0; count -= chain.MaxOperations {
		var operations []chain.Operation
		for range min(count, chain.MaxOperations) {
			operations = append(operations, operation())
		}
		on.Send("alice", operations...)
	}
}

func (s *street) toStranger(to *ledgertest.Ledger, asset chain.Asset, amount uint64) chain.Operation {
	return app.SendTransfer.With(app.Remittance{Ledger: to.ID(), To: s.stranger(), Asset: asset, Amount: amount})
}

// dust has each of some ledgers send a unit to so many new accounts in each of so many blocks.
func (s *street) dust(from []*ledgertest.Ledger, to *ledgertest.Ledger, count, blocks int) {
	for range blocks {
		for _, l := range from {
			repeat(l, count, func() chain.Operation { return s.toStranger(to, l.ID(), 1) })
		}
		s.Step()
	}
	s.settle(to)
}

func (s *street) settle(to *ledgertest.Ledger) {
	s.Run(4 * chain.Second)
	s.RunUntil(5*chain.Minute, func() bool { line := s.line(to.ID()); return line.Confirmed == line.Sent })
	s.Run(4 * chain.Second)
}

// fill has a ledger's own users add accounts until it has so many bytes, or is full.
func (s *street) fill(l *ledgertest.Ledger, size uint64) {
	for range (size - l.Head().Room.Size) / 95 {
		l.Send("alice", payments.Pay.With(payments.Payment{To: s.stranger(), Amount: 1}))
	}
	s.Run(2 * chain.Second)
}

func holdersOn(l *ledgertest.Ledger, asset chain.Asset) (count int) {
	l.Read(app.Namespace, func(v *app.View) {
		for holding := range v.Holdings(chain.Address{}) {
			if holding.Asset == asset {
				count++
			}
		}
	})
	return count
}

func TestHostileNeighboursTakeAQuarterOfAStateAtMostAndShutNobodyOut(t *testing.T) {
	for _, victim := range []string{"quill", "provider"} {
		t.Run(victim, func(t *testing.T) {
			s := newStreet(t, 0, chain.MaxLedgers-4)
			to := map[string]*ledgertest.Ledger{"quill": s.quill, "provider": s.Provider}[victim]
			s.limit(to, 4, 1000)
			before := to.Head().Room.Size
			s.dust(s.hostile, to, 320, 2)
			require.Less(t, to.Head().Room.Size-before, uint64(mib))
			for range 5 {
				require.Empty(t, s.fateOf(s.tessel, "alice", s.toStranger(to, s.tessel.ID(), 1)))
			}
			require.Equal(t, "origin_tab_full", s.fateOf(s.hostile[0], "alice", s.toStranger(to, s.hostile[0].ID(), 1)))
		})
	}
}

func TestWhatAnApplicationAddsForAnArrivalGoesOnTheTab(t *testing.T) {
	s := newStreet(t, 0, 1)
	s.limit(s.quill, 2, 1000)
	drop := s.hostile[0]
	repeat(drop, 800, func() chain.Operation { return remit(s.quill, drop.ID(), 1, "a note of some length") })
	s.settle(s.quill)
	require.Less(t, s.quill.Head().Room.Size, uint64(mib/4))
	require.Empty(t, s.fateOf(drop, "alice", remit(s.quill, drop.ID(), 1, "")), "this one adds nothing")
}

func TestNeighboursThatFillTheLastOfTheRoomShutNobodyOut(t *testing.T) {
	s := newStreet(t, 0, 2)
	s.limit(s.quill, 2, 0)
	s.fill(s.quill, 2*mib*72/100)
	s.dust(s.hostile, s.quill, 800, 1)
	require.InDelta(t, 2*mib*3/4, s.quill.Head().Room.Size, 4096)
	require.Empty(t, s.fateOf(s.tessel, "alice", s.toStranger(s.quill, s.tessel.ID(), 1)))
}

func TestTheRecordsOfTransfersTakeNoRoom(t *testing.T) {
	s := newStreet(t, 0, 1)
	drop := s.hostile[0]
	s.must(drop, "alice", remit(s.quill, drop.ID(), 1, ""))
	onQuill, onProvider := s.quill.Head().Room.Size, s.Provider.Head().Room.Size
	s.quill.Stopped = true
	repeat(drop, 8000, func() chain.Operation { return remit(s.quill, drop.ID(), 1, "") })
	s.Run(5 * chain.Second)
	require.InDelta(t, onProvider, s.Provider.Head().Room.Size, 4096)
	s.quill.Stopped = false
	s.settle(s.quill)
	require.EqualValues(t, 8001, holds(s.quill, "bob", drop.ID()))
	require.InDelta(t, onQuill, s.quill.Head().Room.Size, 4096)
}

func TestThousandsOfCustomersArriveFromOneLedger(t *testing.T) {
	s := newStreet(t, 0, 0)
	s.dust([]*ledgertest.Ledger{s.tessel}, s.quill, 2000, 10)
	require.Equal(t, 20_000, holdersOn(s.quill, s.tessel.ID()))
}

// newWithFullTab fills tessel's tab on quill, and returns how many customers that took.
func newWithFullTab(t *testing.T) (*street, int) {
	s := newStreet(t, 0, 0)
	s.limit(s.quill, 2, 1000)
	s.must(s.tessel, "alice", remit(s.quill, s.tessel.ID(), 1000, ""))
	s.dust([]*ledgertest.Ledger{s.tessel}, s.quill, 1200, 1)
	require.Equal(t, "origin_tab_full", s.fateOf(s.tessel, "alice", s.toStranger(s.quill, s.tessel.ID(), 1)))
	return s, holdersOn(s.quill, s.tessel.ID())
}

func TestAFullTabTakesAsManyMoreAsItsAccountPaysFor(t *testing.T) {
	s, before := newWithFullTab(t)
	const kib = 600
	s.must(s.quill, "carol", payments.Pay.With(payments.Payment{To: chain.TabAccount(s.tessel.ID()), Amount: kib * 1000}))
	s.dust([]*ledgertest.Ledger{s.tessel}, s.quill, 2000, 2)
	require.Equal(t, kib*1024/customerBytes, holdersOn(s.quill, s.tessel.ID())-before)
	s.quill.Read(app.Namespace, func(v *app.View) { require.Zero(t, v.Balance(chain.TabAccount(s.tessel.ID()))) })
	s.quill.Replay(func(height uint64) bool { return height%5 == 0 })
}

func TestATabEmptiesAsTheCustomersOfItsOriginPayFees(t *testing.T) {
	for name, use := range map[string]func(*street) chain.Operation{
		"its currency moves": func(s *street) chain.Operation { return payIn(s.tessel.ID(), bob) },
		"funds go to it":     func(s *street) chain.Operation { return remit(s.tessel, s.quill.ID(), 1, "") },
	} {
		t.Run(name, func(t *testing.T) {
			s, before := newWithFullTab(t)
			for range 99 {
				s.quill.Send("bob", use(s), use(s))
				s.quill.Send("bob", payments.Pay.With(payments.Payment{To: carol, Amount: 1}))
			}
			s.dust([]*ledgertest.Ledger{s.tessel}, s.quill, 500, 1)
			require.Equal(t, 99*256/customerBytes, holdersOn(s.quill, s.tessel.ID())-before)
		})
	}
}

func TestACustomerWhoBringsAFeeNeedsNoTab(t *testing.T) {
	s, _ := newWithFullTab(t)
	s.must(s.usd, "alice", allow(s.tessel.ID(), true))
	s.must(s.quill, "alice", remit(s.usd, s.quill.ID(), 100, ""))
	s.must(s.usd, "bob", remit(s.tessel, s.quill.ID(), 100, ""))
	// What was left of the tab may hold one account without a balance of another currency.
	s.fateOf(s.tessel, "bob", s.toStranger(s.quill, s.quill.ID(), 9))
	s.fateOf(s.tessel, "bob", s.toStranger(s.quill, s.quill.ID(), 9))
	require.Equal(t, "origin_tab_full", s.fateOf(s.tessel, "bob", s.toStranger(s.quill, s.quill.ID(), 9)))
	require.Empty(t, s.fateOf(s.tessel, "bob", s.toStranger(s.quill, s.quill.ID(), 10)))
}

func TestASuccessorKeepsTheTabsAndTheFreeFreezes(t *testing.T) {
	s, _ := newWithFullTab(t)
	freezeMany(s.usd, 100)
	s.Run(5 * chain.Second)
	s.retire(s.quill)
	launch := s.NewSuccessor("heir", s.quill)
	launch.StateTerms.LimitMiB = 2
	heir := s.LaunchAs(launch)
	s.Run(4 * chain.Second)
	require.Equal(t, "origin_tab_full", s.fateOf(s.tessel, "alice", s.toStranger(s.quill, s.tessel.ID(), 1)))
	require.InDelta(t, s.quill.Head().Room.Size, heir.Head().Room.Size, 8192)
	requireExactSize(t, heir)
}

func TestAFreezeAndAPauseTakeEffectOnAFullLedger(t *testing.T) {
	for _, victim := range []string{"quill", "provider"} {
		t.Run(victim, func(t *testing.T) {
			s := newStreet(t, 0, 0)
			on := map[string]*ledgertest.Ledger{"quill": s.quill, "provider": s.Provider}[victim]
			s.limit(on, 2, 0)
			s.fill(on, 2*mib)
			s.limit(on, 1, 0)
			s.must(s.usd, "alice", freeze(bob, true), freeze(carol, true))
			require.ElementsMatch(t, []chain.Address{bob, carol}, frozenOn(on, s.usd.ID()))
			require.Equal(t, "account_frozen", s.try(on, "bob", remit(s.usd, s.usd.ID(), 700, "")))
			s.must(s.usd, "alice", pause(true))
			require.True(t, isPausedOn(on, s.usd.ID()))
		})
	}
}

func TestAnIssuerFillsNoStateWithFreezesAndCanAlwaysFreezeAHolder(t *testing.T) {
	s := newStreet(t, 0, 0)
	s.limit(s.quill, 1, 1000)
	repeat(s.usd, 12_000, func() chain.Operation { return freeze(s.stranger(), true) })
	s.Run(chain.Minute)
	require.Less(t, s.quill.Head().Room.Size, uint64(mib/8))
	require.InDelta(t, 8192+mib*3/32/102, len(frozenOn(s.quill, s.usd.ID())), 5)
	require.Equal(t, "state_full", refusalOfQuill(s.usd))
	s.must(s.usd, "alice", freeze(bob, true))
	require.Contains(t, frozenOn(s.quill, s.usd.ID()), bob)

	s.must(s.quill, "carol", payments.Pay.With(payments.Payment{To: chain.TabAccount(s.usd.ID()), Amount: 300_000}))
	s.RunUntil(2*chain.Minute, func() bool { return refusalOfQuill(s.usd) == "" })
	require.Len(t, frozenOn(s.quill, s.usd.ID()), 12_001)
}

// clog has the hostile ledgers, one after another, take all that they can of a queue with transfers that are slow to arrive.
func (s *street) clog() {
	s.quill.Stopped = true
	for i, l := range s.hostile {
		for count := transfer.QueueRoom/2>>i + 64; count > 0; count -= 2048 {
			repeat(l, min(count, 2048), func() chain.Operation { return remit(s.quill, l.ID(), 1, "slow") })
			s.Step()
			s.Provider.Relay(s.quill)
		}
	}
	s.Run(3 * chain.Second)
	line := s.line(s.quill.ID())
	require.GreaterOrEqual(s.t, line.Sent-line.Confirmed, uint64(transfer.QueueRoom))
}

func TestNeighboursThatFillAQueueHoldUpNoFreezeAndTurnBackNoOtherLedger(t *testing.T) {
	s := newStreet(t, 0, 16)
	s.clog()
	// They fill the list of freezes too.
	for _, l := range s.hostile {
		repeat(l, 256, func() chain.Operation { return freeze(s.stranger(), true) })
	}
	s.Run(3 * chain.Second)
	honest := s.send(s.tessel, "alice", remit(s.quill, s.tessel.ID(), 1, ""))
	s.Run(2 * chain.Second)
	require.Empty(t, s.locate(honest).Refusal)

	s.quill.Stopped = false
	s.must(s.usd, "alice", freeze(bob, true))
	require.Equal(t, "account_frozen", s.try(s.quill, "bob", payIn(s.usd.ID(), carol)))
	s.must(s.usd, "alice", pause(true))
	require.True(t, isPausedOn(s.quill, s.usd.ID()))
}

func TestAFreezeThatGoesAheadEndsOnlyWithTheIssuersLastWord(t *testing.T) {
	s := newStreet(t, 0, 1)
	drop := s.hostile[0]
	s.must(s.usd, "alice", freeze(bob, true))
	for _, words := range [][]chain.Operation{
		{freeze(bob, false), freeze(carol, true)}, {freeze(bob, true), freeze(carol, false)},
	} {
		repeat(drop, 400, func() chain.Operation { return remit(s.quill, drop.ID(), 1, "slow") })
		s.Run(2 * chain.Second)
		s.usd.Send("alice", words...)
	}
	for range 45 {
		s.Step()
		require.Contains(t, frozenOn(s.quill, s.usd.ID()), bob)
	}
	require.Equal(t, []chain.Address{bob}, frozenOn(s.quill, s.usd.ID()))
	s.must(s.usd, "alice", freeze(bob, false))
	require.Empty(t, frozenOn(s.quill, s.usd.ID()))
	s.quill.Replay(func(height uint64) bool { return height%5 == 0 })
}

func TestLedgersMoveToTabsInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		s := newStreet(t, chain.GuardedRules, 1)
		s.limit(s.quill, 1, 0)
		s.dust(s.hostile, s.quill, 1500, 3)
		s.must(s.usd, "alice", freeze(bob, true))
		require.Empty(t, frozenOn(s.quill, s.usd.ID()), "version 6 refuses it")
		for _, i := range order {
			// Each move meets queues that are in use.
			repeat(s.hostile[0], 1500, func() chain.Operation { return s.toStranger(s.quill, s.hostile[0].ID(), 1) })
			s.usd.Send("alice", freeze(s.stranger(), true))
			s.Run(2 * chain.Second)
			mover := []*ledgertest.Ledger{s.quill, s.Provider, s.usd}[i]
			mover.MoveTo = chain.WideRules
			s.Run(15 * chain.Second)
			requireExactSize(t, mover)
			if s.quill.Head().Rules == chain.WideRules {
				require.Contains(t, frozenOn(s.quill, s.usd.ID()), bob)
			}
		}
		require.Equal(t, frozenOn(s.usd, s.usd.ID()), frozenOn(s.quill, s.usd.ID()))
		require.Empty(t, refusalOfQuill(s.usd))
		for _, l := range s.ledgers() {
			l.Replay(func(height uint64) bool { return height%16 == 0 })
		}
	}
}
