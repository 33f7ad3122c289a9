// Package items is the application of Tessel: game items that accounts mint, give, burn and sell.
//
// An id names one item for ever. Its minter and its attributes never change and a burned id is not
// used again, so a buyer who has looked at an item cannot be handed another under the same id.
package items

import (
	"fmt"
	"strconv"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

// Application is the ledger's rules.
var Application = &app.Application{
	Name:       "items",
	Version:    1,
	Operations: []app.AnyOperation{payments.Pay, Mint, Give, Burn, Sell, Cancel, Buy},
	Queries:    []app.AnyQuery{Show, List},
}

// The reasons for which an operation fails, besides those of every ledger.
var (
	ErrTaken        = app.NewFailure("item_id_taken")
	ErrNoItem       = app.NewFailure("no_such_item")
	ErrNotOwner     = app.NewFailure("not_the_owner")
	ErrNotForSale   = app.NewFailure("not_for_sale")
	ErrPriceDiffers = app.NewFailure("price_differs")
	ErrOwnItem      = app.NewFailure("already_the_owner")
)

// The kinds of event. Each has the item's id as its subject.
const (
	EventMinted    = "item_minted"
	EventGiven     = "item_given"
	EventBurned    = "item_burned"
	EventOffered   = "item_offered"
	EventCancelled = "item_offer_cancelled"
	EventSold      = "item_sold"
)

// An ID names an item. It stays below 2^53, so that it is exact as a JSON number.
type ID uint64

func (id ID) String() string { return strconv.FormatUint(uint64(id), 10) }

func (id ID) check() error {
	if uint64(id) > chain.MaxAmount {
		return fmt.Errorf("item id %d is over the limit of %d", id, chain.MaxAmount)
	}
	return nil
}

// Properties are all that the ledger knows of an item.
type Properties struct {
	// Owner is nobody once the item is burned.
	Owner  chain.Address `json:"owner"`
	Minter chain.Address `json:"minter"`
	// Price is what the owner asks, or 0 if the item is not for sale.
	Price      uint64     `json:"price,omitempty"`
	Attributes Attributes `json:"attributes"`
}

// An Item is an id with its properties.
type Item struct {
	ID ID `json:"item"`
	Properties
}

type holding struct {
	Owner chain.Address
	Item  ID
}

var (
	catalogue = app.NewMap[ID, Properties]("i")
	holdings  = app.NewMap[holding, struct{}]("o")
)

func find(s app.State, id ID) (Item, error) {
	properties, minted := catalogue.Get(s, id)
	switch {
	case !minted:
		return Item{}, ErrNoItem.Because("item %d has not been minted", id)
	case properties.Owner.IsZero():
		return Item{}, ErrNoItem.Because("item %d was burned", id)
	}
	return Item{id, properties}, nil
}

func findOwn(c *app.Context, id ID) (Item, error) {
	item, err := find(c, id)
	if err == nil && item.Owner != c.Sender {
		return Item{}, ErrNotOwner.Because("item %d belongs to %v", id, item.Owner)
	}
	return item, err
}

// handOver is the one place where an owner changes, which ends any offer. A new item comes from
// nobody and a burned one goes to nobody.
func handOver(c *app.Context, item Item, to chain.Address, kind string, paid uint64) {
	c.Emit(chain.Event{Kind: kind, From: item.Owner, To: to, Amount: paid, Subject: item.ID.String()})
	if !item.Owner.IsZero() {
		holdings.Delete(c, holding{item.Owner, item.ID})
	}
	if to.IsZero() {
		catalogue.Set(c, item.ID, Properties{})
		return
	}
	item.Owner, item.Price = to, 0
	catalogue.Set(c, item.ID, item.Properties)
	holdings.Set(c, holding{to, item.ID}, struct{}{})
	// Without an account, an owner who has never held funds could not pass the item on.
	c.OpenAccount(to)
}

// hintHandOver names what handOver touches when an item goes to an account.
func hintHandOver(h *app.Hints, id ID, to chain.Address) {
	catalogue.Hint(h, id)
	holdings.Hint(h, holding{to, id})
	h.Account(to)
}
