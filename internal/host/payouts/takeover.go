package payouts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

// settleEarlier decides the payments that were sent to a ledger which has been taken over since. Only those
// that the successor's first state includes are paid, and the others are due again.
func (b *Batch) settleEarlier(ctx context.Context, c *client.Client, id chain.LedgerID) error {
	earlier, handover, err := findHandover(ctx, c, id)
	if err != nil {
		b.unchecked = append(b.unchecked, id)
		return err
	}
	// A takeover under version 2 of the rules names no height, so it decides nothing.
	if !handover.NoBlocks {
		if err := b.reopenVoid(ctx, earlier); err != nil {
			return err
		}
		err = b.send(ctx, earlier, stillOpen(b.sentTo(id)), func(err error) bool {
			retired, ended := errors.AsType[*client.Retired](err)
			return isUnsaved(err) || ended && retired.Unread == nil && handover.Lacks(retired.Searched+1)
		})
	}
	// The handover decides the rows that have a receipt, even if others stay open.
	return errors.Join(err, b.noteUndone(id, handover))
}

func findHandover(ctx context.Context, c *client.Client, id chain.LedgerID) (*client.Ledger, *provider.Handover, error) {
	earlier, err := c.LedgerByID(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	lineage, err := earlier.Lineage(ctx)
	if err == nil && lineage.Successor == nil {
		err = errors.New("it has no successor")
	}
	return earlier, lineage.Successor, err
}

// sentTo returns the payments that a ledger may have made.
func (b *Batch) sentTo(id chain.LedgerID) []*Payment {
	return slices.DeleteFunc(slices.Clone(b.Payments), func(p *Payment) bool { return !p.MayBePaid() || p.ledger != id })
}

// noteUndone makes due again what a ledger's successor lacks.
func (b *Batch) noteUndone(id chain.LedgerID, handover *provider.Handover) error {
	undone := slices.DeleteFunc(b.sentTo(id), func(p *Payment) bool { return !handover.NoBlocks && !handover.Lacks(p.Height) })
	for _, p := range undone {
		p.open, p.Outcome = nil, Outcome{Status: api.StatusExpired, ID: p.ID}
	}
	return b.record.noteAs(undone, true)
}

// checkWithin is how long an interrupted run goes on asking about a takeover, so that its report can call rows paid.
const checkWithin = 5 * time.Second

// checkKept fails if a ledger has been taken over from before one of its payments, or may have been.
func (b *Batch) checkKept(ctx context.Context, ledger *client.Ledger) error {
	id, last := ledger.Domain().Ledger, uint64(0)
	for _, p := range b.sentTo(id) {
		last = max(last, p.Height)
	}
	if last == 0 {
		return nil
	}
	ctx, cancel := sleep.Outlast(ctx, checkWithin)
	defer cancel()
	err := ledger.CheckKept(ctx, last)
	undone, isUndone := errors.AsType[*client.Undone](err)
	if !isUndone {
		if err != nil {
			b.unchecked = append(b.unchecked, id)
		}
		return err
	}
	if undone.Successor.ID != 0 {
		err = fmt.Errorf("%w, with --ledger %d", undone, undone.Successor.ID)
	}
	return errors.Join(err, b.noteUndone(id, &undone.Successor))
}

// settleTakeovers checks each other ledger on which a payment may have been made.
func (b *Batch) settleTakeovers(ctx context.Context, c *client.Client, current chain.LedgerID) error {
	var others []chain.LedgerID
	for _, p := range b.Payments {
		if p.MayBePaid() && p.ledger != current && !slices.Contains(others, p.ledger) {
			others = append(others, p.ledger)
		}
	}
	var failures []error
	for _, id := range others {
		// A successor has the higher id.
		if id > current {
			failures = append(failures, b.referTo(ctx, c, id))
		} else if err := b.settleEarlier(ctx, c, id); err != nil {
			failures = append(failures, fmt.Errorf("some payments were sent to ledger %d, which had this currency before, and their fate there cannot be proven: %w", id, err))
		}
	}
	return errors.Join(failures...)
}

// referTo says where to run a batch that has gone on to a later ledger, which may have been taken over in its turn.
func (b *Batch) referTo(ctx context.Context, c *client.Client, id chain.LedgerID) error {
	later, err := c.LedgerByID(ctx, id)
	if err != nil {
		b.unchecked = append(b.unchecked, id)
	} else if err = b.checkKept(ctx, later); errors.As(err, new(*client.Undone)) {
		return err
	}
	return errors.Join(fmt.Errorf("this batch has gone on to ledger %d, which has taken over; run it with --ledger %[1]d", id), err)
}

// IsKept reports whether a payment has been made, and this run has left no doubt that a takeover may have undone it.
func (b *Batch) IsKept(p *Payment) bool { return p.IsPaid() && !slices.Contains(b.unchecked, p.ledger) }

// Outcomes returns the payments as they are to be shown. The record keeps an unchecked one as paid, so it is not paid again.
func (b *Batch) Outcomes() []*Payment {
	shown := slices.Clone(b.Payments)
	for i, p := range shown {
		if p.IsPaid() && !b.IsKept(p) {
			shown[i] = new(*p)
			shown[i].Status = client.StatusUnchecked
		}
	}
	return shown
}
