package verify

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// This file keeps readers working while a ledger's nodes are of release 0.3.0, which prove no standing. It can go
// once every ledger is on version 5 of the rules.

// proofAfterWord is how long newer nodes get to bring a proof, once an older one has given its word.
const proofAfterWord = 3 * time.Second

// olderNodes gathers the word of nodes that lack GetStanding. Such a node answers a query only while it takes itself for current.
type olderNodes struct {
	ledger *Ledger
	stop   context.CancelFunc

	mu      sync.Mutex
	highest *Header
	// isOnProvenRules means that some node has shown the ledger to be past needing this.
	isOnProvenRules bool
}

// hearOlderNodes returns a context that ends soon after the first word.
func hearOlderNodes(ctx context.Context, l *Ledger) (context.Context, *olderNodes) {
	ctx, stop := context.WithCancel(ctx)
	return ctx, &olderNodes{ledger: l, stop: stop}
}

// hear takes the word of a node that has refused GetStanding as unknown, and returns the node's failure.
func (o *olderNodes) hear(ctx context.Context, n *nodes.Node, refusal error) error {
	if connect.CodeOf(refusal) != connect.CodeUnimplemented {
		return refusal
	}
	header, partial, err := o.ledger.askBasics(ctx, n)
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
	if o.highest == nil {
		time.AfterFunc(proofAfterWord, o.stop)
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
