package payouts

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor/api"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
)

// A Search says how a ledger is searched for earlier payments. The zero Search proves that it misses none.
type Search struct {
	// Since, unless zero, is the payer's word that no row was paid before.
	Since chain.Time
	// TrustIndex is that of client.EventFilter.
	TrustIndex bool
}

// CheckLedger refuses to go on if the sender has paid a due row with the same memo. A home that was restored from a
// backup looks like one that has paid nothing, so only the ledger can tell. It calls progress during a long search.
//
// Such rows are shown as paid, but not recorded or passed over, since the earlier payment may have been for something else.
func (b *Batch) CheckLedger(ctx context.Context, ledger *client.Ledger, search Search, progress func(reached chain.Time)) error {
	if search.TrustIndex && ledger.Domain().Ledger != chain.ProviderID {
		// The payer trusts this node.
		described, err := ledger.DescribeUnverified(ctx)
		if err != nil {
			return err
		}
		// An index holds what events name, and a builder's `pay` need not name its sender.
		search.TrustIndex = slices.Contains([]string{payments.Application.Name, items.Application.Name, lending.Application.Name}, described.Name)
	}
	reader := outlayReader{ledger: ledger, currency: b.order.Currency, progress: progress, filter: client.EventFilter{
		Account: b.order.From, Sent: true, Period: client.Period{Since: search.Since}, TrustIndex: search.TrustIndex,
	}}
	found, err := reader.read(ctx, b)
	switch {
	case err != nil:
		return fmt.Errorf("%v cannot be searched for earlier payments of these rows (if old blocks are gone, give the day on which the file was made as --search-since): %w", ledger, err)
	case search.Since > found.Time:
		return fmt.Errorf("--search-since begins at %v, after the newest block of %v, of %v, so nothing was searched and %w; give the day on which the file was made",
			search.Since, ledger, found.Time, ErrOverlap)
	}
	b.searched = searched{reader, found, time.Now(), time.Now()}
	return b.checkOutlays()
}

// searched is how far a run has read the ledger, and when.
type searched struct {
	reader outlayReader
	stretch
	at time.Time
	// grewAt is when a search last found a new block.
	grewAt time.Time
}

// searchOn is CheckLedger for the blocks that have come since.
func (b *Batch) searchOn(ctx context.Context) error {
	reader := b.searched.reader
	found, err := reader.readOn(ctx, b.searched.stretch, keepNothing)
	if err != nil {
		return fmt.Errorf("%v cannot be searched for another run's payments of these rows: %w", reader.ledger, err)
	}
	if b.searched.at = time.Now(); found.Time > b.searched.Time {
		b.searched.grewAt = b.searched.at
	}
	b.searched.stretch = found
	return b.checkOutlays()
}

// quietAfter is the time from a payment's expiry within which a live run has had its next one saved, or has used up its tries.
const quietAfter = mostTries * window

// adoptNamesakes records a row as paid if another home's transaction has made it, with the salt and the expiry of this
// home's own. That is this very row, and not only one like it, since the salt stands for the batch and the row's place.
func (b *Batch) adoptNamesakes() error {
	type attempt struct {
		purpose purpose
		ledger  chain.LedgerID
		expiry  chain.Time
		salt    uint32
	}
	lost := map[attempt]*Payment{}
	for _, p := range b.due() {
		if p.newest != nil {
			lost[attempt{b.purposeOf(p), p.ledger, p.newest.Guard.Expiry, p.newest.Guard.Salt % chain.SaltsPerTry}] = p
		}
	}
	var adopted []*Payment
	for _, o := range b.searched.Outlays {
		if p := lost[attempt{o.Purpose, o.Ledger, o.ID.Expiry(), o.Salt % chain.SaltsPerTry}]; p != nil && o.ID != p.newest.ID {
			p.Outcome, p.savedAt, adopted = Outcome{Status: api.StatusSucceeded, ID: o.ID, Height: o.Height}, o.Time, append(adopted, p)
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	return b.record.note(adopted)
}

func (b *Batch) purposeOf(p *Payment) purpose {
	return purposeOf(b.order.Memo, b.order.Asset, row{p.To, p.Amount})
}

func (b *Batch) checkOutlays() error {
	if err := b.adoptNamesakes(); err != nil {
		return err
	}
	due, own := map[purpose][]*Payment{}, map[chain.TxID]bool{}
	for _, p := range b.Payments {
		if own[p.ID] = true; !p.MayBePaid() {
			meant := b.purposeOf(p)
			due[meant] = append(due[meant], p)
		}
	}
	advice := "leave out the rows that --json gives as succeeded, unless you owe them once more, and pay the rest with another --memo"
	if slices.ContainsFunc(b.Payments, (*Payment).MayBePaid) {
		advice = b.advice()
	}
	var repeated []*Payment
	var quietAt chain.Time
	for _, o := range withoutSettlements(b.searched.Outlays) {
		if alike := due[o.Purpose]; len(alike) > 0 && !own[o.ID] && !b.meantAgain[o.ID] {
			p := alike[0]
			p.Outcome, p.ledger = Outcome{Status: api.StatusSucceeded, ID: o.ID, Height: o.Height}, o.Ledger
			due[o.Purpose], repeated = alike[1:], append(repeated, p)
			quietAt = max(quietAt, o.ID.Expiry()+quietAfter)
		}
	}
	if len(repeated) == 0 {
		return nil
	}
	if len(b.due()) > 0 {
		advice = "make sure that no other home will go on with this file; then " + advice
		if b.searched.Time < quietAt {
			advice = fmt.Sprintf("another run may still be paying the rest, so pay none of it in any other way; let that run finish, or run this again after %v", quietAt)
		}
	}
	first := slices.MinFunc(repeated, func(a, b *Payment) int { return a.Row - b.Row })
	return fmt.Errorf("%v shows that the sender has paid %d of these rows with the same memo, such as row %d by transaction %v, and no batch of this home has a record of that, so %w; %s",
		b.searched.reader.ledger, len(repeated), first.Row, first.ID, ErrOverlap, advice)
}
