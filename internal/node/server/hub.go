package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/sleep"
	"harbor/internal/storage/blockstore"
)

// maxWatchedByCall is the most ids that one call may await.
const maxWatchedByCall = 65_536

// statusDropped ends the wait of a call whose transaction has left the pool unsaved.
const statusDropped = "dropped"

// An outcome is the end of the wait for one transaction. A saved one has a height.
type outcome struct {
	id     chain.TxID
	height uint64
	index  uint32
	// status is api.StatusExpired, api.StatusUnknown or statusDropped if there is no height.
	status string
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

	mu       sync.Mutex
	watching map[chain.TxID][]*watcher
	watchers map[*watcher]struct{}
	// peak is the most ids that watching has held.
	peak    int
	running bool
}

// A watcher is one call's ids. The hub's lock guards its fields.
type watcher struct {
	// ids is true for a transaction that the call handed in, and false for one that it only named.
	ids  map[chain.TxID]bool
	news []outcome
	wake sleep.Bell
	// call has paid for room, which is the most ids and news that there have been, and coming of them are
	// promised to a request under way.
	call         *call
	room, coming int
}

func newHub(node Node) *hub {
	return &hub{
		node: node, lookups: newWorkers(maxWorkers), emptied: sleep.NewBell(),
		watching: map[chain.TxID][]*watcher{}, watchers: map[*watcher]struct{}{},
	}
}

func newWatcher(ctx context.Context) *watcher {
	return &watcher{ids: map[chain.TxID]bool{}, wake: sleep.NewBell(), call: callOf(ctx)}
}

// makeRoom reports whether w may watch so many more ids, and pays for them.
func (h *hub) makeRoom(w *watcher, count int) bool {
	h.mu.Lock()
	needed := len(w.ids) + len(w.news) + count
	lacking := max(needed-w.room, 0)
	w.coming = count
	h.mu.Unlock()
	if needed > maxWatchedByCall || lacking > 0 && w.call.hold(lacking*watchedBytes) != nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w.room += lacking
	return true
}

// shrunk returns a copy of a map, which is the only way to free the room that it once needed.
func shrunk[Value any](wide map[chain.TxID]Value) map[chain.TxID]Value {
	narrow := make(map[chain.TxID]Value, len(wide))
	maps.Copy(narrow, wide)
	return narrow
}

// shrink gives back the room of w and of the hub, once most of it is empty.
func (h *hub) shrink(w *watcher) {
	if needed := len(w.ids) + len(w.news) + w.coming; needed < w.room/4 {
		w.call.release((w.room - needed) * watchedBytes)
		w.ids, w.news, w.room = shrunk(w.ids), append([]outcome(nil), w.news...), needed
	}
	if len(h.watching) < h.peak/4 {
		h.watching, h.peak = shrunk(h.watching), len(h.watching)
	}
}

// watch adds ids. They are in the hub before the store is searched, so no block falls in between.
func (h *hub) watch(ctx context.Context, w *watcher, accepted, named []chain.TxID) error {
	ids := slices.Concat(accepted, named)
	h.mu.Lock()
	for i, id := range ids {
		handedIn, watched := w.ids[id]
		if w.ids[id] = handedIn || i < len(accepted); !watched {
			h.watching[id] = append(h.watching[id], w)
		}
	}
	h.watchers[w] = struct{}{}
	w.coming, h.peak = 0, max(h.peak, len(h.watching))
	if !h.running && len(h.watching) > 0 {
		h.running = true
		head, _ := h.node.Head()
		go h.run(head.Height)
	}
	h.mu.Unlock()
	for _, id := range ids {
		if h.node.Pending(id) {
			continue
		}
		if err := h.lookups.doTimed(ctx, func() error { h.search(id); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// locate looks for a transaction in the store. It is false while a later block could still hold it.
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
	switch {
	case err == nil:
		return outcome{id: id, height: height, index: index}, true
	case newest == 0 || now <= id.Expiry():
		return outcome{}, false
	case errors.Is(err, blockstore.ErrAbsent) && newest <= blocks.Last():
		return outcome{id: id, status: api.StatusExpired}, true
	}
	return outcome{id: id, status: api.StatusUnknown}, true
}

// search tells what the store knows of an id, and reports whether that is final.
func (h *hub) search(id chain.TxID) bool {
	found, final := locate(h.node, id)
	if final {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.tell(found)
	}
	return final
}

// tell ends the waits for an id. One that was only named may still be saved through another node,
// so a drop does not end the wait for it.
func (h *hub) tell(o outcome) {
	h.forget(o.id, func(w *watcher) bool {
		if o.status == statusDropped && !w.ids[o.id] {
			return false
		}
		delete(w.ids, o.id)
		w.news = append(w.news, o)
		w.wake.Ring()
		return true
	})
}

// forget removes the watchers of an id for which ends is true.
func (h *hub) forget(id chain.TxID, ends func(*watcher) bool) {
	if left := slices.DeleteFunc(h.watching[id], ends); len(left) > 0 {
		h.watching[id] = left
	} else {
		delete(h.watching, id)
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
	if news, w.news = w.news[:count:count], w.news[count:]; len(w.news) > 0 {
		w.wake.Ring()
	}
	h.shrink(w)
	return news, len(w.ids)+len(w.news) == 0
}

// drop ends a watcher.
func (h *hub) drop(w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id := range w.ids {
		h.forget(id, func(other *watcher) bool { return other == w })
	}
	delete(h.watchers, w)
	w.ids, w.news = nil, nil
	h.shrink(w)
	if len(h.watching) == 0 {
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
			h.search(id)
		} else if !h.node.Pending(id) && !h.search(id) {
			h.mu.Lock()
			h.tell(outcome{id: id, status: statusDropped})
			h.mu.Unlock()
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
		for _, result := range some {
			if id := chain.TxID(result); h.watching[id] != nil {
				h.tell(outcome{id: id, height: height, index: index})
			}
			index++
		}
		h.mu.Unlock()
	}
}

// unsettled returns the ids that are outlived, or that the pool should hold.
func (h *hub) unsettled(now chain.Time) (ids []chain.TxID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for w := range h.watchers {
		for id, handedIn := range w.ids {
			if handedIn || id.Expiry() < now {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (h *hub) stopIfIdle() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.running = len(h.watching) > 0
	return !h.running
}
