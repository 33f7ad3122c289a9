package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

// A Ledger is one ledger and the nodes that serve it. It is safe for concurrent use.
type Ledger struct {
	client *Client
	name   string
	slot   uint8
	domain chain.Domain
	roster atomic.Pointer[roster]
	// preferred is the node that answered last, where the next call starts.
	preferred atomic.Int64
	seen      *seen
	// byName means that the caller asked for a name, which can pass to another ledger.
	byName bool
	doubt  *nameDoubt
}

// seen is the newest block that has been verified on a ledger, through any of its nodes.
type seen struct {
	// verifying makes the many nodes that bring one header at once cost one check of signatures.
	verifying sync.Mutex
	height    atomic.Uint64
	newest    atomic.Pointer[Header]
	// currency never changes, so it is proven once.
	currency atomic.Pointer[chain.Asset]
	// pageBlocks, unless zero, is the most blocks to ask for at once.
	pageBlocks atomic.Uint32
	// takenOver means that a successor has been proven. The provider is next asked at askAt, which asking guards.
	takenOver atomic.Bool
	asking    sync.Mutex
	askAt     time.Time
}

type node struct {
	url string
	// service is made on first use: of 150 nodes, most commands ask one.
	service func() harborv1.LedgerServiceClient
}

func (c *Client) newLedger(name string, known Known, urls []string) *Ledger {
	domain := chain.Domain{Network: c.network, Ledger: known.ID}
	return (&Ledger{client: c, name: name, slot: known.Slot, domain: domain, seen: c.seenOn(known.ID)}).At(urls...)
}

// seenOn returns the one record that all handles of a ledger share, so that none reads behind another.
func (c *Client) seenOn(id chain.LedgerID) *seen {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen[id] == nil {
		c.seen[id] = new(seen)
		for _, remembered := range c.profile.Ledgers {
			if remembered.ID == id && remembered.Time != 0 {
				c.seen[id].height.Store(remembered.Height)
			}
		}
	}
	return c.seen[id]
}

// At returns the same ledger, served by those nodes alone.
func (l *Ledger) At(urls ...string) *Ledger {
	other := &Ledger{client: l.client, name: l.name, slot: l.slot, domain: l.domain, seen: l.seen, byName: l.byName, doubt: l.doubt}
	other.roster.Store(&roster{nodes: l.client.nodesAt(urls)})
	// A random start spreads clients over the nodes.
	other.preferred.Store(rand.Int64N(int64(max(len(urls), 1))))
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
	ordered.preferred.Store(0)
	return ordered
}

func (c *Client) nodesAt(urls []string) (nodes []*node) {
	for _, url := range urls {
		dial := func() harborv1.LedgerServiceClient { return api.Dial(c.http, url) }
		nodes = append(nodes, &node{url, sync.OnceValue(dial)})
	}
	return nodes
}

// Name returns the ledger's name.
func (l *Ledger) Name() string { return l.name }

// String returns the name with the id, since a name can pass to another ledger.
func (l *Ledger) String() string { return fmt.Sprintf("%s (id %d)", l.name, l.domain.Ledger) }

// Domain returns the network's id and the ledger's.
func (l *Ledger) Domain() chain.Domain { return l.domain }

// Nodes returns the URLs of the ledger's nodes, in the profile's order. They change as validators move.
func (l *Ledger) Nodes() []string {
	nodes := l.nodes()
	urls := make([]string, len(nodes))
	for i, n := range nodes {
		urls[i] = n.url
	}
	return urls
}

// Seen returns the highest height that has been verified. No query is answered from below it.
func (l *Ledger) Seen() uint64 { return l.seen.height.Load() }

// URLsBeside returns where the ledger's nodes would be on the hosts of some provider's nodes. It leaves out what is malformed.
func (l *Ledger) URLsBeside(providers []string) []string {
	hosts := Profile{Providers: slices.DeleteFunc(slices.Clone(providers), func(url string) bool {
		_, err := api.ParseURL(url)
		return err != nil
	})}
	return hosts.urlsOf(l.name, l.slot)
}
