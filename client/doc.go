// Package client uses a Harbor network without trusting any one node.
//
// A [Client] starts from a [Profile], whose checkpoint is all that it takes on trust. Receipts,
// headers, blocks, validator sets, events, query answers and expiries are proven from there; the few
// things that cannot be, such as [Ledger.Status], say so. When a node fails, hangs, lies or is
// behind, the call moves to another.
//
//	c, err := client.New(profile, client.Options{})
//	quill, err := c.Ledger(ctx, "quill")
//	tx, err := quill.Sign(ctx, key, client.Draft{Operations: []chain.Operation{payments.Pay.With(payment)}})
//	receipt, err := quill.Send(ctx, tx)
//	balance, err := client.Query(ctx, quill, app.Balance, app.BalanceRequest{Account: payment.To})
//
// An answer that must be complete, such as the end of [Ledger.Events], rests on the ledger's [Standing], which
// its validators prove against a nonce. If they do not, the call fails with [ErrUnknownStanding]: silence is never a "no".
//
// Sending the same transaction again is always safe. Signing a new one for the same purpose is safe
// after [ErrExpired] or [ErrAfterFailed], or after a receipt that shows a failure. The exception is the failure
// already_done, which [Draft.Salt] explains.
package client
