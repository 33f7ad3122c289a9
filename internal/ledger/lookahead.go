package ledger

import (
	"iter"
	"slices"

	"harbor/chain"
)

// lookAheadTxs is enough to keep memory busy, and few enough that what they touch stays in the cache.
const lookAheadTxs = 32

// pagedLookAheadTxs is for a state on disk. Each wait for that costs as much as six reads, and several threads share the pages.
const pagedLookAheadTxs = 1024

// A window is the memory that lookAhead uses again and again.
type window struct {
	decoder decoder
	txs     []decodedTx
	// keys are those that txs will touch, and starts says where each one's begin.
	keys   [][]byte
	starts []int
	// fetched only keeps the compiler from dropping the reads that it adds up.
	fetched uint64
	// ofModule is nil until a module has run.
	ofModule *moduleWindow
}

// lookAhead yields txs in order. It decodes some at a time, and fetches together the entries that
// they will touch. The steps of each are valid until the next is yielded.
func (x *execution) lookAhead(txs []*chain.Tx) iter.Seq[decodedTx] {
	if x.rules.Application.NewTape != nil {
		return x.guessAhead(txs)
	}
	return func(yield func(decodedTx) bool) {
		w, width := &x.ahead, lookAheadTxs
		if x.tree.IsOnDisk() {
			width = pagedLookAheadTxs
		}
		defer func() { clear(w.txs[:cap(w.txs)]) }()
		for next := range slices.Chunk(txs, width) {
			x.prepareAll(next)
			if x.tree.IsOnDisk() {
				x.store().Prefetch(w.keys)
			}
			for i, tx := range w.txs {
				if i%lookAheadTxs == 0 {
					x.warm(i, min(i+lookAheadTxs, len(next)))
				}
				if !yield(tx) {
					return
				}
			}
		}
	}
}

// prepareAll fills the window.
func (x *execution) prepareAll(txs []*chain.Tx) {
	w := &x.ahead
	w.decoder.reset()
	w.txs, w.starts = w.txs[:0], append(w.starts[:0], 0)
	for few := range slices.Chunk(txs, lookAheadTxs) {
		w.fetched += touch(few)
		for _, tx := range few {
			runFor(tx, func() { w.txs = append(w.txs, x.prepare(tx)) })
			w.starts = append(w.starts, x.hints.Len())
		}
	}
	w.keys = x.hints.Take()
}

// warm brings into the processor's cache what some of the window's transactions will look up.
func (x *execution) warm(first, end int) {
	w := &x.ahead
	for _, tx := range w.txs[first:end] {
		w.fetched += x.saved.table.Prefetch(hashOf(&tx.ID)) + x.recent.prefetch(&tx.ID)
	}
	x.store().Warm(w.keys[w.starts[first]:w.starts[end]])
}

// touch reads a word of each piece of some transactions that running them will need. Another core has parsed them, and
// in a loop of their own the waits for that overlap.
func touch(txs []*chain.Tx) (sum uint64) {
	for _, tx := range txs {
		sum += uint64(tx.Ledger) + tx.MaxFee + uint64(len(tx.Operations)) + uint64(tx.ID[0]) + uint64(tx.Sender[len(tx.Sender)-1])
	}
	for _, tx := range txs {
		if len(tx.Operations) > 0 && len(tx.Operations[0].Body) > 0 {
			body := tx.Operations[0].Body
			sum += uint64(body[0] + body[len(body)-1])
		}
	}
	return sum
}

// prepare decodes a transaction, and collects what it will touch.
func (x *execution) prepare(tx *chain.Tx) decodedTx {
	decoded := x.decodeTx(&x.ahead.decoder, &x.watched, tx)
	x.collectHints(decoded)
	return decoded
}

func (x *execution) decodeTx(d *decoder, calls *watched, tx *chain.Tx) decodedTx {
	if err := x.head.checkEnvelope(tx, x.app.Time, x.app.Time); err != nil {
		return decodedTx{Tx: tx, err: err}
	}
	if !x.isCertified && x.rules.Watch.barsVote(tx) {
		return decodedTx{Tx: tx, err: errQuarantined}
	}
	return d.decode(x.rules.Application, x.head, tx, calls)
}

func (x *execution) collectHints(tx decodedTx) {
	if tx.err != nil {
		return
	}
	var kind *string
	if len(tx.Operations) == 1 {
		kind = &tx.Operations[0].Kind
	}
	x.watched.begin(partHints, kind)
	x.hints.Collect(tx.Sender, tx.steps)
}
