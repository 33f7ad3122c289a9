//go:build goexperiment.simd && amd64

package edwards

import (
	"crypto/rand"
	"encoding/binary"
	"simd/archsimd"
	"slices"
	"sync"

	library "github.com/oasisprotocol/curve25519-voi/curve"
)

// A Prepared is a key that need not be decoded again. It takes a kilobyte, and never changes.
type Prepared struct {
	// Lane 0 has the key's point, and lane 1 has 2^128 times that, so that both halves of its factor
	// go into the low sum.
	points [1]affine
}

// Prepare returns nil for a key that is not on the curve. It costs about as much as checking one signature.
func Prepare(key [32]byte) *Prepared {
	encoded := library.CompressedEdwardsY(key)
	shifted, err := library.NewEdwardsPoint().SetCompressedY(&encoded)
	if err != nil {
		return nil
	}
	for range 128 {
		shifted.Add(shifted, shifted)
	}
	encoded.SetEdwardsPoint(shifted)

	b, prepared := batches.Get().(*batch), new(Prepared)
	defer b.release()
	if !b.room.decode(prepared.points[:], []*[32]byte{&key, (*[32]byte)(&encoded)}) {
		return nil
	}
	return prepared
}

// minusBase is the negative of the base point B.
var minusBase *Prepared

// Holds reports whether the equation holds for count signatures, which it fetches by their index.
func Holds(count int, signed func(index int) Signed) bool {
	b := batches.Get().(*batch)
	defer b.release()
	b.all = resize(b.all, count)
	for i := range b.all {
		b.all[i] = signed(i)
	}
	b.hash()
	return b.holds(nil)
}

// A batch is the equation for some signatures. It is reused, since a block's takes a megabyte.
type batch struct {
	room       *room
	all        []Signed
	challenges []wide
	random     []byte

	senders []sender
	byKey   map[[32]byte]int
	// encodings are decoded into points, to which the terms already refer.
	encodings []*[32]byte
	points    []affine
	// The factors of high count 2^128 times as much as those of low.
	low, high []term
}

// A sender is a distinct key with its factor, Σ z·k.
type sender struct {
	first  *Signed
	factor wide
}

// A room holds the vectors. It is so large that the heap aligns it to a page, which a stack would not.
type room struct {
	hasher
	decoder
	summer
}

var batches = sync.Pool{New: func() any { return &batch{room: new(room), byKey: map[[32]byte]int{}} }}

func (b *batch) release() {
	// Scalar code is slow on some processors while the vector registers are in use.
	archsimd.ClearAVXUpperBits()
	batches.Put(b)
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func (b *batch) hash() {
	b.challenges = resize(b.challenges, len(b.all))
	b.room.challenges(b.challenges, b.all)
}

// holds judges b.all by b.challenges. It chooses the cut if that is nil.
func (b *batch) holds(c cut) bool {
	if c == nil {
		c = b.bestCut()
	}
	return b.gather(c.bias()) && b.room.decode(b.points, b.encodings) && b.room.vanishes(b.low, b.high, c)
}

// bestCut assumes that the keys differ, and that all are prepared if one is. A signature then has three
// terms, in one sum or in two.
func (b *batch) bestCut() cut {
	terms := 3*len(b.all) + 2
	if len(b.all) > 0 && b.all[0].Prepared == nil {
		terms /= 2
	}
	return bestCut(terms)
}

// gather makes the terms, and reports whether every S is reduced.
func (b *batch) gather(bias bias) bool {
	b.senders, b.encodings, b.low, b.high = b.senders[:0], b.encodings[:0], b.low[:0], b.high[:0]
	b.points, b.random = resize(b.points, (2*len(b.all)+7)/8), resize(b.random, 16*len(b.all))
	rand.Read(b.random)
	clear(b.byKey)

	var sumS wide
	for i := range b.all {
		signed := &b.all[i]
		s := scalarOf((*[32]byte)(signed.Signature[32:]))
		if _, reduced := s.minus(&order); !reduced {
			return false
		}
		r := b.newTerm((*[32]byte)(signed.Signature[:32]))
		r.digits = digits{binary.LittleEndian.Uint64(b.random[16*i:]), binary.LittleEndian.Uint64(b.random[16*i+8:])}
		b.low = append(b.low, r)

		z := bias.value(r.digits)
		sumS.add(&z, s)
		b.senderOf(signed).factor.add(&z, b.challenges[i].reduce())
	}
	for i := range b.senders {
		signed, factor := b.senders[i].first, b.senders[i].factor.reduce()
		if signed.Prepared != nil {
			b.addPrepared(signed.Prepared, bias, factor)
			continue
		}
		low := b.newTerm(&signed.Key)
		high := low
		low.digits, high.digits = bias.split(factor)
		b.low, b.high = append(b.low, low), append(b.high, high)
	}
	b.addPrepared(minusBase, bias, sumS.reduce())
	return true
}

func (b *batch) senderOf(signed *Signed) *sender {
	index, seen := b.byKey[signed.Key]
	if !seen {
		index = len(b.senders)
		b.byKey[signed.Key], b.senders = index, append(b.senders, sender{first: signed})
	}
	return &b.senders[index]
}

// newTerm returns a term without a factor, for a point that is still to be decoded.
func (b *batch) newTerm(encoding *[32]byte) term {
	index := len(b.encodings)
	b.encodings = append(b.encodings, encoding)
	return term{points: &b.points[index/8], lane: index % 8}
}

func (b *batch) addPrepared(p *Prepared, bias bias, factor scalar) {
	low, high := bias.split(factor)
	b.low = append(b.low, term{&p.points[0], 0, low}, term{&p.points[0], 1, high})
}
