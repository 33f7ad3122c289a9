//go:build goexperiment.simd && amd64

package edwards

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"simd/archsimd"

	"harbor/internal/lanes/field"
)

// sha holds SHA-512's constants in every lane.
var sha *shaConstants

type shaConstants struct {
	round [80]uints
	start [8]uints
	// padding ends a message of 96 bytes.
	padding [4]uints
	// by[n] is n. Go 1.27 turns a rotation by a constant into three instructions, and Go 1.26 passes a
	// shift's through an SSE instruction.
	by [64]uints
}

// rootFraction returns the first 64 bits after the point of a prime's square or cube root, by Newton's method from above.
func rootFraction(prime, degree int64) uint64 {
	power := new(big.Int).Lsh(big.NewInt(prime), uint(64*degree))
	root, less := new(big.Int).Lsh(big.NewInt(8), 64), big.NewInt(degree-1)
	for {
		next := new(big.Int).Exp(root, less, nil)
		next.Div(power, next).Add(next, new(big.Int).Mul(root, less)).Div(next, big.NewInt(degree))
		if next.Cmp(root) >= 0 {
			return uint64(root.Bits()[0])
		}
		root = next
	}
}

func setUpHash() {
	every := archsimd.BroadcastUint64x8
	sha = new(shaConstants)
	for i, n := 0, int64(2); i < len(sha.round); n++ {
		isPrime := true
		for divisor := int64(2); divisor*divisor <= n; divisor++ {
			isPrime = isPrime && n%divisor != 0
		}
		if !isPrime {
			continue
		}
		sha.round[i] = every(rootFraction(n, 3))
		if i < len(sha.start) {
			sha.start[i] = every(rootFraction(n, 2))
		}
		i++
	}
	for i := range sha.by {
		sha.by[i] = every(uint64(i))
	}
	sha.padding[0], sha.padding[3] = every(1<<63), every(96*8)
}

// A hasher is the room for eight hashes.
type hasher struct {
	words  [80]uints
	hashes [8]uints
}

// challenges sets out[i] to SHA-512(R, key, digest) of all[i], read as a little-endian number.
func (h *hasher) challenges(out []wide, all []Signed) {
	word := binary.BigEndian.Uint64
	for first := 0; first < len(all); first += 8 {
		count := min(8, len(all)-first)
		for lane := range count {
			s := &all[first+lane]
			for i := range 4 {
				field.Words(&h.words[i])[lane] = word(s.Signature[8*i:])
				field.Words(&h.words[4+i])[lane] = word(s.Key[8*i:])
				field.Words(&h.words[8+i])[lane] = word(s.Digest[8*i:])
			}
		}
		hash96(&h.hashes, &h.words)
		for lane := range count {
			for i := range h.hashes {
				out[first+lane][i] = bits.ReverseBytes64(field.Words(&h.hashes[i])[lane])
			}
		}
	}
}

// hash96 is SHA-512 of eight messages of 96 bytes, which are in the first twelve words.
func hash96(out *[8]uints, w *[80]uints) {
	w[12], w[13], w[14], w[15] = sha.padding[0], sha.padding[1], sha.padding[2], sha.padding[3]
	s, by := &sha.start, &sha.by
	a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
	for i := range 80 {
		if i < 64 {
			x, y := w[i+1], w[i+14]
			x = x.RotateRight(by[1]).Xor(x.RotateRight(by[8])).Xor(x.ShiftRight(by[7]))
			y = y.RotateRight(by[19]).Xor(y.RotateRight(by[61])).Xor(y.ShiftRight(by[6]))
			w[i+16] = w[i].Add(w[i+9]).Add(x).Add(y)
		}
		t := w[i].Add(sha.round[i]).Add(h).Add(f.Xor(g).And(e).Xor(g)).Add(e.RotateRight(by[14]).Xor(e.RotateRight(by[18])).Xor(e.RotateRight(by[41])))
		u := a.And(b).Or(a.Or(b).And(c)).Add(a.RotateRight(by[28]).Xor(a.RotateRight(by[34])).Xor(a.RotateRight(by[39])))
		a, b, c, d, e, f, g, h = t.Add(u), a, b, c, d.Add(t), e, f, g
	}
	out[0], out[1], out[2], out[3] = a.Add(s[0]), b.Add(s[1]), c.Add(s[2]), d.Add(s[3])
	out[4], out[5], out[6], out[7] = e.Add(s[4]), f.Add(s[5]), g.Add(s[6]), h.Add(s[7])
	archsimd.ClearAVXUpperBits()
}
