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
	holder := l
	// Ids fall along the way, down to the currency's.
	for err == nil && l.domain.Ledger > currency {
		var lineage Lineage
		var genesis *chain.Genesis
		if t != 0 {
			if genesis, err = l.Genesis(ctx); err != nil || genesis.Time <= t {
				break
			}
		}
		if lineage, err = l.Lineage(ctx); err != nil || lineage.Predecessor == nil {
			break
		}
		if l = l.client.Open(lineage.Predecessor.Name, lineage.Predecessor.ID, lineage.Predecessor.Slot); l.client.options.Node != "" {
			// That node serves only the ledger that was asked for.
			l = l.everywhere()
		}
		if l.name == holder.name {
			holder = l
		}
	}
	return holder, err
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
