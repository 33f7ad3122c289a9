package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
	"harbor/client/internal/verify"
)

// A Ledger is one ledger and the nodes that serve it. It is safe for concurrent use.
type Ledger struct {
	client *Client
	name   string
	domain chain.Domain

	// Each of these layers uses only those before it.
	pool     *nodes.Pool
	verifier *verify.Ledger
	tracker  *standing.Tracker

	// byName means that the caller asked for a name, which can pass to another ledger.
	byName bool
	// inDoubt is nil unless that name was only remembered, since no node answered. It is enough to sign offline,
	// but nothing is read until the name is proven.
	inDoubt *atomic.Bool
}

func (c *Client) nodesOf(name string, known Known) nodes.Config {
	domain := chain.Domain{Network: c.network, Ledger: known.ID}
	return nodes.Config{Ledger: name, Domain: domain, Slot: known.Slot, Patience: c.options.Patience, HTTP: c.http}
}

func (c *Client) newLedger(pool *nodes.Pool) *Ledger {
	verifier := c.verifier.Ledger(pool)
	return &Ledger{client: c, name: pool.Ledger, domain: pool.Domain, pool: pool, verifier: verifier, tracker: c.registry.Track(verifier)}
}

// checkUsable begins each call that needs a node.
func (l *Ledger) checkUsable() error {
	if err := l.pool.Check(); err != nil {
		return err
	}
	l.client.lookForMoves()
	_, err := memory{l.client}.Checkpoint()
	return err
}

// ready is checkUsable for a call that reads.
func (l *Ledger) ready(ctx context.Context) error {
	if err := l.checkUsable(); err != nil {
		return err
	}
	return l.liftDoubt(ctx)
}

// ask is nodes.Ask on a ledger that is ready.
func ask[T any](ctx context.Context, l *Ledger, do nodes.Call[T]) (none T, _ error) {
	if err := l.ready(ctx); err != nil {
		return none, err
	}
	return nodes.Ask(ctx, l.pool, 0, do)
}

// At returns the same ledger, served by those nodes alone.
func (l *Ledger) At(urls ...string) *Ledger {
	other := l.client.newLedger(l.pool.At(urls...))
	other.byName, other.inDoubt = l.byName, l.inDoubt
	return other
}

// AtFirst is At for nodes that are tried before some others. Each group is in random order.
func (l *Ledger) AtFirst(first, others []string) *Ledger {
	others = slices.DeleteFunc(slices.Clone(others), func(url string) bool { return slices.Contains(first, url) })
	urls := slices.Concat(first, others)
	for _, group := range [][]string{urls[:len(first)], urls[len(first):]} {
		rand.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	ordered := l.At(urls...)
	ordered.pool.Prefer(0)
	return ordered
}

// Name returns the ledger's name.
func (l *Ledger) Name() string { return l.name }

// String returns the name with the id, since a name can pass to another ledger.
func (l *Ledger) String() string { return l.verifier.String() }

// Domain returns the network's id and the ledger's.
func (l *Ledger) Domain() chain.Domain { return l.domain }

// Nodes returns the URLs of the ledger's nodes, in the profile's order. They change as validators move.
func (l *Ledger) Nodes() []string {
	all := l.pool.All()
	urls := make([]string, len(all))
	for i, n := range all {
		urls[i] = n.URL
	}
	return urls
}

// Seen returns the highest height that has been verified. No query is answered from below it.
func (l *Ledger) Seen() uint64 { return l.verifier.Seen() }

// URLsBeside returns where the ledger's nodes would be on the hosts of some provider's nodes. It leaves out what is malformed.
func (l *Ledger) URLsBeside(providers []string) []string {
	hosts := Profile{Providers: slices.DeleteFunc(slices.Clone(providers), func(url string) bool {
		_, err := api.ParseURL(url)
		return err != nil
	})}
	return hosts.urlsOf(l.name, l.pool.Slot)
}
