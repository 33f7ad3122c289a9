package app

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// A Remittance is what a sender says of a transfer to another ledger.
type Remittance struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	To     chain.Address  `json:"to"`
	Asset  chain.Asset    `json:"asset"`
	Amount uint64         `json:"amount"`
	// Memo is for the application or the recipient on the other ledger.
	Memo string `json:"memo,omitempty" max:"64"`
}

// Check refuses a remittance that could never succeed.
func (r Remittance) Check() error {
	switch {
	case r.To.IsZero():
		return errors.New("the transfer has no recipient")
	case r.To == abroad:
		return fmt.Errorf("no key controls %v; to refund a transfer, send to the sender that its %s event names", abroad, chain.EventArrived)
	case len(r.Memo) > chain.MaxTransferMemo || !utf8.ValidString(r.Memo):
		return fmt.Errorf("a transfer's memo is at most %d bytes of UTF-8", chain.MaxTransferMemo)
	}
	return chain.CheckAmount(r.Amount)
}

// Send takes funds from an account and starts them on their way to another ledger. They are either
// delivered there or returned to from, exactly once. It returns the transfer's number on this ledger.
func (c *Context) Send(from chain.Address, r Remittance) (number uint64, _ error) {
	if guest.IsInside {
		err := askToMove(abi.Send, abi.Order{From: from, To: r.To, Asset: r.Asset, Ledger: r.Ledger, Amount: r.Amount}, r.Memo)
		return guest.Number(abi.SentNumber, abi.Order{}), err
	}
	port := c.Port()
	switch err := r.Check(); {
	case c.Rules < AssetRules:
		return 0, ErrNotAllowed.Because("transfers need version %d of Harbor's rules", AssetRules)
	case err != nil:
		return 0, ErrInvalid.Because("%v", err)
	case from == abroad:
		return 0, errAbroad
	case c.isOwn(r.Ledger):
		return 0, ErrInvalid.Because("the transfer is to its own ledger; make a payment")
	case c.Rules >= chain.FairRules && IsClosed(r.To):
		return 0, errNoKey(r.To)
	case !c.hasExit(&port, from, r.Ledger):
		return 0, ErrTransfersFull.Because("too many transfers of this sender or to this destination are under way; try again in a few seconds")
	}
	if c.isOwn(r.Asset) {
		if err := c.checkDestination(r.Ledger); err != nil {
			return 0, err
		}
		r.Asset = port.Currency
	}
	t := chain.Transfer{
		Origin: port.Currency, Number: port.Sent + 1, Destination: r.Ledger,
		Asset: r.Asset, From: from, To: r.To, Amount: r.Amount, Memo: r.Memo,
	}
	if err := c.checkInvitation(&t); err != nil {
		return 0, err
	}
	if err := c.permit(MoveDeparture, r.Asset, from, r.To, r.Amount, r.Ledger); err != nil {
		return 0, err
	}
	if err := c.moveAsset(from, abroad, r.Asset, r.Amount); err != nil {
		return 0, err
	}
	c.noteInvitation(&t)
	c.post(&t)
	noteWaiting(c.bank(), &t)
	c.emit(t.Event(chain.EventSent))
	return t.Number, nil
}

// An AssetPayment moves any asset from the sender to another account of the same ledger.
type AssetPayment struct {
	To     chain.Address `json:"to"`
	Asset  chain.Asset   `json:"asset"`
	Amount uint64        `json:"amount"`
}

// Check refuses a payment that could never succeed.
func (p AssetPayment) Check() error { return Remittance{To: p.To, Amount: p.Amount}.Check() }

// SendTransfer starts a transfer to another ledger. It is vital, since it takes funds out, and ExitRoom bounds what it adds.
var SendTransfer = NewOperation("harbor-send", func(c *Context, r Remittance) error {
	if err := c.checkFree(r.Asset); err != nil {
		return err
	}
	_, err := c.Send(c.Sender, r)
	return err
}).SinceRules(AssetRules).Vital().Spending(func(v *View, r Remittance) uint64 { return v.ownPart(r.Asset, r.Amount) })

// PayAsset pays any asset to an account of the same ledger.
var PayAsset = NewOperation("harbor-pay", func(c *Context, p AssetPayment) error {
	if err := c.checkFree(p.Asset); err != nil {
		return err
	}
	if err := c.CheckPayee(p.To); err != nil {
		return err
	}
	return c.TransferAsset(c.Sender, p.To, p.Asset, p.Amount)
}).SinceRules(AssetRules).Spending(func(v *View, p AssetPayment) uint64 { return v.ownPart(p.Asset, p.Amount) })

var commonOperations = []AnyOperation{
	SendTransfer, PayAsset, Sponsor, Mint, Redeem, Freeze, Pause, Allow,
	CreateAccount, SetKeys, OpenInvited, Grant, Revoke, Propose, Approve, ExpectKeys,
}

// checkFree refuses the ledger's own currency, unless the application has an operation that is marked
// FreeingFunds, as payments.Pay is.
func (c *Context) checkFree(asset chain.Asset) error {
	if !c.run.application.freesFunds(&c.Moment) && c.isOwn(asset) {
		return ErrNotAllowed.Because("only this ledger's application moves its own currency")
	}
	return nil
}

// ownPart returns how much of an amount is in the ledger's own currency.
func (v *View) ownPart(asset chain.Asset, amount uint64) uint64 {
	if v.isOwn(asset) {
		return amount
	}
	return 0
}
