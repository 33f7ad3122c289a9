package compact

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"harbor/chain"
	"harbor/internal/fields"
)

// Encode returns the compact form of any list. Its receiver needs the past that finder knows, unless
// that is nil.
func Encode(txs [][]byte, finder Finder) []byte {
	if len(txs) == 0 {
		return nil
	}
	e := encoder{
		finder: finder, plain: bytes.Join(txs, nil), patterns: map[pattern[string]]int{},
		seen: make([]sighting, slotsPerTx<<bits.Len(uint(len(txs)))),
	}
	if e.layout.read(txs[0]) {
		e.opening = bytes.Clone(txs[0][:e.layout.Key.Start])
		e.opening[len(e.opening)-1] = byte(chain.SchemeEd25519)
	}
	e.out = fields.AppendNumber(fields.AppendNumber(make([]byte, 0, len(e.plain)+32), len(e.plain)), len(txs))
	e.out = fields.AppendBytes(e.out, e.opening)
	front := len(e.out)
	for _, tx := range txs {
		e.add(tx)
		e.start += len(tx)
	}
	// Transactions that are made to share nothing must not push a block past its limit.
	if len(e.out)-front > len(e.plain)+2*len(txs) || len(e.plain) > mostExpansion*len(e.out) {
		e.out = e.out[:front]
		for _, tx := range txs {
			e.addVerbatim(tx)
		}
	}
	return e.out
}

// slotsPerTx leaves most slots empty, since a value that loses its slot is sent again.
const slotsPerTx = 8

// slotOf picks one of so many slots, a power of two. Values that are made to collide only go unfound.
func slotOf(value []byte, slots int) uint64 {
	return binary.LittleEndian.Uint64(value) * 0x9e3779b97f4a7c15 >> (bits.LeadingZeros64(uint64(slots)) + 1)
}

// A sighting is where a value starts in the list, and one more than its reference's number if it has one.
type sighting struct{ start, reference uint32 }

type encoder struct {
	finder Finder
	out    []byte
	// plain is the list end to end, in which the transaction at hand lies from start on.
	plain  []byte
	start  int
	layout layout

	opening    []byte
	expiry     chain.Time
	seen       []sighting
	references int
	patterns   map[pattern[string]]int
}

func (e *encoder) announceSealed() { e.out = append(e.out, verbatim, 0) }

func (e *encoder) addVerbatim(tx []byte) {
	if len(tx) == 0 {
		// It would pass for that announcement.
		e.announceSealed()
	}
	e.out = fields.AppendBytes(append(e.out, verbatim), tx)
}

// opens reports whether the transaction at hand starts with the list's opening, in which a sealed one has its own scheme.
func (e *encoder) opens(tx []byte) bool {
	scheme := e.layout.Key.Start - 1
	return scheme == len(e.opening)-1 && bytes.Equal(tx[:scheme], e.opening[:scheme]) && (e.layout.isSealed || tx[scheme] == e.opening[scheme])
}

func (e *encoder) add(tx []byte) {
	l := &e.layout
	if !l.read(tx) || !e.opens(tx) {
		e.addVerbatim(tx)
		return
	}
	senderBytes := keyBytes
	if l.isSealed {
		senderBytes = addressBytes
		e.announceSealed()
	}
	if reference := e.refer(l.Key.Start, senderBytes); reference > 0 {
		e.out = fields.AppendNumber(e.out, reference)
	} else {
		e.out = append(append(e.out, newKey), tx[l.Key.Start:l.Key.Start+senderBytes]...)
	}
	e.out, e.expiry = fields.AppendPackedGuard(e.out, l.Guard, e.expiry), l.Guard.Expiry
	from := l.Terms.Start
	for i, s := range l.stretches[:l.count] {
		e.addStretch(tx, from, s, i == l.count-1)
		from = s.end
	}
	e.out = append(e.out, tx[from:]...)
}

func (e *encoder) addStretch(tx []byte, from int, s stretch, last bool) {
	for at := range s.places {
		if reference := e.refer(at, s.named); reference > 0 {
			before, after := tx[s.start:at], tx[at+s.named:s.end]
			e.addPattern(tx[from:s.start], shape{before: len(before), named: s.named, after: len(after), last: last})
			e.out = append(fields.AppendNumber(append(e.out, before...), reference), after...)
			return
		}
	}
	e.addPattern(tx[from:s.start], shape{before: s.end - s.start, last: last})
	e.out = append(e.out, tx[s.start:s.end]...)
}

func (e *encoder) addPattern(text []byte, s shape) {
	number := e.patterns[pattern[string]{string(text), s}]
	if e.out = fields.AppendNumber(e.out, number); number == newPattern {
		if e.out = appendPattern(e.out, text, s); len(e.patterns) < mostPatterns {
			e.patterns[pattern[string]{string(text), s}] = len(e.patterns) + 1
		}
	}
}

// refer returns the reference to write for a value in the transaction at hand, or 0 if it is new.
func (e *encoder) refer(at, size int) int {
	at += e.start
	value := e.plain[at : at+size]
	slot := &e.seen[slotOf(value, len(e.seen))]
	earlier, distance := *slot, 0
	if from := int(earlier.start); from > 0 && from+size <= at && bytes.Equal(e.plain[from:from+size], value) {
		if earlier.reference > 0 {
			return firstReference + int(earlier.reference) - 1
		}
		distance = at - from
	} else if e.finder != nil {
		if number := e.finder.Find(value); number > 0 {
			distance = at + number
		}
	}
	if *slot = (sighting{start: uint32(at)}); distance == 0 {
		return 0
	}
	e.references++
	slot.reference = uint32(e.references)
	return firstReference + e.references - 1 + distance
}
