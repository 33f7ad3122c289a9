package items

import (
	"cmp"
	"errors"

	"harbor/app"
	"harbor/chain"
)

// A Minting describes a new item.
type Minting struct {
	Item ID `json:"item"`
	// To is the first owner. If it is left out, that is the sender.
	To         chain.Address `json:"to,omitzero"`
	Attributes Attributes    `json:"attributes,omitempty"`
}

// Check refuses an id or attributes past their limits.
func (m Minting) Check() error { return cmp.Or(m.Item.check(), m.Attributes.check()) }

// A Gift names an item and its next owner.
type Gift struct {
	Item ID            `json:"item"`
	To   chain.Address `json:"to"`
}

// Check refuses a gift to nobody.
func (g Gift) Check() error {
	if g.To.IsZero() {
		return errors.New("the gift has no recipient")
	}
	return g.Item.check()
}

// A Choice names an item.
type Choice struct {
	Item ID `json:"item"`
}

// Check refuses an id past its limit.
func (c Choice) Check() error { return c.Item.check() }

// An Offer is an item at a price.
type Offer struct {
	Item  ID     `json:"item"`
	Price uint64 `json:"price"`
}

// Check refuses a price that is not an amount.
func (o Offer) Check() error { return cmp.Or(o.Item.check(), chain.CheckAmount(o.Price)) }

// Mint makes an item under an id that has never been used. Anyone may mint, so a game should
// honour only the items whose Minter it knows.
var Mint = app.NewOperation("mint", func(c *app.Context, m Minting) error {
	if catalogue.Has(c, m.Item) {
		return ErrTaken.Because("item %d has been minted before", m.Item)
	}
	if err := checkOwner(c, m.To); err != nil {
		return err
	}
	item := Item{m.Item, Properties{Minter: c.Sender, Attributes: m.Attributes}}
	handOver(c, item, cmp.Or(m.To, c.Sender), EventMinted, 0)
	return nil
}).Touching(func(h *app.Hints, m Minting) { hintHandOver(h, m.Item, cmp.Or(m.To, h.Sender)) })

func checkOwner(c *app.Context, account chain.Address) error {
	if c.IsKeyless(account) {
		return app.ErrNoKey.Because("no key controls %v, so the item would be lost", account)
	}
	return nil
}

// Give hands the sender's item to another account.
var Give = app.NewOperation("give", func(c *app.Context, g Gift) error {
	item, err := findOwn(c, g.Item)
	if err = cmp.Or(err, checkOwner(c, g.To)); err == nil {
		handOver(c, item, g.To, EventGiven, 0)
	}
	return err
}).Touching(func(h *app.Hints, g Gift) {
	hintHandOver(h, g.Item, g.To)
	holdings.Hint(h, holding{h.Sender, g.Item})
})

// Burn destroys the sender's item.
var Burn = app.NewOperation("burn", func(c *app.Context, choice Choice) error {
	item, err := findOwn(c, choice.Item)
	if err == nil {
		handOver(c, item, chain.Address{}, EventBurned, 0)
	}
	return err
}).Touching(func(h *app.Hints, choice Choice) {
	catalogue.Hint(h, choice.Item)
	holdings.Hint(h, holding{h.Sender, choice.Item})
})

// Sell offers the sender's item to anyone at a price, in place of any earlier offer.
var Sell = app.NewOperation("sell", func(c *app.Context, o Offer) error {
	item, err := findOwn(c, o.Item)
	if err == nil {
		setPrice(c, item, o.Price, EventOffered)
	}
	return err
}).Touching(func(h *app.Hints, o Offer) { catalogue.Hint(h, o.Item) })

// Cancel withdraws the offer of the sender's item.
var Cancel = app.NewOperation("cancel", func(c *app.Context, choice Choice) error {
	item, err := findOwn(c, choice.Item)
	if err != nil {
		return err
	}
	if item.Price == 0 {
		return ErrNotForSale
	}
	setPrice(c, item, 0, EventCancelled)
	return nil
})

// Buy takes an offer: the funds and the item change hands together, and the offer ends, so of
// many racing buyers one wins. The buyer states the price, so a seller who raises it meanwhile
// gets nothing.
var Buy = app.NewOperation("buy", func(c *app.Context, o Offer) error {
	item, err := find(c, o.Item)
	switch {
	case err != nil:
		return err
	case item.Price == 0:
		return ErrNotForSale
	case item.Price != o.Price:
		return ErrPriceDiffers.Because("item %d costs %d, not %d", item.ID, item.Price, o.Price)
	case item.Owner == c.Sender:
		return ErrOwnItem
	}
	if err := c.Transfer(c.Sender, item.Owner, item.Price); err != nil {
		return err
	}
	handOver(c, item, c.Sender, EventSold, item.Price)
	return nil
}).Touching(func(h *app.Hints, o Offer) { hintHandOver(h, o.Item, h.Sender) }).Spending(func(_ *app.View, o Offer) uint64 { return o.Price })

func setPrice(c *app.Context, item Item, price uint64, kind string) {
	item.Price = price
	catalogue.Set(c, item.ID, item.Properties)
	c.Emit(chain.Event{Kind: kind, From: item.Owner, Amount: price, Subject: item.ID.String()})
}
