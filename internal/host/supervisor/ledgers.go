package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor/corewatch"
)

// A ledger is one that this validator runs.
type ledger struct {
	runner
	relayPaused atomic.Bool
	// spared is what the node runs on, if the last restart did not come to this one.
	spared atomic.Pointer[setup]
	// lodging is set once a newer ledger has this one's slot.
	lodging atomic.Pointer[lodging]
	custody
	// remote is the node as the relay sees it, at the URL remoteAt. The fleet's mu guards both.
	remote   relay.Node
	remoteAt string
	keys     *signingkeys.Holder
}

// A fleet is the ledgers that this validator runs, and the built-in relay between them.
type fleet struct {
	Site
	setups  *setups
	http    *http.Client
	sharing sync.Mutex
	cores   atomic.Pointer[corewatch.Reading]

	mu sync.Mutex
	// ledgers is in order of id. Of those with one slot, all but the newest are lodgers.
	ledgers   []*ledger
	closed    bool
	relay     *relay.Relay
	relayMode relay.Mode
	// pausedAll and blockedAll are what a ledger that launches now starts with.
	pausedAll  bool
	blockedAll []chain.PublicKey
}

// admit lists a ledger under the operator's standing orders. It returns the entry that it replaces, if any, and the ledger
// whose ports it takes.
func (f *fleet) admit(l *ledger, held bool) (replaced, displaced *ledger) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l.held, l.blocked = held || f.wasHeld(l), f.blockedAll
	l.relayPaused.Store(f.pausedAll)
	for _, old := range f.ledgers {
		switch {
		case old.genesis.Ledger == l.genesis.Ledger:
			l.held, l.blocked, replaced = old.state().held, old.state().blocked, old
		case old.genesis.Slot != l.genesis.Slot:
		case old.genesis.ProviderHeight > l.genesis.ProviderHeight:
			l.lodging.Store(new(lodging))
		case old.lodging.CompareAndSwap(nil, new(lodging)):
			displaced = old
		}
	}
	f.ledgers = slices.DeleteFunc(f.ledgers, func(old *ledger) bool { return old == replaced })
	f.ledgers = append(f.ledgers, l)
	slices.SortFunc(f.ledgers, func(a, b *ledger) int { return int(a.genesis.Ledger) - int(b.genesis.Ledger) })
	f.updateRelay()
	return replaced, displaced
}

func (f *fleet) all() []*ledger {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.ledgers)
}

// ledger returns the ledger with an id, or nil.
func (f *fleet) ledger(id chain.LedgerID) *ledger {
	for _, l := range f.all() {
		if l.genesis.Ledger == id {
			return l
		}
	}
	return nil
}

// choose returns the ledgers of some names or ids, or all for none.
func (f *fleet) choose(names []string) ([]*ledger, error) {
	all, chosen := f.all(), map[*ledger]bool{}
	for _, name := range names {
		request, err := provider.ParseLedger(name)
		var known []string
		found := false
		for _, l := range all {
			if known = append(known, l.genesis.Name); err == nil && request.Matches(l.genesis.Name, l.genesis.Ledger) {
				chosen[l], found = true, true
			}
		}
		if !found {
			return nil, fmt.Errorf("this validator runs no ledger %.40q; choose from %s", name, strings.Join(known, ", "))
		}
	}
	return slices.DeleteFunc(all, func(l *ledger) bool { return len(names) > 0 && !chosen[l] }), nil
}

// block waits only briefly for the nodes to hear, since a paused one cannot. It will when it wakes.
func (f *fleet) block(ctx context.Context, chosen []*ledger, keys []chain.PublicKey, everywhere bool) {
	if everywhere {
		f.mu.Lock()
		f.blockedAll = keys
		f.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = each(chosen, func(_ int, l *ledger) error { l.block(ctx, keys); return nil })
}

// each acts on ledgers all at once, so that a slow one delays no other.
func each(ledgers []*ledger, act func(index int, l *ledger) error) error {
	failures := make([]error, len(ledgers))
	var group sync.WaitGroup
	for i, l := range ledgers {
		group.Go(func() { failures[i] = act(i, l) })
	}
	group.Wait()
	return errors.Join(failures...)
}

func (f *fleet) close() {
	f.mu.Lock()
	f.closed = true
	f.relay.Close()
	f.mu.Unlock()
	_ = each(f.all(), func(_ int, l *ledger) error { l.close(); return nil })
}
