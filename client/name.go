package client

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A nameDoubt marks a ledger that was opened by a remembered name while no node answered. That is enough
// to sign offline, but nothing is read from it until the name is proven to be still its own.
type nameDoubt struct{ lifted atomic.Bool }

// ledgerNamed returns the newest ledger that has launched under a name.
func (c *Client) ledgerNamed(ctx context.Context, name string) (*Ledger, error) {
	known, remembered := c.Profile().Ledgers[name]
	if !remembered {
		return c.openNamed(ctx, name)
	}
	if proven, err := briefly(ctx, func(ctx context.Context) (*Ledger, error) { return c.openNamed(ctx, name) }); err == nil {
		return proven, nil
	}
	l := c.Open(name, known.ID, known.Slot)
	l.byName = true
	switch runs, silence := l.runs(ctx); {
	case silence != nil:
		l.doubt = new(nameDoubt)
	case !runs:
		return l.nameHolder(ctx)
	}
	return l, nil
}

func (c *Client) openNamed(ctx context.Context, name string) (*Ledger, error) {
	record, err := c.lookUp(ctx, provider.LedgerRequest{Name: name})
	if err != nil {
		return nil, err
	}
	l := c.Open(name, record.ID, record.Slot)
	l.byName = true
	return l, nil
}

// runs reports whether the ledger has a recent block. Such a one has kept its name and has no successor,
// whatever the provider's silence.
func (l *Ledger) runs(ctx context.Context) (bool, error) {
	if l.isLive() {
		return true, nil
	}
	_, err := briefly(ctx, func(ctx context.Context) (*Header, error) { return l.withoutDoubt().Header(ctx, 0) })
	return l.isLive(), err
}

// nameHolder waits for the provider to say which ledger has the name of one that shows no recent block.
func (l *Ledger) nameHolder(ctx context.Context) (*Ledger, error) {
	holder, err := l.client.openNamed(ctx, l.name)
	if err != nil {
		return nil, fmt.Errorf("%v shows no recent block, and only the provider can say whether its name has passed to another ledger: %w; "+
			"to use it all the same, ask for ledger %d", l, err, l.domain.Ledger)
	}
	return holder, nil
}

// liftDoubt fails unless the name by which the ledger was opened is proven to be its own.
func (l *Ledger) liftDoubt(ctx context.Context) error {
	if l.doubt == nil || l.doubt.lifted.Load() {
		return nil
	}
	if _, silence := l.withoutDoubt().Header(ctx, 0); !l.isLive() {
		holder, err := l.nameHolder(ctx)
		if err != nil {
			return cmp.Or(silence, err)
		}
		if holder.domain != l.domain {
			return fmt.Errorf("the name %s has passed from ledger %d to ledger %d; ask for it again", l.name, l.domain.Ledger, holder.domain.Ledger)
		}
	}
	l.doubt.lifted.Store(true)
	return nil
}

// withoutDoubt returns the ledger for a caller to whom only its id matters.
func (l *Ledger) withoutDoubt() *Ledger {
	if l.doubt == nil {
		return l
	}
	plain := l.At(l.Nodes()...)
	plain.doubt = nil
	return plain
}

// namesakesSince returns the other ledgers that have had the name, newest first. It may leave out those
// that had ended before a time.
func (l *Ledger) namesakesSince(ctx context.Context, since chain.Time) ([]provider.Relative, error) {
	lineage, err := briefly(ctx, l.Lineage)
	heard := err == nil
	if heard && len(lineage.Namesakes) == 0 {
		return nil, nil
	}
	// No ledger came before one that was founded with the network.
	if genesis, _ := l.Genesis(ctx); genesis != nil && (genesis.Time < since || !heard && genesis.ProviderHeight == 0) {
		return nil, nil //nolint:nilerr // The genesis has answered what the provider could not.
	}
	if !heard {
		lineage, err = l.Lineage(ctx)
	}
	return lineage.Namesakes, err
}

// checkNoNamesakeHolds fails if the ledger was asked for by a name that another may have had in a transaction's time.
func (l *Ledger) checkNoNamesakeHolds(ctx context.Context, id chain.TxID) error {
	if !l.byName || l.domain.Ledger == chain.ProviderID {
		return nil
	}
	others, err := l.namesakesSince(ctx, ValidFrom(id))
	switch {
	case err != nil:
		return fmt.Errorf("the transaction is not on %v, but the provider must say whether another ledger had that name, so do not sign it afresh yet: %w", l, err)
	case len(others) > 0:
		return fmt.Errorf("the transaction is not on %v, but ledger %d has had that name too; ask the one that it was signed for by its id, and do not sign it afresh yet", l, others[0].ID)
	}
	return nil
}
