package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
)

// A Refusal is why nodes would not take a transaction. Unless the ledger has one working node, two
// said so. It is still their word, not a proof: only ErrExpired and ErrAfterFailed are that. It says
// nothing of an earlier send of the same bytes.
type Refusal struct {
	// Code is stable, and docs/api.md lists them. Detail is for people.
	Code, Detail string
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the transaction was refused (%.32s): %.400s", r.Code, r.Detail)
}

// Undecided means that the client gave up on a transaction that a node may have taken. It can still
// be saved until its expiry, so a new one for the same purpose could pay twice.
type Undecided struct {
	ID    chain.TxID
	Cause error
}

func (u *Undecided) Error() string {
	if retired, ok := errors.AsType[*Retired](u.Cause); ok {
		return fmt.Sprintf("transaction %v has no outcome: %v", u.ID, retired)
	}
	if errors.Is(u.Cause, ErrUnchecked) {
		return fmt.Sprintf("transaction %v has no outcome yet: %v; look it up before you send a new one", u.ID, u.Cause)
	}
	return fmt.Sprintf("transaction %v has no outcome yet: %v; it may be saved until %v, so look it up before you send a new one",
		u.ID, u.Cause, u.ID.Expiry())
}

func (u *Undecided) Unwrap() error { return u.Cause }

// Send hands in a transaction and returns its verified receipt, also if the transaction failed. The
// errors that tell its fate are ErrExpired, ErrAfterFailed, ErrVoid, *Undone, *Refusal and *Undecided; after any
// other, this call gave it to no node. It may still be saved by an earlier one, as on the ledger that it was signed for.
func (l *Ledger) Send(ctx context.Context, tx *chain.Tx) (*Receipt, error) {
	type outcome struct {
		receipt *Receipt
		err     error
	}
	done := make(chan outcome, 1)
	sender := l.NewSender(SenderOptions{Unchecked: true})
	defer sender.Close()
	if err := sender.Send(tx, AnyNode, func(receipt *Receipt, err error) { done <- outcome{receipt, err} }); err != nil {
		return nil, err
	}
	if !l.client.isJustSigned(tx) {
		l.tracker.Prepare()
	}
	select {
	case o := <-done:
		if err := l.checkSuccess(ctx, o.receipt); err != nil {
			return nil, notKept(tx.ID, err)
		}
		return o.receipt, l.blameRetirement(ctx, o.err)
	case <-ctx.Done():
		return nil, &Undecided{tx.ID, context.Cause(ctx)}
	}
}
