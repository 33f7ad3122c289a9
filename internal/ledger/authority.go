package ledger

import (
	"errors"
	"fmt"

	"harbor/app"
	"harbor/chain"
)

// ErrUnauthorized means that the keys which have signed cannot act for the sender, or for the payer. Nobody is charged.
var ErrUnauthorized = errors.New("the transaction is not authorized")

// mandates has that of each party. It is nil for a plain transaction on a ledger where every key controls its own account.
type mandates [2]app.Mandate

// An authority judges who may act for an account.
type authority struct {
	head       *Head
	view       *app.View
	hasRekeyed bool
	// trustsUnsigned passes a party for which no key is named, as a preview does.
	trustsUnsigned bool
	role           Role
}

func (x *execution) authority() authority {
	return authority{x.head, &x.role.View, x.run.HasRekeyed(), x.draft == nil, x.rules.Role}
}

func (a authority) judge(tx *chain.Tx) (*mandates, error) {
	if tx.Seals == nil && (!a.hasRekeyed || !app.HasKeychain(a.view, tx.Sender)) {
		return nil, nil
	}
	if role, isWaiver := a.role.(Waiver); isWaiver && tx.Seals == nil && role.ProvesItself(a.view, tx) {
		return nil, nil
	}
	if err := app.CheckUntried(a.view, tx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	found := new(mandates)
	for _, party := range [...]chain.Party{chain.AsSender, chain.AsPayer} {
		if party == chain.AsPayer && tx.Payer == nil {
			continue
		}
		var err error
		found[party], err = app.Authorize(a.view, tx, party, a.head.FeeOf(tx))
		if isGranted := a.trustsUnsigned && errors.Is(err, app.ErrUnsigned); err != nil && !isGranted {
			return nil, fmt.Errorf("%w: %w", ErrUnauthorized, err)
		}
	}
	return found, nil
}

// ofFeePayer returns the mandate of whoever bears the fee.
func (m *mandates) ofFeePayer(tx *chain.Tx) *app.Mandate {
	if tx.Payer != nil {
		return &m[chain.AsPayer]
	}
	return &m[chain.AsSender]
}

// useMandates does what stands whether or not the transaction succeeds.
func (x *execution) useMandates(tx decodedTx, charge uint64) {
	if tx.mandates == nil {
		return
	}
	// The judge has seen the budget, so this cannot fail.
	_ = tx.mandates.ofFeePayer(tx.Tx).Pay(x.role.Context, charge)
	app.TryProposal(x.role.Context, tx.Tx)
	x.used.Work += tx.SealWorkAfter(x.head.Rules, x.used.Work)
}

// An unsettled is the failure of a transaction whose operations all succeeded.
type unsettled struct{ error }

func (u unsettled) Unwrap() error { return u.error }

// endProposal spares a proposal that could not be paid for, since its last signer alone chose the fee and the payer.
func (x *execution) endProposal(tx decodedTx, failure error) {
	if tx.Proposal != 0 && x.role.Rules >= chain.GuardedRules && !errors.As(failure, new(unsettled)) {
		app.UseProposal(x.role.Context, tx.Tx)
	}
}

// settle charges for the state that a transaction's operations have added, and holds them to any budget. events are theirs.
func (x *execution) settle(tx decodedTx, growth int64, events []chain.Event) error {
	// Officers who are apart must be able to replace a stolen key when the state is full, so that may use the reserve.
	// Anybody can propose, so the second half is kept from them.
	if growth > 0 && growth < chain.PricedBytes && x.role.Rules >= chain.GuardedRules && app.ProposesKeys(tx.Tx) && x.isOverByAtMost(x.room.reserve()/2) {
		growth = 0
	}
	if x.role.Rules >= chain.WideRules {
		x.relieveTab(events)
	}
	if tx.mandates == nil {
		return x.chargeGrowth(tx, growth)
	}
	before := x.charged
	err := tx.mandates[chain.AsSender].Cover(x.role.Context, events)
	if err == nil {
		err = x.chargeGrowth(tx, growth)
	}
	if err == nil {
		err = tx.mandates.ofFeePayer(tx.Tx).Pay(x.role.Context, x.charged-before)
	}
	if err != nil {
		x.charged = before
		return unsettled{err}
	}
	return nil
}
