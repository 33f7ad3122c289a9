package verify

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// This file keeps readers working while a ledger's nodes are of release 0.3.0, which prove no standing. It can go
// once every ledger is on version 5 of the rules.

// proofAfterWord is how long newer nodes get to bring a proof, once over a third of the nodes have given their word.
const proofAfterWord = 3 * time.Second

// olderNodes gathers the word of nodes that lack GetStanding. Such a node answers a query only while it takes itself for current.
type olderNodes struct {
	ledger *Ledger
	stop   context.CancelFunc
	// tip is the height that the provider has read, below which a word is a replay.
	tip func() uint64

	mu      sync.Mutex
	heard   []*nodes.Node
	highest *Header
	// isOnProvenRules means that some node has shown the ledger to be past needing this.
	isOnProvenRules bool
}

// hearOlderNodes returns a context that ends soon after the first word.
func hearOlderNodes(ctx context.Context, l *Ledger) (context.Context, *olderNodes) {
	ctx, stop := context.WithCancel(ctx)
	return ctx, &olderNodes{ledger: l, stop: stop, tip: sync.OnceValue(func() uint64 {
		// A word is unproven in any case, so the provider's silence does not forbid it.
		tip, _ := l.tipFrom(ctx, 0)
		return tip.Height
	})}
}

// hear takes the word of a node that has refused GetStanding as unknown, and returns the node's failure.
func (o *olderNodes) hear(ctx context.Context, n *nodes.Node, refusal error) error {
	if connect.CodeOf(refusal) != connect.CodeUnimplemented {
		return refusal
	}
	header, partial, err := o.ledger.askBasics(ctx, n, o.tip())
	if err != nil {
		return err
	}
	rules := app.RulesOf(partial)
	if partial.Err() != nil {
		return refusal
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if rules >= chain.ProvenRules {
		o.isOnProvenRules = true
		return refusal
	}
	if !slices.Contains(o.heard, n) {
		if o.heard = append(o.heard, n); len(o.heard) == len(o.ledger.Pool.All())/3+1 {
			time.AfterFunc(proofAfterWord, o.stop)
		}
	}
	if o.highest == nil || o.highest.Header.Height < header.Header.Height {
		o.highest = header
	}
	return refusal
}

// word returns the highest block that an older node has called its newest, or nil.
func (o *olderNodes) word() *Newest {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.highest == nil || o.isOnProvenRules {
		return nil
	}
	if tell := o.ledger.network.Unproven; tell != nil {
		tell(o.ledger.Pool.Ledger)
	}
	return &Newest{Header: o.highest}
}
