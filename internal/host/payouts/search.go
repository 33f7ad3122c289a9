package payouts

import (
	"context"
	"fmt"
	"slices"

	"harbor/api"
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
	outlays, err := b.readOutlays(ctx, ledger, search, progress)
	if err != nil {
		return fmt.Errorf("%v cannot be searched for earlier payments of these rows (if old blocks are gone, give the day on which the file was made as --search-since): %w", ledger, err)
	}
	due, own := map[purpose][]*Payment{}, map[chain.TxID]bool{}
	for _, p := range b.Payments {
		if own[p.ID] = true; !p.MayBePaid() {
			meant := purposeOf(b.order.Memo, b.order.Asset, row{p.To, p.Amount})
			due[meant] = append(due[meant], p)
		}
	}
	advice := "leave out the rows that --json gives as succeeded, unless you owe them once more, and pay the rest with another --memo"
	if slices.ContainsFunc(b.Payments, (*Payment).MayBePaid) {
		advice = b.advice()
	}
	var repeated []*Payment
	for _, o := range outlays {
		if alike := due[o.Purpose]; len(alike) > 0 && !own[o.ID] && !b.meantAgain[o.ID] {
			p := alike[0]
			p.Outcome, p.ledger = Outcome{Status: api.StatusSucceeded, ID: o.ID, Height: o.Height}, o.Ledger
			due[o.Purpose], repeated = alike[1:], append(repeated, p)
		}
	}
	if len(repeated) == 0 {
		return nil
	}
	first := slices.MinFunc(repeated, func(a, b *Payment) int { return a.Row - b.Row })
	return fmt.Errorf("%v shows that the sender has paid %d of these rows with the same memo, such as row %d by transaction %v, and no batch of this home has a record of that, so %w; %s",
		ledger, len(repeated), first.Row, first.ID, ErrOverlap, advice)
}
