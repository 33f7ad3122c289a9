package blockstore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/fields"
	"harbor/internal/storage/aside"
)

// A Draft is a block on its way to the form in which it is stored. It takes transactions as they are
// run, so that little is left to pack when the last has come. It is for one goroutine until Finish,
// and does not change after that.
type Draft struct {
	domain chain.Domain
	time   chain.Time
	// lane packs. It has packer and resultBytes to itself while it does.
	lane aside.Lane
	// packer is nil once a transaction has defeated it, and after Finish.
	packer *packer
	// txs counts those that have been added, and resultBytes the size of their results.
	txs, resultBytes int

	// pieces are the frames that hold the first bytes of the packer's output, and ahead is their sum.
	pieces []frame
	ahead  int

	// These are set by Finish. The body's part is front and then rest.
	header                             chain.Header
	fingerprints, results, front, rest []byte
}

// NewDraft starts the block of a time.
func NewDraft(domain chain.Domain, time chain.Time) *Draft {
	return &Draft{domain: domain, time: time, packer: newPacker(domain, time)}
}

// Add takes all of the block's transactions so far, with their results, and starts to pack those that are new.
func (d *Draft) Add(txs, results [][]byte) {
	first := d.txs
	if len(txs) == first {
		return
	}
	d.txs = len(txs)
	d.lane.Start(len(txs)-first, func() {
		for i := first; d.packer != nil && i < len(txs); i++ {
			if (i-first)%prefetchedTxs == 0 {
				d.packer.prefetch(txs[i:min(i+prefetchedTxs, len(txs))], results[i:])
			}
			d.resultBytes += len(results[i])
			if !d.packer.addTx(txs[i], results[i], i == 0) {
				d.dropPacker()
			}
		}
	})
}

// Finish takes the whole block, with the transactions that its body holds. One without any, or that
// cannot be taken apart, as with another format of transactions, is stored plain.
func (d *Draft) Finish(block *chain.Block, txs, results [][]byte) {
	d.header = block.Header
	count := int(d.header.TxCount)
	isPackable := count > 0 && count == len(txs) && d.header.Domain == d.domain && d.header.Time == d.time
	if isPackable {
		d.Add(txs, results)
	}
	d.fingerprints = appendFingerprints(nil, results[:count])
	d.lane.Wait()
	if !isPackable {
		d.dropPacker()
	}
	own, p := results[count], d.packer
	d.resultBytes += len(own)
	if p != nil && d.resultBytes < maxFrameBytes && bytes.HasPrefix(own, zeros[:idBytes]) && p.addOwnResult(own) {
		d.front = fields.AppendNumber(fields.AppendNumber(nil, len(block.Body)), d.resultBytes)
		d.front = fields.AppendBytes(d.front, block.Body[:chain.TxsOffset(block.Body, txs)])
		d.results, d.rest = codec.Encode(&p.accounts), slices.Clone(p.out[d.ahead:])
	} else {
		d.results, d.front, d.pieces = codec.Encode(&results), block.Body, nil
	}
	d.dropPacker()
}

// IsOf reports whether a draft is finished, as the block with a header.
func (d *Draft) IsOf(header *chain.Header) bool { return d.header == *header }

func (d *Draft) dropPacker() {
	if d.packer != nil {
		packers.Put(d.packer)
		d.packer = nil
	}
}

// draftOf packs a block all at once.
func draftOf(r *Record) *Draft {
	var txs [][]byte
	if body, err := chain.DecodeBody(r.Body); err == nil {
		txs = body.Txs
	}
	d := NewDraft(r.Header.Domain, r.Header.Time)
	d.Finish(&chain.Block{Header: r.Header, Body: r.Body}, txs, r.Results)
	return d
}

// addContents appends a frame whose first part is the caller's, and whose others are a finished draft's.
func (b *batch) addContents(kind byte, first func(out []byte) []byte, d *Draft, parent lender) frame {
	return b.add(kind, first,
		func(out []byte) []byte { return append(out, d.fingerprints...) },
		func(out []byte) []byte { return append(out, d.results...) },
		func(out []byte) []byte { return parent.appendBody(out, d.front, d.rest) },
	)
}

// fingerprintBytes is how much of each transaction's id is kept apart from the results.
const fingerprintBytes = 4

// fingerprintOf takes the end of an id, which is part of a digest.
func fingerprintOf(id chain.TxID) uint32 {
	return binary.BigEndian.Uint32(id[len(id)-fingerprintBytes:])
}

// appendFingerprints writes the fingerprints in order of value, for a binary search.
func appendFingerprints(out []byte, results [][]byte) []byte {
	fingerprints := make([]uint32, len(results))
	for i, result := range results {
		fingerprints[i] = fingerprintOf(chain.TxID(result))
	}
	radixSort(fingerprints)
	out = slices.Grow(out, len(results)*fingerprintBytes)
	for _, fingerprint := range fingerprints {
		out = binary.BigEndian.AppendUint32(out, fingerprint)
	}
	return out
}

// radixSort is here since a vote waits for it, and comparing random numbers mispredicts every other branch.
func radixSort(numbers []uint32) {
	from, to := numbers, make([]uint32, len(numbers))
	for shift := 0; shift < 32; shift += 8 {
		var places [257]uint32
		for _, number := range from {
			places[number>>shift&0xff+1]++
		}
		for digit := range 256 {
			places[digit+1] += places[digit]
		}
		for _, number := range from {
			place := &places[number>>shift&0xff]
			to[*place], *place = number, *place+1
		}
		from, to = to, from
	}
}
