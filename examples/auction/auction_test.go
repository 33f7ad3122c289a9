package main

import (
	"errors"
	"testing"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/chain"
)

func TestTheHighestBidderPaysTheSellerAndTheOthersAreRefunded(t *testing.T) {
	ledger := apptest.New(t, Application, apptest.Funds{"alice": 0, "bob": 100, "carol": 100})
	ledger.Must("alice", Open.With(Listing{Lot: "vase", Lasts: chain.Hour}))
	ledger.Must("bob", PlaceBid.With(Bid{Lot: "vase", Amount: 30}))
	ledger.MustFail(errTooLow, "carol", PlaceBid.With(Bid{Lot: "vase", Amount: 30}))
	ledger.MustFail(app.ErrInsufficientFunds, "carol", PlaceBid.With(Bid{Lot: "vase", Amount: 101}))
	ledger.Must("carol", PlaceBid.With(Bid{Lot: "vase", Amount: 40}))
	if lot := apptest.Ask(ledger, Show, "vase"); lot.Bidder != apptest.Address("carol") {
		t.Errorf("the leading bidder is %v, not carol", lot.Bidder)
	}

	ledger.MustFail(app.ErrNotAllowed, "alice", Settle.With("vase"))
	ledger.Wait(chain.Hour)
	ledger.MustFail(errEnded, "bob", PlaceBid.With(Bid{Lot: "vase", Amount: 50}))
	ledger.Must("alice", Settle.With("vase"))
	for name, want := range map[string]uint64{"alice": 40, "bob": 100, "carol": 60} {
		if got := ledger.Balance(name); got != want {
			t.Errorf("%s holds %d, not %d", name, got, want)
		}
	}
}

func TestABidIsCheapInTheModule(t *testing.T) {
	ledger := apptest.NewModule(t, ".", apptest.Funds{"alice": 0, "bob": 100})
	if err := ledger.Init("alice", `{"least_bid": 10}`); err != nil {
		t.Fatal(err)
	}
	ledger.Must("alice", Open.With(Listing{Lot: "vase", Lasts: chain.Hour}))
	ledger.MustFail(errTooLow, "bob", PlaceBid.With(Bid{Lot: "vase", Amount: 9}))
	if bid := ledger.Send("bob", PlaceBid.With(Bid{Lot: "vase", Amount: 30})); bid.Err != nil || bid.Work > 200 {
		t.Errorf("a bid took %d units of work, and ended in %v", bid.Work, bid.Err)
	}
	if lot := apptest.Ask(ledger, Show, "vase"); lot.Bid != 30 {
		t.Errorf("the leading bid is %d, not 30", lot.Bid)
	}
}

func TestALaunchWithAnIssuerIsRefused(t *testing.T) {
	ledger := apptest.New(t, Application, apptest.Funds{"alice": 1}, func(store app.Store) error {
		return app.SetIssue(store, app.Issue{Issuer: apptest.Address("alice"), Cap: 1})
	})
	if err := ledger.Init("alice", `{"least_bid": 1}`); !errors.Is(err, app.ErrNotAllowed) {
		t.Errorf("the launch gave %v", err)
	}
}
