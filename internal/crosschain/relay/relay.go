// Package relay carries updates from the provider to its consumers, and their outboxes,
// acknowledgements and detected double-signs back.
//
// A relay is not trusted and stores nothing: it asks the receiver where it stands and brings what
// follows. Any number may run, die, repeat or reorder. [NextPacket] and [Carry] are the whole
// decision, with no clock or goroutine; a [Relay] only chooses when to call them.
package relay

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/sleep"
)

// A Node is one node of one ledger, as a relay sees it. It is used from several goroutines.
type Node interface {
	Source
	Receiver
	// AwaitTurn returns once the node wants packets for a height above last's, or has other evidence
	// than last's, or the wait is over.
	AwaitTurn(ctx context.Context, last Turn, wait time.Duration) (Turn, error)
	// AwaitHeight returns a final height above last, or 0 if the wait ends first.
	AwaitHeight(ctx context.Context, last uint64, wait time.Duration) (uint64, error)
}

// A Turn is what a node wants of its relay.
type Turn struct {
	// Wanted means that the node is about to lead the block at Height, or is halted.
	Wanted, Halted bool
	Height         uint64
	// Evidence is the double-signs that the node detected lately, and Digest its name for that list.
	Evidence []*chain.Evidence
	Digest   string
}

// A Mode says when a relay acts.
type Mode int

const (
	// Lazy is for a validator's own nodes: each gets packets only when it is about to lead or is
	// halted. Some validator always is, and the others' relays do nothing meanwhile.
	Lazy Mode = iota
	// Eager is for a relay on its own, whose nodes may never lead: it also acts at every provider block.
	Eager
)

// A Relay serves one provider node and a node of each consumer.
type Relay struct {
	provider Node
	log      *slog.Logger
	ctx      context.Context
	stop     context.CancelFunc
	watchers sync.WaitGroup
	mode     Mode
	// turned rings when a consumer's node has a turn.
	turned sleep.Bell

	mu        sync.Mutex
	consumers map[chain.LedgerID]Node
	paused    []chain.LedgerID
	links     map[chain.LedgerID]*link
}

// Start begins a relay with no consumers. Nodes need not be up: it keeps trying until Close.
func Start(provider Node, mode Mode, log *slog.Logger) *Relay {
	r := &Relay{provider: provider, log: log, links: map[chain.LedgerID]*link{}, mode: mode, turned: sleep.NewBell()}
	r.ctx, r.stop = context.WithCancel(context.Background())
	// The provider's node pools what it detects, unless the offender keeps that pool full.
	detected, offer := new(pouch), sleep.NewBell()
	r.watchers.Go(func() {
		answer(r.ctx, offer, log.With("to", "provider"), func(ctx context.Context) error { return detected.offer(ctx, provider, provider) })
	})
	r.watchers.Go(func() {
		watchTurns(r.ctx, provider, func(turn Turn, newEvidence bool) {
			if newEvidence {
				detected.fill(turn.Evidence)
			}
			if turn.Wanted {
				offer.Ring()
				r.eachLink(func(l *link) { l.toProvider.Ring() })
			}
		})
	})
	r.watchers.Go(func() {
		if mode == Eager {
			watchBlocks(r.ctx, provider, func() { r.eachLink((*link).ringBoth) })
		} else {
			watchNextBlock(r.ctx, provider, r.turned, func() { r.eachLink((*link).refresh) })
		}
	})
	return r
}

// SetConsumers replaces the consumers to serve, as ledgers launch and become Retired. Work for a ledger
// whose Node compares equal to the last goes on undisturbed.
func (r *Relay) SetConsumers(nodes map[chain.LedgerID]Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.consumers = maps.Clone(nodes)
	r.reconcile()
}

// SetPaused replaces the ledgers for which nothing is carried, either way. Naming the provider
// pauses all. When it returns, no call for those ledgers is under way.
func (r *Relay) SetPaused(ledgers []chain.LedgerID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused = slices.Clone(ledgers)
	r.reconcile()
}

// Close ends the relay and waits for its goroutines.
func (r *Relay) Close() {
	r.stop()
	r.watchers.Wait()
	r.SetConsumers(nil)
}

func (r *Relay) reconcile() {
	serves := func(id chain.LedgerID) bool {
		return r.ctx.Err() == nil && !slices.Contains(r.paused, id) && !slices.Contains(r.paused, chain.ProviderID)
	}
	for id, l := range r.links {
		if !serves(id) || r.consumers[id] != l.consumer {
			l.close()
			delete(r.links, id)
		}
	}
	for id, node := range r.consumers {
		if serves(id) && r.links[id] == nil {
			r.links[id] = startLink(r.ctx, id, r.provider, node, r.turned, r.log.With("ledger_id", id))
			// The provider's present block may have been seen before the link was there.
			if r.mode == Eager {
				r.links[id].ringBoth()
			}
		}
	}
}

func (r *Relay) eachLink(do func(*link)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		do(l)
	}
}
