package server

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/mempool"
	"harbor/internal/sleep"
	"harbor/internal/storage/blockstore"
)

// A call may await maxWatchedByCall ids, and beyond those maxPooledByCall that it has put in the pool. The pool bounds
// these, and each takes a fifth as much memory here as there, so the call does not pay for them.
const maxWatchedByCall, maxPooledByCall = 65_536, 1 << 20

// statusDropped ends the wait of a call whose transaction has left the pool unsaved.
const statusDropped = "dropped"

// An outcome is the end of the wait for one transaction. A saved one has a height.
type outcome struct {
	id     chain.TxID
	height uint64
	index  uint32
	// status is api.StatusExpired, api.StatusUnknown or statusDropped if there is no height.
	status string
	// lacksBlocks means that one which the node does not hold may have saved it, so statusDropped is reported as unknown.
	lacksBlocks bool
	// wasPooled is the claim that it ends.
	wasPooled bool
}

// A hub tells watchers what became of their transactions. While there are any, one goroutine
// matches each new block against all of them.
type hub struct {
	node Node
	// lookups bounds the reads for old transactions, which anyone can name or send again.
	lookups workers
	// emptied lets that goroutine end without waiting for a block.
	emptied sleep.Bell
	// wellUntil holds the node's Changed channel from when it was last found well.
	wellUntil atomic.Value

	mu      sync.Mutex
	ids     watchlist
	running bool
}

// A watcher is one call's wait. The hub's lock guards its fields.
type watcher struct {
	// awaited counts its ids in the watchlist, and pooled those of them and of its news that it has put in the pool.
	awaited, pooled int
	news            []outcome
	wake            sleep.Bell
	isDropped       bool
	// call has paid for room, which is the most other ids and news that there have been, and coming of them are
	// promised to a request under way.
	call         *call
	room, coming int
}

func newHub(node Node) *hub {
	return &hub{node: node, lookups: newWorkers(maxWorkers), emptied: sleep.NewBell()}
}

func newWatcher(ctx context.Context) *watcher {
	return &watcher{wake: sleep.NewBell(), call: callOf(ctx)}
}

func (w *watcher) needed() int { return w.awaited + len(w.news) - w.pooled + w.coming }

// shrink gives back the watcher's room, once most of it is empty.
func (w *watcher) shrink() {
	if needed := w.needed(); needed < w.room/4 {
		w.call.release((w.room - needed) * watchedBytes)
		w.room = needed
	}
}

// makeRoom reports whether w may watch so many more ids, and pays for them.
func (h *hub) makeRoom(w *watcher, count int) bool {
	h.mu.Lock()
	w.coming = count
	needed, pooled := w.needed(), w.pooled
	lacking := max(needed-w.room, 0)
	h.mu.Unlock()
	if needed > maxWatchedByCall || pooled > maxPooledByCall || lacking > 0 && w.call.hold(lacking*watchedBytes) != nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w.room += lacking
	return true
}

// watch adds the ids that were accepted, and those that were named. They are in the hub before the store is searched,
// so no block falls in between. before is a height at which the head was, before the node was handed the transactions.
func (h *hub) watch(ctx context.Context, w *watcher, admissions []engine.Admission, named []chain.TxID, before uint64) error {
	sought := named
	isAtSameBlock := h.add(w, admissions, named) == before
	for _, a := range admissions {
		// No block up to that one holds what the node has pooled since.
		if a.Err == nil && (!a.Pooled || !isAtSameBlock) {
			sought = append(sought, a.ID)
		}
	}
	for _, id := range sought {
		if h.node.Pending(id) {
			continue
		}
		if err := h.lookups.doTimed(ctx, func() error { h.search(id, false); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// add returns a height after which every block will be matched against the ids.
func (h *hub) add(w *watcher, admissions []engine.Admission, named []chain.TxID) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ids.tidy()
	for some := range slices.Chunk(admissions, mempool.AtOnce) {
		h.ids.prefetch(len(some), func(i int) *chain.TxID { return &some[i].ID })
		for _, a := range some {
			if a.Pooled {
				h.ids.add(a.ID, w, claimPooled)
			} else if a.Err == nil {
				h.ids.add(a.ID, w, claimHandedIn)
			}
		}
	}
	for _, id := range named {
		h.ids.add(id, w, claimNamed)
	}
	w.coming = 0
	head, _ := h.node.Head()
	if !h.running && h.ids.live > 0 {
		h.running = true
		go h.run(head.Height)
	}
	return head.Height
}

// locate looks for a transaction in the store. It is false while a later block could still hold it, and then
// returns the outcome that holds if the pool lacks it too.
func locate(node Node, id chain.TxID) (_ outcome, final bool) {
	// The newest block is read first: the search then covers every block up to it. While a node
	// replays its log after a restart, that block is the store's last and not yet the head.
	head, _ := node.Head()
	blocks, newest, now := node.Blocks(), head.Height, head.Time
	if last := blocks.Last(); last > newest {
		if stored, err := blocks.Header(last); err == nil {
			newest, now = last, stored.Header.Time
		}
	}
	height, index, err := blocks.Find(id)
	isAbsent := errors.Is(err, blockstore.ErrAbsent) && newest <= blocks.Last()
	switch {
	case err == nil:
		return outcome{id: id, height: height, index: index}, true
	case newest == 0 || now <= id.Expiry():
		return outcome{id: id, status: statusDropped, lacksBlocks: !isAbsent}, false
	case isAbsent:
		return outcome{id: id, status: api.StatusExpired}, true
	}
	return outcome{id: id, status: api.StatusUnknown}, true
}

// search tells what the store knows of an id, if that is final or the pool should have held it and does not.
func (h *hub) search(id chain.TxID, hasLeftPool bool) {
	found, final := locate(h.node, id)
	if final || hasLeftPool {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.ids.tell(found)
	}
}

// A condition is what every Progress says of the node. The zero value is well.
type condition struct{ behind, stranded bool }

// condition looks at the node's status. While that is well, all messages share one look.
func (h *hub) condition() condition {
	changed := h.node.Changed()
	if h.wellUntil.Load() == changed {
		return condition{}
	}
	status := h.node.Status()
	c := condition{!status.CaughtUp, status.Stranded}
	if c == (condition{}) {
		h.wellUntil.Store(changed)
	}
	return c
}

// take returns up to limit of a watcher's outcomes, and whether it then awaits no others.
func (h *hub) take(w *watcher, limit int) (news []outcome, done bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	count := min(limit, len(w.news))
	news, w.news = w.news[:count:count], w.news[count:]
	for i := range news {
		if news[i].wasPooled {
			w.pooled--
		}
	}
	if len(w.news) > 0 {
		w.wake.Ring()
	} else {
		w.news = nil
	}
	w.shrink()
	return news, w.awaited+len(w.news) == 0
}

// drop ends a watcher.
func (h *hub) drop(w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ids.drop(w)
	w.news, w.pooled, w.coming = nil, 0, 0
	w.shrink()
	if h.ids.live == 0 {
		h.emptied.Ring()
	}
}

func (h *hub) run(matched uint64) {
	for {
		head, next := h.node.Head()
		if head.Height > matched {
			// A block that is not held is passed over. The search at its transactions' expiry decides them.
			for height := max(matched+1, h.node.Blocks().First()); height <= head.Height; height++ {
				if results, err := h.node.Blocks().Results(height); err == nil {
					h.match(height, results)
				}
			}
			matched = head.Height
			h.settle(head.Time, next)
		}
		if h.stopIfIdle() {
			return
		}
		select {
		case <-next:
		case <-h.emptied:
		}
	}
}

// settle ends the waits for what has expired or left the pool. It gives way to a new block, so that
// no number of made-up ids holds up its receipts. What is left is settled after that block.
func (h *hub) settle(now chain.Time, newBlock <-chan struct{}) {
	for _, id := range h.unsettled(now) {
		// The pool is read first, since a transaction reaches the store before it leaves the pool.
		if id.Expiry() < now {
			h.search(id, false)
		} else if !h.node.Pending(id) {
			h.search(id, true)
		}
		select {
		case <-newBlock:
			return
		default:
		}
	}
}

// match lets go of the lock now and then, so that a large block's first receipts leave while the rest are found.
func (h *hub) match(height uint64, results [][]byte) {
	const resultsAtOnce = 8192
	var index uint32
	// A result starts with its transaction's id. The last is the block's own.
	for some := range slices.Chunk(results[:len(results)-1], resultsAtOnce) {
		h.mu.Lock()
		for few := range slices.Chunk(some, mempool.AtOnce) {
			h.ids.prefetch(len(few), func(i int) *chain.TxID { return (*chain.TxID)(few[i]) })
			for _, result := range few {
				h.ids.tell(outcome{id: chain.TxID(result), height: height, index: index})
				index++
			}
		}
		h.mu.Unlock()
	}
}

// unsettled returns the ids that are outlived, or that the pool should hold.
func (h *hub) unsettled(now chain.Time) []chain.TxID {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ids.unsettled(now)
}

func (h *hub) stopIfIdle() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.running = h.ids.live > 0
	return !h.running
}
