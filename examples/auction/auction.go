// Auction is a ledger of timed auctions, and the harbor command that can run it.
package main

import (
	"errors"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/cli"
)

func main() { cli.Main(Application) }

// Application lists all that the ledger can do.
var Application = &app.Application{
	Name:       "auction",
	Version:    1,
	Init:       app.WithSettings(start),
	Operations: []app.AnyOperation{payments.Pay, Open, PlaceBid, Settle},
	Queries:    []app.AnyQuery{Show},
	IsKeyless:  func(_ *app.View, account chain.Address) bool { return account == escrow },
}

// A Lot is an auction that has not been settled.
type Lot struct {
	Seller chain.Address `json:"seller"`
	Ends   chain.Time    `json:"ends"`
	Bidder chain.Address `json:"bidder,omitzero"`
	Bid    uint64        `json:"bid"`
}

var (
	lots = app.NewMap[string, Lot]("lots")

	settings = app.NewCell[Settings]("settings")
	// escrow holds the leading bid of every lot. No key controls it.
	escrow = chain.ReservedAddress("auction escrow")

	errEnded  = app.NewFailure("auction_ended")
	errTooLow = app.NewFailure("bid_too_low")
)

// Settings are what a launch gives with --init.
type Settings struct {
	LeastBid uint64 `json:"least_bid"`
}

func start(c *app.Context, s Settings) error {
	// An issuer could freeze the leading bidder, whom nobody could then refund and outbid, or pause until the time is up.
	if currency, _ := app.OwnCurrency.Answer(&c.View, struct{}{}); currency.Issue != nil {
		return app.ErrNotAllowed.Because("an auction's currency must have no issuer")
	}
	settings.Set(c, s)
	return nil
}

// A Listing puts a lot up for auction.
type Listing struct {
	Lot   string         `json:"lot" max:"64"`
	Lasts chain.Duration `json:"lasts"`
}

// Check lets a node refuse a senseless listing at once, before it costs a fee.
func (l Listing) Check() error {
	if l.Lot == "" || l.Lasts == 0 || l.Lasts > 30*chain.Day {
		return errors.New("a listing needs a lot's name, and lasts at most 30 days")
	}
	return nil
}

// Open starts an auction.
var Open = app.NewOperation("open", func(c *app.Context, l Listing) error {
	if lots.Has(c, l.Lot) {
		return app.ErrNotAllowed
	}
	lots.Set(c, l.Lot, Lot{Seller: c.Sender, Ends: c.Time.Add(l.Lasts)})
	c.Emit(chain.Event{Kind: "opened", From: c.Sender, Subject: l.Lot})
	return nil
})

// A Bid offers an amount for a lot.
type Bid struct {
	Lot    string `json:"lot" max:"64"`
	Amount uint64 `json:"amount"`
}

// PlaceBid takes the lead and refunds the last bidder. If any step fails, none has happened.
var PlaceBid = app.NewOperation("bid", func(c *app.Context, b Bid) error {
	lot, err := find(&c.View, b.Lot)
	switch {
	case err != nil:
		return err
	case c.Time >= lot.Ends:
		return errEnded
	case b.Amount <= lot.Bid, b.Amount < settings.Get(c).LeastBid:
		return errTooLow
	}
	lots.Set(c, b.Lot, Lot{Seller: lot.Seller, Ends: lot.Ends, Bidder: c.Sender, Bid: b.Amount})
	return errors.Join(c.Transfer(escrow, lot.Bidder, lot.Bid), c.Transfer(c.Sender, escrow, b.Amount))
})

// Settle pays the seller once the time is up. Anyone may send it.
var Settle = app.NewOperation("settle", func(c *app.Context, name string) error {
	lot, err := find(&c.View, name)
	if err != nil {
		return err
	}
	if c.Time < lot.Ends {
		return app.ErrNotAllowed
	}
	lots.Delete(c, name)
	c.Emit(chain.Event{Kind: "settled", From: lot.Seller, To: lot.Bidder, Amount: lot.Bid, Subject: name})
	return c.Transfer(escrow, lot.Seller, lot.Bid)
})

// Show answers with a lot. Clients check the answer against a proof, with no more code.
var Show = app.NewQuery("lot", find)

func find(v *app.View, name string) (Lot, error) {
	lot, found := lots.Get(v, name)
	if !found {
		return Lot{}, app.ErrNotFound.Because("no lot is named %q", name)
	}
	return lot, nil
}
