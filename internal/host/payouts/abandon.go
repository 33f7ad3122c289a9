package payouts

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
)

// ErrPartlyPaid means that another batch has paid a row, or that its record does not show otherwise.
var ErrPartlyPaid = errors.New("it was partly paid")

// CheckPaidNothing fails unless the home's batch of a name is proven to have paid no row, and to have none on its way.
// Nodes' refusals leave a batch's rows open, and running it again would only replace them with new open ones.
func (b *Batch) CheckPaidNothing(ctx context.Context, c *client.Client, name string) (err error) {
	path := filepath.Join(b.folder, filepath.Base(name))
	if !exists(filepath.Join(path, journalFile)) {
		return ErrPartlyPaid
	}
	// One that is running is not waited for, since it may be waiting for this one.
	brief, cancel := context.WithTimeout(ctx, lockPoll)
	defer cancel()
	r, notes, err := openRecord(brief, path)
	if err != nil {
		return ErrPartlyPaid
	}
	defer func() { err = errors.Join(err, r.close()) }()
	rows, isWhole := replay(b.order.Network, notes)
	if !isWhole || r.checkWhole() != nil || slices.ContainsFunc(rows, (*Payment).IsPaid) {
		return ErrPartlyPaid
	}
	byLedger, last := map[chain.LedgerID][]*Payment{}, chain.Time(0)
	for _, p := range stillOpen(rows) {
		byLedger[p.ledger], last = append(byLedger[p.ledger], p), max(last, p.ID.Expiry())
	}
	if time.Until(last.Std()) > 0 {
		return fmt.Errorf("what was sent then can be saved until %v; try again after that", last)
	}
	for id, open := range byLedger {
		ledger, err := c.LedgerByID(ctx, id)
		if err == nil {
			err = (&Batch{record: r}).send(ctx, ledger, open, isUnsaved)
		}
		if err != nil {
			return fmt.Errorf("the fate of what was sent then is not proven: %w", err)
		}
	}
	if slices.ContainsFunc(rows, (*Payment).MayBePaid) {
		return ErrPartlyPaid
	}
	return nil
}

// replay returns how a batch's payments stand by its notes alone, unless they are malformed or of another network.
func replay(network chain.Hash, notes []note) (rows []*Payment, isWhole bool) {
	count := 0
	for _, n := range notes {
		count = max(count, min(n.Payment+1, MostPayments))
	}
	payments := make([]Payment, count)
	for _, n := range notes {
		if n.apply(network, payments) != nil {
			return nil, false
		}
	}
	for i := range payments {
		p := &payments[i]
		if p.open != nil && p.open.ID != p.ID {
			return nil, false
		}
		p.place, rows = i, append(rows, p)
	}
	return rows, true
}
