package ledger

import (
	"errors"

	"harbor/app"
	"harbor/chain"
)

// A Waiver is a Role that must take some transactions from senders with no funds, such as a holder whose funds are all staked.
type Waiver interface {
	// Waives reports whether a transaction may go free because its sender cannot pay. A block holds it only
	// if it succeeds, and it must then use up something scarce, so that it cannot be repeated.
	Waives(v *app.View, tx *chain.Tx) bool
	// ProvesItself reports whether a transaction may go ahead whatever keys its sender's account has been given.
	ProvesItself(v *app.View, tx *chain.Tx) bool
}

// unpaidError is ErrFeeTooLow for a transaction that is valid but for its sender's funds.
type unpaidError struct{ error }

func (e unpaidError) Unwrap() error { return e.error }

// waivedPledge is more than its sender holds, so a pool takes one such transaction of a sender at a time.
var waivedPledge = Pledge{Amount: 1}

// forgives reports whether the role lets a transaction pass that Head.check has refused.
func (m *Machine) forgives(v *app.View, tx *chain.Tx, refusal error) bool {
	lacksFunds := errors.As(refusal, new(unpaidError)) || v.Rules >= chain.ProvenRules && errors.Is(refusal, ErrUnknownSender)
	return lacksFunds && m.waives(v, tx)
}

// waives passes over a transaction that follows another. If that one failed, no block could hold this, and pools would keep it.
func (m *Machine) waives(v *app.View, tx *chain.Tx) bool {
	role, isWaiver := m.rules.Role.(Waiver)
	return isWaiver && tx.After == nil && tx.Payer == nil && role.Waives(v, tx)
}

// succeedsUnpaid runs a transaction that was forgiven. A failure leaves no trace, since nobody would pay for saving it.
func (x *execution) succeedsUnpaid(tx decodedTx) bool {
	work := x.used.Work
	if x.applySteps(tx) != nil {
		x.used.Work = work
		return false
	}
	return true
}
