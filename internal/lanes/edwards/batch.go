//go:build goexperiment.simd && amd64

package edwards

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"simd/archsimd"
	"slices"
	"sync"

	library "github.com/oasisprotocol/curve25519-voi/curve"
)

// A Prepared is a key that need not be decoded again. It takes six kilobytes, and never changes.
type Prepared struct {
	// Lane 0 has the key's point, and lane 1 has 2^128 times that, so that both halves of its factor
	// go into the low sum.
	points [1]affine
	tables [2]table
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
	b.room.tabulate(prepared.tables[:], &prepared.points[0])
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
	return b.holds(b.bestMethod())
}

// A batch is the equation for some signatures. It is reused, since a block's takes a megabyte.
type batch struct {
	room       *room
	all        []Signed
	challenges []wide
	random     mathrand.ChaCha8

	senders []sender
	byKey   map[[32]byte]int
	// encodings are decoded into points, to which the terms already refer.
	encodings []*[32]byte
	points    []affine
	// tables is empty unless the method has them.
	tables []table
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
	decoder
	summer
	hasher
}

var batches = sync.Pool{New: func() any { return &batch{room: new(room), byKey: map[[32]byte]int{}} }}

func (b *batch) release() {
	// Scalar code is slow on some processors while the vector registers are in use.
	archsimd.ClearAVXUpperBits()
	batches.Put(b)
}

func vectorsFor(points int) int { return (points + laneCount - 1) / laneCount }

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func (b *batch) hash() {
	b.challenges = resize(b.challenges, len(b.all))
	b.room.challenges(b.challenges, b.all)
}

// bestMethod assumes that the keys differ, and that all are prepared if the first is. A signature then has
// three terms, in one sum or in two.
func (b *batch) bestMethod() method {
	terms := 3 * len(b.all)
	if len(b.all) > 0 && b.all[0].Prepared == nil {
		terms /= 2
	}
	return methodFor(terms)
}

// holds judges b.all by b.challenges.
func (b *batch) holds(m method) bool {
	most := 2 * len(b.all)
	b.points, b.tables = resize(b.points, vectorsFor(most)), b.tables[:0]
	if m.tables {
		b.tables = resize(b.tables, most)
	}
	return b.gather(m.cut.bias()) && b.vanishes(m)
}

// vanishes decodes the points of the terms, and judges their sum.
func (b *batch) vanishes(m method) bool {
	if !b.room.decode(b.points, b.encodings) {
		return false
	}
	for first := 0; m.tables && first < len(b.encodings); first += laneCount {
		b.room.tabulate(b.tables[first:min(first+laneCount, len(b.encodings))], &b.points[first/laneCount])
	}
	return b.room.vanishes(b.low, b.high, m)
}

// gather makes the terms, and reports whether every S is reduced.
func (b *batch) gather(bias bias) bool {
	b.senders, b.encodings, b.low, b.high = b.senders[:0], b.encodings[:0], b.low[:0], b.high[:0]
	clear(b.byKey)
	// A cipher stretches the system's randomness, which is slow to draw in bulk.
	var seed [32]byte
	rand.Read(seed[:])
	b.random.Seed(seed)

	var sumS wide
	for i := range b.all {
		signed := &b.all[i]
		s := scalarOf((*[32]byte)(signed.Signature[32:]))
		if _, reduced := s.minus(&order); !reduced {
			return false
		}
		r := b.newTerm((*[32]byte)(signed.Signature[:32]))
		r.digits = digits{b.random.Uint64(), b.random.Uint64()}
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
	t := term{points: &b.points[index/laneCount], lane: index % laneCount}
	if len(b.tables) > 0 {
		t.table = &b.tables[index]
	}
	return t
}

func (b *batch) addPrepared(p *Prepared, bias bias, factor scalar) {
	low, high := bias.split(factor)
	b.low = append(b.low, term{low, &p.points[0], 0, &p.tables[0]}, term{high, &p.points[0], 1, &p.tables[1]})
}
