package engine

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/internal/pool"
	"harbor/internal/spread"
	"harbor/internal/wire"
)

// Shortly before its block is due, a leader spreads the transactions that it has so far as a parcel.
// Validators check their signatures while they would otherwise be idle, and the proposal carries
// only the remainder of the body.
const (
	// The proposal follows by the same ways, so the lead need cover only sending and checking.
	leastLead = 150 * time.Millisecond
	leadPerTx = 15 * time.Microsecond
	mostLead  = 300 * time.Millisecond
	// A parcel smaller than this saves less than its own messages cost.
	smallestParcel = 48 << 10
	// Those who come after the parcel keep an eighth of a full block.
	largestParcel = chain.MaxBlockTxs / 8 * 7
)

// ahead is the current round's parcel.
type ahead struct {
	// considered means that the leader has had its one chance to send it.
	considered bool
	inbound
	// txs are the parcel's transactions, once their signatures are checked.
	txs []*chain.Tx
}

// parcelTxs is what a parcel's shards make.
type parcelTxs struct {
	Txs [][]byte `max:"32768"`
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
	raw := codec.Encode(&parcelTxs{rawOf(txs)})
	if len(raw) < smallestParcel {
		return
	}
	shards, err := spread.Cut(raw, h.relayers, spread.Parcel)
	if err != nil {
		e.fail(err)
		return
	}
	a.txs, a.inbound = txs, inbound{shards: shards, done: true}
	e.broadcast(&wire.Message{Parcel: &wire.Parcel{Position: h.round.Position, Layout: shards.Layout()}})
	e.deal(shards, true)
	e.beginEarly()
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

// asInBody returns the bytes that transactions have when they follow each other in a body.
func asInBody(txs []*chain.Tx) []byte {
	run := make([]byte, 0, 160*len(txs))
	for _, tx := range txs {
		run = codec.Append(run, &tx.Raw)
	}
	return run
}

// kept returns the parcel's transactions without those at some indexes, which are in order.
func (a *ahead) kept(omitted []uint16) []*chain.Tx {
	kept := make([]*chain.Tx, 0, len(a.txs))
	for index, tx := range a.txs {
		if len(omitted) > 0 && int(omitted[0]) == index {
			omitted = omitted[1:]
		} else {
			kept = append(kept, tx)
		}
	}
	return kept
}

// cutOut takes the parcel's transactions out of a body that starts with them, and says how to put
// them back.
func (a *ahead) cutOut(body []byte) (remainder []byte, splice *wire.Splice) {
	if a.txs == nil {
		return body, nil
	}
	decoded, err := chain.DecodeBody(body)
	if err != nil {
		return body, nil
	}
	start := chain.TxsOffset(body, decoded.Txs)
	splice = &wire.Splice{At: uint32(start)}
	for index, tx := range a.txs {
		if len(decoded.Txs) > 0 && bytes.Equal(decoded.Txs[0], tx.Raw) {
			decoded.Txs = decoded.Txs[1:]
		} else {
			splice.Omitted = append(splice.Omitted, uint16(index))
		}
	}
	end := chain.TxsOffset(body, decoded.Txs)
	return slices.Concat(body[:start], body[end:]), splice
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
	if err == nil && h.round.ahead.shards == nil {
		h.round.ahead.inbound = inbound{shards: shards, pullAt: e.now() + pullAfter}
		// Shards may have overtaken it.
		e.links.earlyDue = true
	}
	return err
}

// open decodes the joined parcel, and checks the signatures that the pool has not.
func (a *ahead) open(network chain.Hash, checked *pool.Txs) error {
	parcel, err := codec.DecodeShared[parcelTxs](a.joined)
	if err != nil {
		return err
	}
	txs := make([]*chain.Tx, len(parcel.Txs))
	var unchecked []*chain.Tx
	for i, raw := range parcel.Txs {
		if txs[i], err = chain.ParseTx(network, raw); err != nil {
			return err
		}
		if !checked.HasExactly(txs[i]) {
			unchecked = append(unchecked, txs[i])
		}
	}
	if len(chain.VerifyTxs(unchecked)) > 0 {
		return errors.New("a transaction of the parcel has a bad signature")
	}
	a.txs = txs
	return nil
}
