package payouts

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
)

// settleEarlier decides the payments that were sent to a ledger which has been taken over since. Only those
// that the successor's first state includes are paid, and the others are due again.
func (b *Batch) settleEarlier(ctx context.Context, c *client.Client, id chain.LedgerID) error {
	earlier, err := c.LedgerByID(ctx, id)
	if err != nil {
		return err
	}
	lineage, err := earlier.Lineage(ctx)
	switch {
	case err != nil:
		return err
	case lineage.Successor == nil:
		return errors.New("it has no successor")
	}
	// A takeover under version 2 of the rules names no height, so it decides nothing.
	handover := lineage.Successor.Height
	sent := slices.DeleteFunc(slices.Clone(b.Payments), func(p *Payment) bool { return !p.MayBePaid() || p.ledger != id })
	err = b.send(ctx, earlier, stillOpen(sent), func(err error) bool {
		retired, ended := errors.AsType[*client.Retired](err)
		return errors.Is(err, client.ErrExpired) || ended && retired.Unread == nil && handover > 0 && retired.Searched >= handover
	})
	if err != nil {
		return err
	}
	undone := slices.DeleteFunc(sent, func(p *Payment) bool { return !p.IsPaid() || handover == 0 || p.Height <= handover })
	for _, p := range undone {
		p.Outcome = Outcome{Status: api.StatusExpired, ID: p.ID}
	}
	return b.record.note(undone)
}

// settleTakeovers runs settleEarlier for each other ledger on which a payment may have been made.
func (b *Batch) settleTakeovers(ctx context.Context, c *client.Client, current chain.LedgerID) error {
	var others []chain.LedgerID
	for _, p := range b.Payments {
		if p.MayBePaid() && p.ledger != current && !slices.Contains(others, p.ledger) {
			others = append(others, p.ledger)
		}
	}
	for _, id := range others {
		// A successor has the higher id.
		if id > current {
			return fmt.Errorf("this batch has gone on to ledger %d, which has taken over; run it with --ledger %[1]d", id)
		}
		if err := b.settleEarlier(ctx, c, id); err != nil {
			return fmt.Errorf("some payments were sent to ledger %d, which had this currency before, and their fate there cannot be proven: %w", id, err)
		}
	}
	return nil
}
