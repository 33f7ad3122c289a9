package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

var alice, bob, carol = ledgertest.Address("alice"), ledgertest.Address("bob"), ledgertest.Address("carol")

// headroom is how much alice may mint on top of the first funds of three users and four operators.
const headroom = 1000

// newIssued launches usd beside quill and tessel, which stay on some version of the rules.
func newIssued(t *testing.T, rules uint32, fee uint64) (*world, *ledgertest.Ledger) {
	n := ledgertest.New(t, ledgertest.Config{
		Consumers: []string{"quill", "tessel"}, Application: picky, Rules: rules, Fee: fee,
		Issues: map[string]app.Issue{"usd": {Issuer: alice, Cap: 7*ledgertest.Funds + headroom}},
	})
	n.Provider.MoveTo = chain.NewestRules
	n.Step()
	usd := n.LaunchAs(n.NewLedger("usd"))
	t.Cleanup(func() { usd.Replay(func(height uint64) bool { return height%7 == 0 }) })
	return &world{n, t, n.Consumer("quill"), n.Consumer("tessel")}, usd
}

// try returns the failure of a transaction, once all that it has caused has settled.
func (w *world) try(on *ledgertest.Ledger, sender string, operations ...chain.Operation) string {
	sent := on.Send(sender, operations...)
	w.Run(4 * chain.Second)
	require.NotZero(w.t, sent.Height)
	return sent.Failure
}

func (w *world) must(on *ledgertest.Ledger, sender string, operations ...chain.Operation) {
	w.t.Helper()
	require.Empty(w.t, w.try(on, sender, operations...))
}

// fateOf sends a transfer, and returns why it came back.
func (w *world) fateOf(from *ledgertest.Ledger, sender string, operation chain.Operation) string {
	sent := w.send(from, sender, operation)
	w.Run(4 * chain.Second)
	location := w.locate(sent)
	require.NotEqual(w.t, transfer.InFlight, location.Status)
	return location.Refusal
}

func freeze(account chain.Address, frozen bool) chain.Operation {
	return app.Freeze.With(app.Freezing{Account: account, Frozen: frozen})
}

func allow(to chain.LedgerID, allowed bool) chain.Operation {
	return app.Allow.With(app.Allowance{Ledger: to, Allowed: allowed})
}

func mint(to chain.Address, amount uint64) chain.Operation {
	return app.Mint.With(app.Minting{To: to, Amount: amount})
}

func payIn(asset chain.Asset, to chain.Address) chain.Operation {
	return app.PayAsset.With(app.AssetPayment{To: to, Asset: asset, Amount: 1})
}

func frozenOn(l *ledgertest.Ledger, asset chain.Asset) (frozen []chain.Address) {
	for next := (&app.Ban{Asset: asset}); next != nil; {
		page := ledgertest.Ask(l, app.Bans, *next)
		frozen, next = append(frozen, page.Frozen...), page.Next
	}
	return frozen
}

func freezeMany(usd *ledgertest.Ledger, count int) {
	for i := range count {
		usd.Send("alice", freeze(chain.ReservedAddress(fmt.Sprint(i)), true))
	}
}

func TestOnlyTheIssuerMintsAndOnlyUpToTheCap(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	burn := app.Redeem.With(app.Redemption{Amount: 5})
	for _, operation := range []chain.Operation{mint(bob, 1), burn, freeze(carol, true), app.Pause.With(app.Pausing{Paused: true}), allow(1, true)} {
		require.Equal(t, "not_the_issuer", w.try(usd, "bob", operation))
		require.Equal(t, "not_the_issuer", w.try(w.quill, "alice", operation))
		require.Equal(t, "not_the_issuer", w.try(w.Provider, "alice", operation))
	}
	require.Equal(t, "account_has_no_key", w.try(usd, "alice", mint(escrow, 1)))
	w.must(usd, "alice", mint(bob, headroom))
	require.Equal(t, "over_the_cap", w.try(usd, "alice", mint(bob, 1)))
	w.must(usd, "alice", burn, mint(bob, 2))
	require.EqualValues(t, ledgertest.Funds+headroom+2, usd.Balance("bob"))
	require.EqualValues(t, 7*ledgertest.Funds+headroom-3, ledgertest.Ask(usd, app.OwnCurrency, struct{}{}).Supply)
}

func TestAFreezeAndAPauseHoldOnEveryWayAndEveryLedger(t *testing.T) {
	for failure, order := range map[string]func(bool) chain.Operation{
		"account_frozen":  func(on bool) chain.Operation { return freeze(bob, on) },
		"currency_paused": func(on bool) chain.Operation { return app.Pause.With(app.Pausing{Paused: on}) },
	} {
		w, usd := newIssued(t, 0, 1)
		id := usd.ID()
		w.must(usd, "alice", allow(w.quill.ID(), true), allow(chain.ProviderID, true))
		w.must(usd, "alice", remit(w.quill, id, 50, ""), remit(w.Provider, id, 50, ""))
		ways := []struct {
			on        *ledgertest.Ledger
			sender    string
			operation chain.Operation
		}{
			{usd, "bob", payments.Pay.With(payments.Payment{To: carol, Amount: 1})},
			{usd, "bob", payIn(id, carol)},
			{usd, "bob", app.Sponsor.With(app.Sponsorship{Account: carol, Amount: 1})},
			{usd, "bob", app.SendTransfer.With(app.Remittance{Ledger: w.quill.ID(), To: carol, Asset: id, Amount: 1})},
			{usd, "carol", payIn(id, bob)},
			{usd, "carol", app.Sponsor.With(app.Sponsorship{Account: bob, Amount: 1})},
			{usd, "carol", remit(w.quill, id, 1, "")},
			{usd, "alice", mint(bob, 1)},
			{w.quill, "bob", payIn(id, carol)},
			{w.quill, "bob", remit(usd, id, 1, "")},
			{w.Provider, "bob", payIn(id, carol)},
		}
		for _, want := range []string{failure, ""} {
			w.must(usd, "alice", order(want != ""))
			for i, way := range ways {
				require.Equal(t, want, w.try(way.on, way.sender, way.operation), "way %d", i)
			}
			require.Equal(t, want, w.try(usd, "bob", payIn(id, chain.FeePool)))
			w.must(w.quill, "bob", payIn(w.quill.ID(), carol))
		}
	}
}

func TestATransferThatOutrunsAFreezeComesBackAndIsFrozenThere(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.must(usd, "alice", allow(w.quill.ID(), true))
	w.must(usd, "alice", remit(w.quill, usd.ID(), 50, ""))
	usd.Send("alice", freeze(bob, true))
	escape := app.SendTransfer.With(app.Remittance{Ledger: usd.ID(), To: carol, Asset: usd.ID(), Amount: 50})
	require.Equal(t, "account_frozen", w.fateOf(w.quill, "bob", escape))
	require.EqualValues(t, 50, holds(w.quill, "bob", usd.ID()))
	require.Equal(t, "account_frozen", w.try(w.quill, "bob", escape))
}

func TestACurrencyGoesOnlyWhereItsIssuerAllowsButItsFeesReachTheStakers(t *testing.T) {
	w, usd := newIssued(t, 0, 100)
	const forbidden = "issuer_forbids_destination"
	id := usd.ID()
	require.Equal(t, forbidden, w.try(usd, "alice", allow(w.quill.ID(), true), remit(w.tessel, id, 1, "")), "before the provider knows of any issuer")
	w.must(usd, "alice", allow(w.quill.ID(), true), allow(99, true))
	require.Len(t, ledgertest.Ask(usd, app.OwnCurrency, struct{}{}).Destinations, 2, "a ledger that does not exist is dropped")
	require.Empty(t, w.fateOf(usd, "alice", remit(w.quill, id, 50, "")))
	require.Equal(t, forbidden, w.try(usd, "alice", remit(w.Provider, id, 1, "")))
	require.Equal(t, forbidden, w.fateOf(usd, "alice", remit(w.tessel, id, 1, "")))
	require.Equal(t, forbidden, w.fateOf(w.quill, "bob", remit(w.tessel, id, 1, "")))
	require.Equal(t, forbidden, w.fateOf(w.quill, "bob", remit(w.Provider, id, 1, "")))

	w.must(usd, "alice", allow(w.quill.ID(), false), allow(w.tessel.ID(), true))
	require.Empty(t, w.fateOf(w.quill, "bob", remit(w.tessel, id, 10, "")))
	require.Empty(t, w.fateOf(w.quill, "bob", remit(usd, id, 10, "")))
	require.Equal(t, forbidden, w.fateOf(w.tessel, "bob", remit(w.quill, id, 1, "")))

	w.must(usd, "alice", app.Pause.With(app.Pausing{Paused: true}))
	w.Run(2 * chain.FeeInterval)
	usd.Read(app.Namespace, func(v *app.View) { require.Zero(t, v.Balance(chain.FeePool)) })
	w.must(w.Provider, "v0", provider.Claim.With(provider.RewardClaim{}))
	require.NotZero(t, holds(w.Provider, "v0", id))
	require.Equal(t, "currency_paused", w.try(w.Provider, "v0", payIn(id, carol)))
}

func TestALedgerKnowsAllWhoAreFrozenBeforeItGetsTheCurrency(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	freezeMany(usd, 2000)
	w.must(usd, "alice", freeze(carol, true), freeze(bob, true), freeze(carol, false))
	usd.Send("alice", allow(w.quill.ID(), true))
	w.RunUntil(chain.Minute, func() bool {
		usd.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: w.quill.ID(), To: carol, Asset: usd.ID(), Amount: 1}))
		return holds(w.quill, "carol", usd.ID()) > 0
	})
	require.Len(t, frozenOn(usd, usd.ID()), 2001)
	require.Equal(t, frozenOn(usd, usd.ID()), frozenOn(w.quill, usd.ID()))
}

// fillQuillsQueue stops quill, and sends it decrees until the provider takes no more.
func (w *world) fillQuillsQueue(usd *ledgertest.Ledger) {
	w.must(usd, "alice", allow(w.quill.ID(), true))
	// Each of the issuer's blocks freezes or unfreezes all of these anew.
	churn := func(frozen bool) {
		for batch := range 8 {
			var operations []chain.Operation
			for i := range chain.MaxOperations {
				operations = append(operations, freeze(chain.ReservedAddress(fmt.Sprint(batch, i)), frozen))
			}
			usd.Send("alice", operations...)
		}
	}
	w.quill.Stopped = true
	w.RunUntil(10*chain.Minute, func() bool {
		churn(usd.Head().Height%2 == 0)
		return ledgertest.Ask(usd, app.OwnCurrency, struct{}{}).Destinations[1].Refusal == "destination_queue_full"
	})
}

func TestAFreezeThatFindsAQueueFullIsSentAgain(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.fillQuillsQueue(usd)
	w.must(usd, "alice", freeze(bob, true))
	w.Run(20 * chain.Second)
	w.quill.Stopped = false
	w.Run(chain.Minute)
	require.Contains(t, frozenOn(w.quill, usd.ID()), bob)
	require.Equal(t, frozenOn(usd, usd.ID()), frozenOn(w.quill, usd.ID()))
}

func TestALedgerOnRulesWithoutFreezesGetsTheCurrencyOnlyOnceItHasMoved(t *testing.T) {
	w, usd := newIssued(t, chain.StrictRules, 0)
	w.must(usd, "alice", allow(chain.ProviderID, true), allow(w.quill.ID(), true), freeze(carol, true))
	w.Run(30 * chain.Second)
	require.Equal(t, "issuer_forbids_destination", w.fateOf(usd, "alice", remit(w.quill, usd.ID(), 1, "")))
	require.Zero(t, w.line(w.quill.ID()).Sent)

	w.quill.MoveTo = chain.ProvenRules
	w.Run(20 * chain.Second)
	require.Empty(t, w.fateOf(usd, "alice", remit(w.quill, usd.ID(), 1, "")))
	require.Equal(t, "account_frozen", w.try(w.quill, "bob", payIn(usd.ID(), carol)))
}

func TestTheIssuerItsFreezesAndItsAllowancesOutliveTakeovers(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	id := usd.ID()
	w.must(usd, "alice", allow(w.quill.ID(), true), freeze(carol, true))
	w.must(usd, "alice", remit(w.quill, id, 50, ""), mint(bob, headroom-1))
	w.retire(w.quill)
	w.must(usd, "alice", freeze(ledgertest.Address("v0"), true))
	w.retire(usd)
	usd2, quill2 := w.LaunchAs(w.NewSuccessor("usd2", usd)), w.LaunchAs(w.NewSuccessor("quill2", w.quill))
	w.Run(4 * chain.Second)
	for _, heir := range []*ledgertest.Ledger{usd2, quill2} {
		require.Len(t, frozenOn(heir, id), 2)
		require.Equal(t, "account_frozen", w.try(heir, "bob", payIn(id, carol)))
	}
	require.Equal(t, "account_frozen", w.try(usd2, "carol", payments.Pay.With(payments.Payment{To: bob, Amount: 1})))
	require.Equal(t, "over_the_cap", w.try(usd2, "alice", mint(bob, 2)))
	w.must(usd2, "alice", freeze(carol, false), mint(carol, 1))
	w.must(quill2, "bob", payIn(id, carol))
	require.Empty(t, w.fateOf(usd2, "alice", remit(quill2, id, 1, "")))
	require.Equal(t, "issuer_forbids_destination", w.fateOf(usd2, "alice", remit(w.tessel, id, 1, "")))
}

func TestOneHookSeesEveryMovementButFeesAndReturns(t *testing.T) {
	var seen []app.Movement
	watchful := *picky
	watchful.CheckMove = func(v *app.View, m app.Movement) error {
		if v.Ledger == 1 {
			seen = append(seen, m)
		}
		if m.Amount == 13 && v.Ledger == 1 {
			return errUnwanted
		}
		return nil
	}
	n := ledgertest.New(t, ledgertest.Config{
		Consumers: []string{"quill", "tessel"}, Application: &watchful, Fee: 13, Issues: map[string]app.Issue{"quill": {Issuer: alice, Cap: chain.MaxAmount}},
	})
	w := &world{n, t, n.Consumer("quill"), n.Consumer("tessel")}
	w.must(w.quill, "alice", allow(2, true))
	w.must(w.tessel, "alice", app.SendTransfer.With(app.Remittance{Ledger: 1, To: alice, Asset: 2, Amount: 100}))
	for amount, failure := range map[uint64]string{13: "unwanted", 5: ""} {
		for want, operation := range map[app.Movement]chain.Operation{
			{Kind: app.MovePayment, Asset: 1, From: alice, To: bob}:              payments.Pay.With(payments.Payment{To: bob, Amount: amount}),
			{Kind: app.MovePayment, Asset: 1, From: alice, To: carol}:            app.PayAsset.With(app.AssetPayment{To: carol, Asset: 1, Amount: amount}),
			{Kind: app.MovePayment, Asset: 2, From: alice, To: bob}:              app.PayAsset.With(app.AssetPayment{To: bob, Asset: 2, Amount: amount}),
			{Kind: app.MoveSponsorship, Asset: 1, From: alice, To: bob}:          app.Sponsor.With(app.Sponsorship{Account: bob, Amount: amount}),
			{Kind: app.MoveMint, Asset: 1, To: bob}:                              mint(bob, amount),
			{Kind: app.MoveBurn, Asset: 1, From: alice}:                          app.Redeem.With(app.Redemption{Amount: amount}),
			{Kind: app.MoveDeparture, Asset: 1, From: alice, To: bob, Ledger: 2}: remit(w.tessel, 1, amount, "refuse"),
		} {
			seen, want.Amount = nil, amount
			require.Equal(t, failure, w.try(w.quill, "alice", operation))
			require.Equal(t, []app.Movement{want}, seen)
		}
		seen = nil
		require.Equal(t, failure, w.fateOf(w.tessel, "carol", remit(w.quill, 2, amount, "")))
		require.Equal(t, []app.Movement{{Kind: app.MoveArrival, Asset: 2, From: carol, To: bob, Amount: amount, Ledger: 2}}, seen)
	}
}

func TestAnIssuersDecreesLeaveRoomInAQueueForOtherLedgers(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.fillQuillsQueue(usd)
	sent := w.send(w.tessel, "alice", remit(w.quill, w.tessel.ID(), 1, ""))
	w.Run(4 * chain.Second)
	require.Empty(t, w.locate(sent).Refusal)
}

func TestALedgerThatLaunchesWhileItIsSentTheListHearsEveryFreeze(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	freezeMany(usd, 300)
	w.Run(4 * chain.Second)
	w.Do("alice", provider.Launch.With(w.NewLedger("shop")))
	id := usd.ID() + 1
	// The provider sends back the first part of the list. The rest, and the allowance, are on their way by then.
	usd.Send("alice", allow(id, true))
	w.Step()
	usd.Relay(w.Provider)
	usd.Cut = true
	w.Step()
	w.SendFromEach(func(validator string) chain.Operation {
		return provider.Approve.With(provider.Approval{Validator: validator, Ledger: id})
	})
	w.Step()
	usd.Cut = false
	w.Run(20 * chain.Second)
	require.Contains(t, ledgertest.Ask(w.Provider, transfer.AllowedQuery, transfer.LineRequest{Ledger: usd.ID()}), id)

	w.must(usd, "alice", freeze(bob, true))
	require.Len(t, frozenOn(w.Consumer("shop"), usd.ID()), 301)
	w.must(usd, "alice", allow(id, false))
}
