package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

// A nameDoubt marks a ledger that was opened by a remembered name while no node answered. That is enough
// to sign offline, but nothing is read from it until the name is proven to be still its own.
type nameDoubt struct{ lifted atomic.Bool }

// A namePassed is why a ledger that was opened in doubt cannot be read.
type namePassed struct{ from, to *Ledger }

func (e *namePassed) Error() string {
	return fmt.Sprintf("the name %s has passed from ledger %d to ledger %d; ask for it again", e.from.name, e.from.domain.Ledger, e.to.domain.Ledger)
}

// ledgerNamed returns the newest ledger that has launched under a name, whatever Options.Node says.
func (c *Client) ledgerNamed(ctx context.Context, name string) (*Ledger, error) {
	known, remembered := c.Profile().Ledgers[name]
	if !remembered {
		return c.openNamed(ctx, name)
	}
	if proven, err := briefly(ctx, func(ctx context.Context) (*Ledger, error) { return c.openNamed(ctx, name) }); err == nil {
		return proven, nil
	}
	l := c.Open(name, known.ID, known.Slot)
	if c.options.Node != "" {
		l = l.everywhere()
	}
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

// dueWithin is how long a running ledger may show no new block, since its interval may be longer than staleAfter.
const dueWithin = time.Duration(chain.MaxBlockInterval)*time.Millisecond + staleAfter

// A signOfLife is what watching a ledger has shown.
type signOfLife int

const (
	noSign signOfLife = iota
	// laterBlock is all that a wrong clock lets a running ledger show. A node could also feign it with a stopped one's last blocks.
	laterBlock
	recentBlock
)

// watch waits for the ledger's next block for as long as one may still be due.
func (l *Ledger) watch(ctx context.Context) signOfLife {
	ctx, cancel := context.WithTimeout(ctx, dueWithin)
	defer cancel()
	var first *Header
	for sleep.For(ctx, retryAfter) {
		if newest := l.seen.newest.Load(); newest == nil || l.client.ageOf(newest) > dueWithin || l.seen.takenOver.Load() {
			break
		}
		runs, silence := l.runs(ctx)
		switch newest := l.seen.newest.Load(); {
		case runs:
			return recentBlock
		case silence != nil:
		case first == nil:
			first = newest
		case newest.Header.Height > first.Header.Height:
			return laterBlock
		}
	}
	return noSign
}

// askUnlessItRuns asks the provider about a ledger that shows no recent block. The ledger's next block
// answers as well, and then the result is ifRunning. One that is not recent counts only if the provider is silent.
func askUnlessItRuns[T any](ctx context.Context, l *Ledger, ifRunning T, askProvider func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watched := make(chan signOfLife, 1)
	go func() {
		sign := l.watch(ctx)
		if watched <- sign; sign == recentBlock {
			cancel()
		}
	}()
	answer, err := askProvider(ctx)
	isSilent := IsOutage(err) && ctx.Err() == nil
	if !isSilent {
		cancel()
	}
	if sign := <-watched; sign == recentBlock && err != nil || sign == laterBlock && isSilent {
		return ifRunning, nil
	}
	return answer, err
}

// nameHolder waits to learn which ledger has the name of one that shows no recent block.
func (l *Ledger) nameHolder(ctx context.Context) (*Ledger, error) {
	holder, err := askUnlessItRuns(ctx, l, l, func(ctx context.Context) (*Ledger, error) { return l.client.openNamed(ctx, l.name) })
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
			return &namePassed{l, holder}
		}
	}
	l.doubt.lifted.Store(true)
	return nil
}

// checkPinnedName fails if the ledger that Options.Node serves has lost its name, or has stopped and may have.
func (l *Ledger) checkPinnedName(ctx context.Context) error {
	holder, err := l.holderAtPinnedNode(ctx)
	if err == nil && holder.domain.Ledger > l.domain.Ledger {
		return fmt.Errorf("the name %s has passed from ledger %d to ledger %d, which the node at %s does not serve; ask another node, or for ledger %[2]d by its id",
			l.name, l.domain.Ledger, holder.domain.Ledger, l.client.options.Node)
	}
	return err
}

// holderAtPinnedNode asks the ledger before the provider, which may be out of reach of a user who names a node.
func (l *Ledger) holderAtPinnedNode(ctx context.Context) (*Ledger, error) {
	if known := l.client.Profile().Ledgers[l.name]; known.ID > l.domain.Ledger {
		return l.client.Open(l.name, known.ID, known.Slot), nil
	}
	runs, err := l.runs(ctx)
	if runs {
		return l, nil
	}
	// Without the node's answer, the newest block seen may be any old one.
	var first *Header
	if err == nil {
		first = l.seen.newest.Load()
	}
	if holder, err := briefly(ctx, func(ctx context.Context) (*Ledger, error) { return l.client.openNamed(ctx, l.name) }); err == nil {
		return holder, nil
	}
	switch grows, err := l.growsPast(ctx, first); {
	case err != nil:
		return nil, err
	case grows:
		return l, nil
	}
	return l.nameHolder(ctx)
}

// growsPast waits for a recent block, or one after first, which may be nil. That is all that a node which lags, or a
// wrong clock, lets a running ledger show.
func (l *Ledger) growsPast(ctx context.Context, first *Header) (bool, error) {
	for end := time.Now().Add(l.client.options.Patience); time.Now().Before(end); {
		newest, err := l.Header(ctx, 0)
		if err != nil {
			return false, err
		}
		if first = cmp.Or(first, newest); l.isLive() || newest.Header.Height > first.Header.Height {
			return true, nil
		}
		if !sleep.For(ctx, retryAfter) {
			return false, context.Cause(ctx)
		}
	}
	return false, nil
}

// withoutDoubt returns the ledger for a caller to whom only its id matters.
func (l *Ledger) withoutDoubt() *Ledger {
	if l.doubt == nil {
		return l
	}
	plain := l.At(l.Nodes()...)
	plain.roster.Store(l.roster.Load())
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
	genesis, _ := l.Genesis(ctx)
	onlyLater := genesis != nil && (genesis.Time < since || genesis.ProviderHeight == 0)
	switch {
	case heard:
	case !onlyLater:
		lineage, err = l.Lineage(ctx)
	default:
		// A later one is ruled out by a recent block. The ledger need not be the newest of its name: a node may
		// have been named that still serves it, or the name may have passed since it was opened.
		if runs, _ := l.runs(ctx); runs {
			return nil, nil
		}
		lineage, err = askUnlessItRuns(ctx, l, Lineage{}, l.Lineage)
	}
	return slices.DeleteFunc(lineage.Namesakes, func(other provider.Relative) bool { return onlyLater && other.ID < l.domain.Ledger }), err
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
