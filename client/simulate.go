package client

import (
	"context"
	"errors"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// The statuses of a Preview. They differ from a receipt's, so that nobody takes one for the other.
const (
	WouldSucceed   = "would_succeed"
	WouldFail      = "would_fail"
	WouldBeRefused = "would_be_refused"
)

// A Preview is one node's word on what a transaction would do, if it came first in the block after Height.
type Preview struct {
	Status string `json:"status"`
	// Failure is the code that its receipt or its refusal would have. Message explains that, in the application's own words.
	Failure string        `json:"failure,omitempty"`
	Message string        `json:"message,omitempty"`
	Events  []chain.Event `json:"events"`
	// Fee is the lowest MaxFee with which it would run: the ledger's fee, and the price of state. Work is out of app.TxWork.
	Fee    uint64 `json:"fee"`
	Work   uint64 `json:"work"`
	Height uint64 `json:"height"`
}

// Simulate previews a transaction, which may come from Unsigned. The node gets no signature, so it cannot have the transaction saved.
func Simulate(ctx context.Context, l *Ledger, tx *chain.Tx) (*Preview, error) {
	request := &harborv1.SimulateRequest{Transaction: tx.Unsigned().Raw, MinHeight: l.Seen()}
	return ask(ctx, l, func(ctx context.Context, n *nodes.Node) (*Preview, error) {
		// Nothing else would show that the port has passed to another ledger.
		if _, err := l.pool.Status(ctx, n); err != nil {
			return nil, err
		}
		m, err := n.Service().Simulate(ctx, request)
		if err != nil {
			return nil, err
		}
		if m.Refusal != "" {
			return &Preview{Status: WouldBeRefused, Failure: m.Refusal, Message: m.Message, Events: []chain.Event{}, Height: m.Height}, nil
		}
		result, err := api.ParseProvenResult(&harborv1.ProvenResult{Result: m.Result})
		if err != nil || result.Tx != tx.ID {
			return nil, errors.New("it sent the preview of another transaction")
		}
		preview := &Preview{WouldSucceed, result.Failure, m.Message, append([]chain.Event{}, result.Events...), m.Fee, m.Work, m.Height}
		if result.Failure != "" {
			preview.Status = WouldFail
		}
		return preview, nil
	})
}
