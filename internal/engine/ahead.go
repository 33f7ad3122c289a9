package engine

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pool"
	"harbor/internal/engine/spread"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// Shortly before its block is due, a leader spreads the block so far as a parcel. Validators check and
// run it while they would otherwise be idle, and the proposal carries only the remainder of the body.
const (
	// The proposal follows by the same ways, so the lead need cover only sending and running.
	leastLead = 200 * time.Millisecond
	leadPerTx = 20 * time.Microsecond
	mostLead  = 400 * time.Millisecond
	// A parcel smaller than this saves less than its own messages cost.
	smallestParcel = 48 << 10
	// Those who come after the parcel keep an eighth of a full block.
	largestParcel = chain.MaxBlockTxs / 8 * 7
)

// ahead is the current round's parcel.
type ahead struct {
	// considered means that the leader has had its one chance to send it.
	considered bool
	parcel     *wire.Parcel
	inbound
	// opening is the parcel's body without txs. checked means that their signatures hold.
	opening chain.Body
	txs     []*chain.Tx
	checked bool
}

func cargoOf(splice *wire.Splice) spread.Cargo {
	if splice == nil {
		return spread.Entire
	}
	return spread.Remainder
}

// parcelLead expects a block of the size of the last.
func parcelLead(head *ledger.Head) time.Duration {
	if head.Height == 0 {
		return leastLead
	}
	return min(max(leastLead, leadPerTx*time.Duration(head.Header.TxCount)), mostLead)
}

func (e *Engine) sendAhead(wake *alarm) {
	h := e.height
	a := &h.round.ahead
	if a.considered || h.rules.Leader() != h.rules.Self || !e.takesPart() || h.round.transfer != nil ||
		h.rules.Lock() != nil || !wake.reached(h.rules.RoundStart()-parcelLead(e.Head()), e.now()) {
		return
	}
	a.considered = true
	if !spread.Pays(h.relayers) || !e.maySign() || e.halted() {
		return
	}
	// One that waits for another may be moved in the block, so it goes with the remainder.
	txs := slices.DeleteFunc(e.waiting(largestParcel), func(tx *chain.Tx) bool { return tx.After != nil })
	size := 0
	for _, tx := range txs {
		size += len(tx.Raw)
	}
	if size < smallestParcel {
		return
	}
	block := e.beginEarly(len(txs))
	if block == nil {
		return
	}
	body := block.Opening()
	a.opening, body.Txs = body, rawOf(txs)
	shards, err := spread.Cut(body.Encode(), h.relayers, spread.Parcel)
	if err != nil {
		e.fail(err)
		return
	}
	a.parcel = &wire.Parcel{Position: h.round.Position, Time: block.Time(), Layout: shards.Layout()}
	a.txs, a.checked, a.inbound = txs, true, inbound{shards: shards, done: true}
	e.broadcast(&wire.Message{Parcel: a.parcel})
	e.deal(shards, true)
}

// waiting returns up to count of the transactions that this leader holds, apart from its parcel's.
// Senders take turns even if all would fit, since a block can also run out of work.
func (e *Engine) waiting(count int) []*chain.Tx {
	round := &e.height.round
	taken := make(map[chain.TxID]bool, e.txs.Len()+len(round.offered.txs))
	for _, tx := range round.ahead.txs {
		taken[tx.ID] = true
	}
	return pool.InTurns(slices.DeleteFunc(slices.Concat(e.txs.All(), round.offered.txs), func(tx *chain.Tx) bool {
		repeated := taken[tx.ID]
		taken[tx.ID] = true
		return repeated
	}), count)
}

func rawOf(txs []*chain.Tx) [][]byte {
	raw := make([][]byte, len(txs))
	for i, tx := range txs {
		raw[i] = tx.Raw
	}
	return raw
}

func (e *Engine) onParcel(l *link, parcel *wire.Parcel) error {
	if ok, err := e.atPosition(l, parcel.Position); !ok {
		return err
	}
	h := e.height
	if !l.speaksFor(h.set, h.rules.Leader()) {
		return errors.New("a parcel came from another than the round's leader")
	}
	shards, err := spread.Expect(parcel.Layout, h.relayers, spread.Parcel)
	if err == nil && h.round.ahead.parcel == nil {
		h.round.ahead.parcel, h.round.ahead.inbound = parcel, inbound{shards: shards, pullAt: e.now() + pullAfter}
		// Shards may have overtaken it.
		e.links.earlyDue = true
	}
	return err
}

// openParcel decodes the joined parcel and begins its block, while another goroutine checks the
// signatures that the pool has not.
func (e *Engine) openParcel() error {
	h := e.height
	a, position := &h.round.ahead, h.round.Position
	body, err := chain.DecodeBody(a.joined)
	if err != nil {
		return err
	}
	txs := make([]*chain.Tx, len(body.Txs))
	var unchecked []*chain.Tx
	for i, raw := range body.Txs {
		if txs[i], err = chain.ParseTx(e.config.Genesis.Network, raw); err != nil {
			return err
		}
		if !e.txs.HasExactly(txs[i]) {
			unchecked = append(unchecked, txs[i])
		}
	}
	e.config.Work.TxsParsed.Add(uint64(len(txs)))
	a.opening, a.txs = openingOf(body), txs
	e.followEarly()
	var bad []int
	e.config.Background(func() { bad = verifyTxs(e.config.Work, unchecked) }, func() {
		switch {
		case e.stopped() || e.height.round.Position != position:
		case len(bad) > 0:
			e.reportInvalid(errors.New("a transaction of the parcel has a bad signature"))
		default:
			a.checked = true
			e.runIfWhole()
			e.advance()
		}
	})
	return nil
}
