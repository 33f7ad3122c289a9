// Package verify turns what nodes send into proven facts about one ledger: its headers, blocks and state, and
// how far it has got. It knows ledgers only by id. Names and takeovers are for package standing.
package verify

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/light"
)

// How many validator sets, verified headers and proven hashes a client keeps.
const (
	cachedSets    = 64
	cachedHeaders = 512
	cachedLinks   = 16_384
)

// A Memory is where trust starts, and where what has been proven is kept between runs.
type Memory interface {
	// Checkpoint also returns one that is too old to trust, with an error.
	Checkpoint() (light.Checkpoint, error)
	// TrustFor is how old the checkpoint may be, or zero for ever.
	TrustFor() chain.Duration
	// Height is the highest that an earlier run saw of a ledger.
	Height(chain.LedgerID) uint64
	// Learn takes a verified header and the checkpoint that it gives. The name is empty unless it is proven.
	Learn(name string, slot uint8, header *chain.Header, checkpoint light.Checkpoint)
}

// A Config is what a Network needs of its client.
type Config struct {
	Memory Memory
	// Applications are those whose queries this program runs.
	Applications []*app.Application
	Now          func() time.Time
}

// A Network is what the ledgers of one client share. It is safe for concurrent use.
type Network struct {
	Config
	// Provider proves what a consumer's own nodes cannot.
	Provider *Ledger

	sets    *lru.Cache[chain.Hash, *chain.Set]
	headers *lru.Cache[chain.Hash, *Header]
	links   *lru.Cache[place, chain.Hash]
	keptFor atomic.Int64

	mu   sync.Mutex
	seen map[chain.LedgerID]*seen
	// renewedAt is when the provider was last asked for a header only to date the checkpoint.
	renewedAt time.Time
	// endRenewal is nil unless that request is under way.
	endRenewal func()
}

// NewNetwork returns a network whose provider is served by a pool.
func NewNetwork(config Config, provider *nodes.Pool) *Network {
	w := &Network{Config: config, seen: map[chain.LedgerID]*seen{}}
	// Only a size below one is an error.
	w.sets, _ = lru.New[chain.Hash, *chain.Set](cachedSets)
	w.headers, _ = lru.New[chain.Hash, *Header](cachedHeaders)
	w.links, _ = lru.New[place, chain.Hash](cachedLinks)
	w.Provider = w.Ledger(provider)
	return w
}

// A Ledger verifies what one pool of nodes sends.
type Ledger struct {
	Pool    *nodes.Pool
	network *Network
	seen    *seen
	// takesUndone is set by WithUndone.
	takesUndone bool
}

// seen is the newest block that has been verified on a ledger. All its pools share one, so that none reads behind another.
type seen struct {
	// verifying makes the many nodes that bring one header at once cost one check of signatures.
	verifying sync.Mutex
	height    atomic.Uint64
	newest    atomic.Pointer[Header]
	// end is the last block that counts, once the provider has named one.
	end atomic.Pointer[uint64]
	// proven is the last result of ProveNewest.
	proven atomic.Pointer[Newest]
}

// Ledger returns the ledger that a pool serves.
func (w *Network) Ledger(pool *nodes.Pool) *Ledger {
	id := pool.Domain.Ledger
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen[id] == nil {
		w.seen[id] = new(seen)
		w.seen[id].height.Store(w.Memory.Height(id))
	}
	return &Ledger{Pool: pool, network: w, seen: w.seen[id]}
}

// IsProvider reports whether the ledger is the provider.
func (l *Ledger) IsProvider() bool { return l.Pool.Domain.Ledger == chain.ProviderID }

// String returns the name with the id, since a name can pass to another ledger.
func (l *Ledger) String() string {
	return fmt.Sprintf("%s (id %d)", l.Pool.Ledger, l.Pool.Domain.Ledger)
}

// Seen returns the highest height that has been verified, and still counts. No query is answered from below it.
func (l *Ledger) Seen() uint64 {
	if end := l.seen.end.Load(); end != nil {
		return min(l.seen.height.Load(), *end)
	}
	return l.seen.height.Load()
}

// EndAt takes the ledger's last block that counts. No node need have a later one.
func (l *Ledger) EndAt(height uint64) { l.seen.end.Store(&height) }

// stateFloor is the lowest block from which a query may be answered. A ledger that has ended has only one state.
func (l *Ledger) stateFloor() uint64 {
	if end := l.seen.end.Load(); end != nil {
		return *end
	}
	return l.Seen()
}

// MissesEnd reports whether the ledger is known to have ended at another block.
func (l *Ledger) MissesEnd(height uint64) bool { return l.HasEnded() && height != l.stateFloor() }

// HasEnded reports whether EndAt has been called.
func (l *Ledger) HasEnded() bool { return l.seen.end.Load() != nil }

// CheckCounts refuses a node's answer from a block that is known to be past the ledger's end.
func (l *Ledger) CheckCounts(height uint64) error {
	if end := l.seen.end.Load(); end != nil && height > *end && !l.takesUndone {
		return fmt.Errorf("it answered from block %d, which was undone, since the ledger has ended at block %d", height, *end)
	}
	return nil
}

// WithUndone returns the ledger for a caller that tells undone blocks from kept ones itself.
func (l *Ledger) WithUndone() *Ledger {
	whole := *l
	whole.takesUndone = true
	return &whole
}

// LastSeen returns the highest header that this run has verified, or nil.
func (l *Ledger) LastSeen() *Header { return l.seen.newest.Load() }
