package client

import (
	"cmp"
	"context"
	"fmt"

	"harbor/chain"
)

// holderAt returns the first ledger of the line that had this one's name at a time or later. The line may have had others in between.
// A ledger that was opened by its id stands for itself.
func (l *Ledger) holderAt(ctx context.Context, t chain.Time) (*Ledger, error) {
	if !l.byName {
		return l, nil
	}
	currency, err := l.currency(ctx)
	if err != nil || l.domain.Ledger <= currency {
		return l, err
	}
	if hadBegun, err := l.hadBegun(ctx, t); hadBegun || err != nil {
		return l, err
	}
	holder := l
	// Ids fall along the way, down to the currency's.
	for l.domain.Ledger > currency {
		lineage, err := l.Lineage(ctx)
		if err != nil || lineage.Predecessor == nil {
			return holder, err
		}
		successor := l
		if l = l.client.Open(lineage.Predecessor.Name, lineage.Predecessor.ID, lineage.Predecessor.Slot); l.client.options.Node != "" {
			// That node serves only the ledger that was asked for.
			l = l.everywhere()
		}
		if l.name != holder.name {
			continue
		}
		// Only now are a retired ledger's nodes needed, and they may be gone.
		for _, later := range []*Ledger{holder, successor} {
			if hadBegun, err := later.hadBegun(ctx, t); hadBegun || err != nil {
				return holder, err
			}
		}
		holder = l
	}
	return holder, nil
}

// hadBegun reports whether the ledger had been launched by a time. It asks no node about the time 0.
func (l *Ledger) hadBegun(ctx context.Context, t chain.Time) (bool, error) {
	if t == 0 {
		return false, nil
	}
	genesis, err := l.Genesis(ctx)
	return err == nil && genesis.Time <= t, err
}

// checkCovers is for a statement, which is of one ledger. It fails if a period begins, or ends, while the name meant a predecessor.
func (l *Ledger) checkCovers(ctx context.Context, p Period) error {
	if p == (Period{}) {
		return nil
	}
	holder, err := l.holderAt(ctx, cmp.Or(p.Since, p.Until))
	if err != nil || holder == l {
		return err
	}
	return fmt.Errorf("the period reaches back to %v, which has been taken over; ask for each ledger from that one to %v by its id", holder, l)
}
