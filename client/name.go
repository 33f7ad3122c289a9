package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/standing"
	"harbor/internal/crosschain/provider"
)

// A namePassed is why a ledger that was opened by its name cannot be read.
type namePassed struct{ from, to *Ledger }

func (e *namePassed) Error() string {
	passed := fmt.Sprintf("the name %s has passed from ledger %d to ledger %d", e.from.name, e.from.domain.Ledger, e.to.domain.Ledger)
	if node := e.from.client.options.Node; node != "" {
		return fmt.Sprintf("%s, which the node at %s does not serve; ask another node, or for ledger %d by its id", passed, api.ShowURL(node), e.from.domain.Ledger)
	}
	return passed + "; ask for it again"
}

// ledgerNamed returns the newest ledger that has launched under a name, whatever Options.Node says.
func (c *Client) ledgerNamed(ctx context.Context, name string) (*Ledger, error) {
	known, remembered := c.Profile().Ledgers[name]
	if !remembered {
		if err := c.anyProvider.checkUsable(); err != nil {
			return nil, err
		}
		record, err := c.registry.Record(ctx, provider.LedgerRequest{Name: name})
		if err != nil {
			return nil, err
		}
		if l := c.openRecord(&record.Value); !c.registry.NeedsNonce(&record) {
			return l.named(), nil
		}
		known = Known{ID: record.Value.ID, Slot: record.Value.Slot}
	}
	l := c.Open(name, known.ID, known.Slot).named()
	if c.options.Node != "" {
		l = l.everywhere()
	}
	err := l.checkName(ctx)
	if passed, ok := errors.AsType[*namePassed](err); ok {
		return passed.to, nil
	}
	if errors.Is(err, ErrUnknownStanding) && !standing.IsStopped(err) {
		l.inDoubt = new(atomic.Bool)
		l.inDoubt.Store(true)
	} else if err != nil {
		return nil, err
	}
	return l, nil
}

// named marks a new handle as opened by its name.
func (l *Ledger) named() *Ledger {
	l.byName = true
	return l
}

// checkName fails unless the ledger is proven to have kept its name.
func (l *Ledger) checkName(ctx context.Context) error {
	if known := l.client.Profile().Ledgers[l.name]; known.ID > l.domain.Ledger {
		return &namePassed{l, l.client.Open(l.name, known.ID, known.Slot).named()}
	}
	record, err := l.tracker.NameHolder(ctx)
	if record == nil {
		return err
	}
	if holder := l.client.openRecord(record); record.ID > l.domain.Ledger {
		return &namePassed{l, holder.named()}
	}
	return nil
}

// liftDoubt is checkName for a ledger that was opened while no node answered.
func (l *Ledger) liftDoubt(ctx context.Context) error {
	if l.inDoubt == nil || !l.inDoubt.Load() {
		return nil
	}
	err := l.checkName(ctx)
	if err == nil {
		l.inDoubt.Store(false)
	}
	return err
}

// checkNameBy fails if a proven fate shows that the name by which the ledger was opened has passed on.
func (l *Ledger) checkNameBy(fate *standing.Fate) error {
	if holder, hasPassed := fate.NameHolder(); hasPassed && l.byName {
		return &namePassed{l, l.client.Open(holder.Name, holder.ID, holder.Slot).named()}
	}
	return nil
}

// namesakesSince returns the other ledgers that have had the name, newest first. It may leave out those
// that had ended before a time.
func (l *Ledger) namesakesSince(ctx context.Context, since chain.Time) ([]provider.Relative, error) {
	fate, err := l.tracker.Fate(ctx)
	isFromProvider := fate.ID == l.domain.Ledger
	if _, hasPassed := fate.NameHolder(); err != nil || hasPassed || isFromProvider && len(fate.Namesakes) == 0 {
		return fate.Namesakes, err
	}
	// Any earlier one had ended when this one began, and none came before one that was founded with the network.
	if genesis, err := l.verifier.Genesis(ctx); err == nil && (genesis.Time < since || genesis.ProviderHeight == 0) {
		return nil, nil
	}
	lineage, err := l.Lineage(ctx)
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
