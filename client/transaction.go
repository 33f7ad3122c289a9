package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// A Transaction is where one transaction stands.
type Transaction struct {
	// Status is proven and final if it is api.StatusSucceeded, StatusFailed, StatusExpired, StatusUndone or StatusVoid.
	// StatusPending and StatusUnknown are the word of a few nodes. StatusUnchecked becomes succeeded or undone.
	Status string
	// Receipt and Tx are set, and proven, if the transaction is saved. Only which keys made Tx.Seals is a node's word.
	Receipt *Receipt
	Tx      *chain.Tx
	// Arguments is a node's unproven reading of each operation, or null. With the application's code,
	// use app.AnyOperation.ToJSON on Tx instead.
	Arguments []json.RawMessage
	// Retired is set if the status is unknown because the ledger has ended. Waiting will bring no block.
	Retired *Retired
	// Undone is set if the status is StatusUndone. The receipt then tells what the retired ledger did.
	Undone *Undone
}

// Transaction finds out where a transaction stands, waiting up to wait for that to become final. An id does not name its
// ledger. So if this one was asked for by a name that another may have had in the transaction's time, an error takes the place of expired.
func (l *Ledger) Transaction(ctx context.Context, id chain.TxID, wait time.Duration) (*Transaction, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	found, err := l.findFate(ctx, id, wait)
	if err == nil && (found.Status == api.StatusExpired || found.Status == StatusVoid) {
		err = l.checkNoNamesakeHolds(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return l.markUndone(ctx, found), nil
}

func (l *Ledger) markUndone(ctx context.Context, found *Transaction) *Transaction {
	err := l.checkSuccess(ctx, found.Receipt)
	if undone, ok := errors.AsType[*Undone](err); ok {
		found.Status, found.Undone = StatusUndone, undone
	} else if err != nil {
		found.Status = StatusUnchecked
	}
	return found
}

func (l *Ledger) findFate(ctx context.Context, id chain.TxID, wait time.Duration) (*Transaction, error) {
	until := time.Now().Add(min(wait, api.MaxWait))
	found, err := l.lookUp(ctx, id, 0)
	if err != nil || found.Status == api.StatusPending || found.Status == api.StatusUnknown {
		if l.quickRetirement(ctx) != nil {
			return l.proveFate(ctx, id)
		}
		if left := time.Until(until); left > 0 {
			found, err = l.lookUp(ctx, id, left)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case found.Status == api.StatusExpired:
		return l.proveFate(ctx, id)
	case found.Status == api.StatusUnknown && id.Expiry() < chain.TimeOf(time.Now()):
		// The few nodes that were asked may have pruned its blocks, which another still has.
		if proven, err := l.proveFate(ctx, id); err == nil {
			return proven, nil
		}
	}
	return found, nil
}

// Holds reports whether some node proves that a transaction is saved. False proves nothing.
func (l *Ledger) Holds(ctx context.Context, id chain.TxID) bool {
	found, err := l.glance(ctx, id)
	return err == nil && found.Receipt != nil
}

// Glance is Transaction on the word of a few nodes, which is much cheaper for one that has expired. Only a receipt is proven.
func (l *Ledger) Glance(ctx context.Context, id chain.TxID) (*Transaction, error) {
	found, err := l.glance(ctx, id)
	if err != nil {
		return nil, err
	}
	return l.markUndone(ctx, found), nil
}

func (l *Ledger) glance(ctx context.Context, id chain.TxID) (*Transaction, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return nodes.AskFresh(ctx, l.pool, 0, func(ctx context.Context, n *nodes.Node) (*Transaction, error) {
		found, err := l.askTransaction(ctx, n, id, 0)
		if err == nil && found.Receipt == nil {
			// The answer does not say whose it is, and a retired ledger's ports go to another.
			_, err = l.pool.Status(ctx, n)
		}
		return found, err
	}, rankTransaction)
}

func (l *Ledger) lookUp(ctx context.Context, id chain.TxID, wait time.Duration) (*Transaction, error) {
	lookUp := func(ctx context.Context, n *nodes.Node) (*Transaction, error) {
		return l.askTransaction(ctx, n, id, wait)
	}
	return nodes.AskFresh(ctx, l.pool, wait, lookUp, rankTransaction)
}

func (l *Ledger) askTransaction(ctx context.Context, n *nodes.Node, id chain.TxID, wait time.Duration) (*Transaction, error) {
	response, err := n.Service().GetTransaction(ctx, &harborv1.GetTransactionRequest{Id: id.String(), WaitMs: uint32(wait.Milliseconds())})
	if err != nil {
		return nil, err
	}
	return l.believeTransaction(ctx, n, id, response)
}

func rankTransaction(t *Transaction) (uint64, bool) {
	rank := map[string]uint64{api.StatusPending: 1, api.StatusExpired: 2, api.StatusFailed: 3, api.StatusSucceeded: 3}
	return rank[t.Status], t.Receipt != nil
}

// proveFate reads the blocks, since no node's word that a transaction is absent counts.
func (l *Ledger) proveFate(ctx context.Context, id chain.TxID) (*Transaction, error) {
	settled, err := l.settle(ctx, []chain.TxID{id}, l.retirement)
	verdict, final := settled[id]
	retired, ended := errors.AsType[*Retired](err)
	switch {
	case verdict.receipt != nil:
		return l.savedTransaction(ctx, verdict.receipt)
	case errors.Is(verdict.absence, ErrVoid):
		return &Transaction{Status: StatusVoid}, nil
	case final:
		return &Transaction{Status: api.StatusExpired}, nil
	case ended && retired.Unread != nil:
		return nil, retired
	case !ended && err != nil:
		return nil, fmt.Errorf("the transaction may have expired, but that cannot be proven: %w", err)
	}
	return &Transaction{Status: api.StatusUnknown, Retired: retired}, nil
}

func (l *Ledger) believeTransaction(ctx context.Context, n *nodes.Node, id chain.TxID, response *harborv1.GetTransactionResponse) (*Transaction, error) {
	switch response.Status {
	case api.StatusPending, api.StatusUnknown, api.StatusExpired:
		return &Transaction{Status: response.Status}, nil
	}
	header, err := l.verifier.Believe(ctx, n, response.Block)
	if err != nil {
		return nil, err
	}
	receipt, err := l.believeResult(header, response.Result)
	if err != nil {
		return nil, err
	}
	tx, err := chain.ParseTx(l.domain.Network, response.Transaction.GetRaw())
	if err != nil || tx.ID != id || receipt.ID != id || len(chain.VerifyTxs([]*chain.Tx{tx})) > 0 {
		return nil, errors.New("it sent another transaction than the one asked for")
	}
	found := &Transaction{Status: receipt.Status, Receipt: receipt.withMemoOf(tx), Tx: tx, Arguments: make([]json.RawMessage, len(tx.Operations))}
	for i, operation := range response.Transaction.Operations {
		if text := []byte(operation.ArgumentsJson); i < len(found.Arguments) && json.Valid(text) {
			found.Arguments[i] = text
		}
	}
	return found, nil
}

// savedTransaction reads a transaction from its block, when the nodes that were asked denied it.
func (l *Ledger) savedTransaction(ctx context.Context, receipt *Receipt) (*Transaction, error) {
	blocks, err := l.verifier.FinalBlocks(ctx, BlockRange{From: receipt.Height, Count: 1, Body: true})
	if err != nil {
		return nil, err
	}
	tx, err := chain.ParseTx(l.domain.Network, blocks[0].Body.Txs[receipt.Index])
	if err != nil {
		return nil, err
	}
	return &Transaction{Status: receipt.Status, Receipt: receipt.withMemoOf(tx), Tx: tx, Arguments: make([]json.RawMessage, len(tx.Operations))}, nil
}
