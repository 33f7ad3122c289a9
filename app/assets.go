package app

import (
	"iter"
	"strconv"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// AssetRules is the version of Harbor's rules that brought other ledgers' currencies.
const AssetRules = 2

// A Holding is an account's balance of another ledger's currency.
type Holding struct {
	Account chain.Address `json:"account"`
	Asset   chain.Asset   `json:"asset"`
	Amount  uint64        `json:"amount"`
}

type holdingKey struct {
	Account chain.Address
	Asset   chain.Asset
}

// holdings has no zeros.
var holdings = NewMap[holdingKey, uint64]("held")

// bank returns the view with the bank's collections in place of its own.
func (v *View) bank() *View {
	inner := *v
	inner.namespace = BankNamespace
	if guest.IsInside {
		inner.reader = &nodeBank
	}
	return &inner
}

func (c *Context) bank() *Context { return &Context{View: *c.View.bank(), run: c.run} }

// Currency returns the ledger's own asset. It is the ledger's id, unless the ledger is a successor.
func (v *View) Currency() chain.Asset { return v.Port().Currency }

func (v *View) isOwn(asset chain.Asset) bool { return asset == v.Ledger || asset == v.Currency() }

// AssetBalance returns what an account holds of any asset, the ledger's own included.
func (v *View) AssetBalance(account chain.Address, asset chain.Asset) uint64 {
	if guest.IsInside {
		return guest.Number(abi.AssetBalance, abi.Order{From: account, Asset: asset})
	}
	if v.isOwn(asset) {
		return v.Balance(account)
	}
	amount, _ := holdings.Get(v.bank(), holdingKey{account, asset})
	return amount
}

// Holdings yields the balances of other ledgers' currencies, in order of account and then asset,
// starting at from.
func (v *View) Holdings(from chain.Address) iter.Seq[Holding] { return v.HoldingsFrom(from, 0) }

// HoldingsFrom is Holdings from one asset of that account on.
func (v *View) HoldingsFrom(from chain.Address, asset chain.Asset) iter.Seq[Holding] {
	if guest.IsInside {
		return askForEach(abi.NextHolding, abi.Order{From: from, Asset: asset})
	}
	return func(yield func(Holding) bool) {
		for key, amount := range holdings.From(v.bank(), holdingKey{from, asset}) {
			if !yield(Holding{key.Account, key.Asset, amount}) {
				return
			}
		}
	}
}

// TransferAsset is Transfer for any asset, the ledger's own included.
func (c *Context) TransferAsset(from, to chain.Address, asset chain.Asset, amount uint64) error {
	if guest.IsInside {
		return askToMove(abi.TransferAsset, abi.Order{From: from, To: to, Asset: asset, Amount: amount}, "")
	}
	if from == abroad || to == abroad {
		return errAbroad
	}
	if err := c.permit(MovePayment, asset, from, to, amount, 0); err != nil {
		return err
	}
	return c.moveAsset(from, to, asset, amount)
}

var errAbroad = ErrNotAllowed.Because("only transfers between ledgers move funds in and out of %v", abroad)

// moveAsset needs no overflow check: the provider lets no more of an asset leave home than its supply.
func (c *Context) moveAsset(from, to chain.Address, asset chain.Asset, amount uint64) error {
	switch {
	case c.isOwn(asset):
		return c.moveAny(&chain.Event{Kind: chain.EventTransfer, From: from, To: to, Amount: amount})
	case amount == 0:
		return nil
	case to.IsZero():
		return ErrInvalid.Because("the funds have no recipient")
	}
	bank := c.bank()
	if key := (holdingKey{from, asset}); from != abroad {
		switch held, _ := holdings.Get(bank, key); {
		case held < amount:
			return ErrInsufficientFunds.Because("%v holds %d of asset %d, not %d", from, held, asset, amount)
		case held == amount:
			holdings.Delete(bank, key)
		default:
			holdings.Set(bank, key, held-amount)
		}
	}
	if key := (holdingKey{to, asset}); to != abroad {
		held, known := holdings.Get(bank, key)
		if holdings.Set(bank, key, held+amount); !known {
			c.OpenAccount(to)
		}
	}
	c.emit(chain.Event{Kind: chain.EventAssetMoved, From: from, To: to, Amount: amount, Subject: strconv.FormatUint(uint64(asset), 10)})
	return nil
}

// An AssetsRequest asks for an account's balances of other ledgers' currencies, from one asset on.
type AssetsRequest struct {
	Account chain.Address `json:"account"`
	From    chain.Asset   `json:"from,omitempty"`
}

// An AssetsPage has at most 256 holdings. If it is full, more may follow its last.
type AssetsPage struct {
	// Currency is the ledger's own, which Holdings never has.
	Currency chain.Asset `json:"currency"`
	Holdings []Holding   `json:"holdings"`
}

// AssetsPerPage is the most holdings in an AssetsPage.
const AssetsPerPage = 256

// Assets is a query that every ledger answers.
var Assets = NewQuery("harbor-assets", func(v *View, r AssetsRequest) (AssetsPage, error) {
	if r.Account.IsZero() {
		return AssetsPage{}, errNoAccount
	}
	page := AssetsPage{Currency: v.Currency(), Holdings: []Holding{}}
	for key, amount := range holdings.Within(v.bank(), holdingKey{r.Account, r.From}, 1) {
		if page.Holdings = append(page.Holdings, Holding{key.Account, key.Asset, amount}); len(page.Holdings) == AssetsPerPage {
			break
		}
	}
	return page, nil
})
