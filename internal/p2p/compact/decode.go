package compact

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/fields"
)

// ErrUnknown means that a list refers to a part of the past that the receiver lacks. Its sender may be honest.
var ErrUnknown = errors.New("the transactions refer to a block that this node lacks")

var errMalformed = errors.New("the transactions are not in the compact form")

// Size returns how many bytes of transactions a list claims to hold. Decode makes no more than that.
func Size(list []byte) int {
	in := fields.Cursor{Data: list}
	return readSize(&in)
}

func readSize(in *fields.Cursor) int {
	return in.Below(min(chain.MaxBodyBytes, mostExpansion*len(in.Data)) + 1)
}

// Decode rebuilds a list's transactions in one new piece of memory. past may be nil.
func Decode(list []byte, past Past) ([][]byte, error) {
	if len(list) == 0 {
		return nil, nil
	}
	d := decoder{in: fields.Cursor{Data: list}, past: past}
	d.size = readSize(&d.in)
	count := d.in.Below(min(chain.MaxBlockTxs+1, len(list)))
	d.opening = d.in.Take(d.in.Below(chain.MaxTxBytes))
	if d.in.Failed() {
		return nil, errMalformed
	}
	d.out, d.references = make([]byte, 0, d.size), make([]uint32, 0, count)
	txs := make([][]byte, count)
	for i := 0; i < count && !d.in.Failed(); i++ {
		start := len(d.out)
		d.nextTx()
		txs[i] = slices.Clip(d.out[start:])
	}
	switch d.fillGaps(); {
	case d.unknown:
		return nil, ErrUnknown
	case !d.in.Done() || len(d.out) != d.size:
		return nil, errMalformed
	}
	return txs, nil
}

type decoder struct {
	in   fields.Cursor
	past Past
	// out is the transactions so far, end to end, which come to size in the end.
	out     []byte
	size    int
	unknown bool

	opening []byte
	expiry  chain.Time
	// references has the place in out of each value that was given by its distance.
	references []uint32
	patterns   []pattern[[]byte]
	// gaps are the first waiting of the referred values, which are yet to be copied.
	gaps    [64]gap
	waiting int
	fetched byte
}

// A gap is a place in out, and the bytes that belong there. Those of old blocks are in no cache, and
// many can be fetched in the time of one.
type gap struct {
	at    int
	value []byte
}

// fillGaps goes in order, since a value may be an earlier gap.
func (d *decoder) fillGaps() {
	gaps, sum := d.gaps[:d.waiting], d.fetched
	for i := range gaps {
		sum += gaps[i].value[0] + gaps[i].value[len(gaps[i].value)-1]
	}
	for i := range gaps {
		copy(d.out[gaps[i].at:], gaps[i].value)
	}
	d.waiting, d.fetched = 0, sum
}

// grow is the only way to lengthen out, and so holds it to the size that was claimed.
func (d *decoder) grow(size int) (at int, ok bool) {
	if d.in.Require(size <= d.size-len(d.out)); d.in.Failed() {
		return 0, false
	}
	d.out = d.out[:len(d.out)+size]
	return len(d.out) - size, true
}

func (d *decoder) put(data []byte) {
	if at, ok := d.grow(len(data)); ok {
		copy(d.out[at:], data)
	}
}

// farthest is beyond any distance, and keeps sums of them from overflowing.
const farthest = 1 << 30

func (d *decoder) nextTx() {
	in := &d.in
	first, isSealed := in.Below(farthest), false
	if first == verbatim {
		if tx := in.Bytes(); len(tx) > 0 {
			d.put(tx)
			return
		}
		if first, isSealed = in.Below(farthest), true; first == verbatim {
			d.put(in.Bytes())
			return
		}
	}
	d.putSigner(first, isSealed)
	var room [24]byte
	guard := in.PackedGuard(d.expiry)
	d.put(fields.AppendGuard(room[:0], guard))
	d.expiry = guard.Expiry
	for range mostSealedStretches {
		p := d.nextPattern()
		d.put(p.text)
		if d.put(in.Take(p.before)); p.named > 0 {
			d.putReferred(in.Below(farthest), p.named)
		}
		if d.put(in.Take(p.after)); p.last {
			if !isSealed {
				d.put(in.Take(signatureBytes))
			}
			return
		}
	}
	in.Require(false)
}

// putSigner writes all that comes before the replay guard.
func (d *decoder) putSigner(first int, isSealed bool) {
	size := keyBytes
	if isSealed {
		size = addressBytes
		d.put(d.opening[:max(0, len(d.opening)-1)])
		d.put([]byte{byte(chain.SchemeAccount)})
	} else {
		d.put(d.opening)
	}
	if first == newKey {
		d.put(d.in.Take(size))
	} else {
		d.putReferred(first, size)
	}
	d.put(padding[:keyBytes-size])
}

func (d *decoder) nextPattern() pattern[[]byte] {
	if number := d.in.Below(len(d.patterns) + 1); number != newPattern {
		return d.patterns[number-1]
	}
	p := readPattern(&d.in)
	if len(d.patterns) < mostPatterns {
		d.patterns = append(d.patterns, p)
	}
	return p
}

func (d *decoder) putReferred(reference, size int) {
	reference -= firstReference
	if d.in.Require(reference >= 0); d.in.Failed() {
		return
	}
	var from int
	if reference < len(d.references) {
		from = int(d.references[reference])
	} else {
		from = len(d.out) - (reference - len(d.references))
		d.references = append(d.references, uint32(len(d.out)))
	}
	var value []byte
	switch {
	case from < 0:
		if d.past != nil {
			value = d.past.At(-from, size)
		}
		d.unknown = value == nil
	case from+size <= len(d.out):
		value = d.out[from : from+size]
	}
	d.in.Require(value != nil)
	if at, ok := d.grow(size); ok {
		d.gaps[d.waiting] = gap{at, value}
		if d.waiting++; d.waiting == len(d.gaps) {
			d.fillGaps()
		}
	}
}
