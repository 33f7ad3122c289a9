// Package nodes is the client's transport. It chooses which of a ledger's nodes to ask, when to ask another,
// and when to give up. It believes nothing and knows no ledger by name: each call brings its own check.
package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

// ErrOtherLedger is the failure of a node that answers for another ledger, as when a port has passed on.
var ErrOtherLedger = errors.New("it serves another ledger or network")

// ErrNoURL means that there is no node to ask.
var ErrNoURL = errors.New("the profile has no URL")

// A Node is one URL at which a ledger may be served.
type Node struct {
	URL string
	// Service is made on first use: of 150 nodes, most commands ask one.
	Service func() harborv1.LedgerServiceClient
}

// A Config is what the pools of one ledger share.
type Config struct {
	// Ledger is the name that errors give.
	Ledger string
	Domain chain.Domain
	Slot   uint8
	// Patience is how long a call goes on while no node serves it.
	Patience time.Duration
	HTTP     *http.Client
}

// A Pool is the nodes of one ledger. It is safe for concurrent use.
type Pool struct {
	Config
	roster atomic.Pointer[Roster]
	// moves is nil if the nodes are those that the caller named.
	moves *atomic.Pointer[Placement]
	// preferred is the node that answered last, where the next call starts.
	preferred atomic.Int64
	// pageBlocks, unless zero, is the most blocks to ask for at once.
	pageBlocks atomic.Uint32
}

// A Placement says where each ledger's nodes are.
type Placement func(name string, slot uint8) (urls []string)

// A Roster is a ledger's nodes at one time. It never changes.
type Roster struct {
	Nodes []*Node
	asOf  *Placement
}

// At returns a pool of those nodes.
func (c Config) At(urls ...string) *Pool {
	p := &Pool{Config: c}
	p.roster.Store(&Roster{Nodes: c.nodesAt(urls)})
	// A random start spreads clients over the nodes.
	p.Prefer(rand.N(max(len(urls), 1)))
	return p
}

// Following is At for a pool that takes its URLs anew from each placement that is stored in moves.
func (c Config) Following(moves *atomic.Pointer[Placement], urls ...string) *Pool {
	p := c.At(urls...)
	p.moves = moves
	return p
}

func (c Config) nodesAt(urls []string) (nodes []*Node) {
	for _, url := range urls {
		dial := func() harborv1.LedgerServiceClient { return api.DialLedger(c.HTTP, url, c.Domain.Ledger) }
		nodes = append(nodes, &Node{url, sync.OnceValue(dial)})
	}
	return nodes
}

// All returns the nodes. A caller that indexes them asks only once.
func (p *Pool) All() []*Node { return p.Roster().Nodes }

// Roster returns the same value until validators move.
func (p *Pool) Roster() *Roster {
	old := p.roster.Load()
	if p.moves == nil || old.asOf == p.moves.Load() {
		return old
	}
	next := &Roster{old.Nodes, p.moves.Load()}
	if urls := (*next.asOf)(p.Ledger, p.Slot); len(urls) > 0 {
		next.Nodes = p.nodesAt(urls)
	}
	p.roster.CompareAndSwap(old, next)
	return p.roster.Load()
}

// Check fails if there is no node to ask.
func (p *Pool) Check() error {
	if len(p.All()) == 0 {
		return fmt.Errorf("%w for ledger %s; add one, or name a node", ErrNoURL, p.Ledger)
	}
	return nil
}

// Preferred returns the index of the node at which the next call starts.
func (p *Pool) Preferred() int { return int(p.preferred.Load()) }

// Prefer makes the next call start at a node.
func (p *Pool) Prefer(index int) { p.preferred.Store(int64(index)) }

// MoveOn makes the next call start at another node.
func (p *Pool) MoveOn() { p.Prefer((p.Preferred() + 1) % len(p.All())) }

// Status returns what a node says of itself, and fails if it serves another ledger.
func (p *Pool) Status(ctx context.Context, n *Node) (*harborv1.GetStatusResponse, error) {
	return p.StatusFor(ctx, n, &harborv1.GetStatusRequest{})
}

// StatusFor is Status with a request of the caller's.
func (p *Pool) StatusFor(ctx context.Context, n *Node, request *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	m, err := n.Service().GetStatus(ctx, request)
	if err == nil && (m.Network != p.Domain.Network.String() || chain.LedgerID(m.LedgerId) != p.Domain.Ledger) {
		return nil, ErrOtherLedger
	}
	return m, err
}

// DialAlone returns a node with a new connection of its own, which closes with ctx.
func (c Config) DialAlone(ctx context.Context, nodeURL string) (*Node, error) {
	parsed, err := api.ParseURL(nodeURL)
	if err != nil {
		return nil, err
	}
	client := api.NewHTTPClient()
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	connection, err := client.Transport.(*http.Transport).NewClientConn(ctx, parsed.Scheme, address)
	if err != nil {
		return nil, err
	}
	// Nothing is left to do about a failure to close.
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	client.Transport = connection
	service := api.DialLedger(client, nodeURL, c.Domain.Ledger)
	return &Node{URL: nodeURL, Service: func() harborv1.LedgerServiceClient { return service }}, nil
}
