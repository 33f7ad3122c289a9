//go:build goexperiment.simd && amd64

package edwards

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	library "github.com/oasisprotocol/curve25519-voi/curve"
	residue "github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"harbor/internal/lanes"
	"harbor/internal/lanes/edwards/edwardstest"
)

var setUpOnce = sync.OnceValue(setUp)

// begin leaves out the self-test, so that each test finds a planted bug or misses it by itself.
func begin(t testing.TB) *batch {
	if err := lanes.Unusable(laneCount); err != nil {
		t.Skip(err)
	}
	require.True(t, setUpOnce())
	return batches.New().(*batch)
}

// enough is a count of trials, or a few under -short, since the race detector slows vector code forty times.
func enough(trials int) int {
	if testing.Short() {
		return 1 + trials/50
	}
	return trials
}

func (s *Signed) isGood() bool {
	return ed25519.VerifyWithOptions(s.Key[:], s.Digest[:], s.Signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215})
}

func (b *batch) judge(m method, all ...Signed) bool {
	b.all = all
	b.hash()
	return b.holds(m)
}

func wideOf(hash [64]byte) (w wide) {
	for i := range w {
		w[i] = binary.LittleEndian.Uint64(hash[8*i:])
	}
	return w
}

func encode(p *library.EdwardsPoint) [32]byte {
	return *new(library.CompressedEdwardsY).SetEdwardsPoint(p)
}

// sign makes a good signature from two secrets. Their first bytes add points of small order to the key and to R.
func sign(secret, nonce, digest [32]byte) (s Signed) {
	point := func(seed [32]byte) (*residue.Scalar, [32]byte) {
		k, _ := residue.NewFromBytesModOrder(seed[:])
		p := library.NewEdwardsPoint().MulBasepoint(library.ED25519_BASEPOINT_TABLE, k)
		return k, encode(p.Add(p, library.EIGHT_TORSION[seed[0]%8]))
	}
	a, key := point(secret)
	r, commitment := point(nonce)
	hash := sha512.Sum512(slices.Concat(commitment[:], key[:], digest[:]))
	k, _ := residue.NewFromBytesModOrderWide(hash[:])
	s.Key, s.Digest = key, digest
	copy(s.Signature[:], commitment[:])
	_ = k.Add(k.Mul(k, a), r).ToBytes(s.Signature[32:])
	return s
}

func anyBytes() (b [32]byte) {
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

func signedBy(keys, count int) []Signed {
	all := make([]Signed, count)
	for i := range all {
		key := rand.IntN(keys)
		all[i] = sign([32]byte{byte(key), byte(key >> 8), byte(key >> 16), 20: 1}, anyBytes(), anyBytes())
	}
	return all
}

// oddEncodings are the points of small order, and every y within twenty of p or of zero, with either sign.
func oddEncodings() (all [][32]byte) {
	for _, p := range library.EIGHT_TORSION {
		all = append(all, encode(p))
	}
	for i := range int64(39) {
		var high [32]byte
		slices.Reverse(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(i+1)).FillBytes(high[:]))
		for _, y := range [][32]byte{high, {byte(i / 2)}} {
			all = append(all, y)
			y[31] |= 0x80
			all = append(all, y)
		}
	}
	return all
}

func TestTheSelfTestPasses(t *testing.T) {
	begin(t)
	require.True(t, passesSelfTest())
}

func TestPublicVectors(t *testing.T) {
	b, vectors := begin(t), edwardstest.Vectors(t)
	var good []Signed
	var challenges []wide
	for i, v := range vectors {
		s, challenge := Signed{Key: v.Key, Signature: v.Signature}, wideOf(v.Challenge())
		for _, s.Prepared = range []*Prepared{nil, Prepare(v.Key)} {
			for _, m := range methods[:min(len(methods), enough(len(methods)))] {
				b.all, b.challenges = []Signed{s}, []wide{challenge}
				require.Equal(t, v.Good, b.holds(m), v.Name)
			}
			if v.Good && (s.Prepared == nil) == (i%2 == 0) {
				good, challenges = append(good, s), append(challenges, challenge)
			}
		}
	}
	b.all, b.challenges = good, challenges
	require.True(t, b.holds(b.bestMethod()))
}

func TestHashesAreSHA512InEveryLane(t *testing.T) {
	b := begin(t)
	b.all = signedBy(20, 21)
	b.hash()
	for i, s := range b.all {
		require.Equal(t, wideOf(sha512.Sum512(slices.Concat(s.Signature[:32], s.Key[:], s.Digest[:]))), b.challenges[i])
	}
}

func TestOneFlippedBitSpoilsABatchOfAnySize(t *testing.T) {
	b := begin(t)
	require.True(t, b.judge(methods[0]))
	sizes := []int{1, 2, 7, 8, 9, 16, 17, 33, 100, 500, 2048}
	for _, size := range sizes[:min(len(sizes), enough(250))] {
		for _, keys := range []int{1, 20, 1e6} {
			all := signedBy(keys, size)
			for i := range rand.IntN(min(size, 100) + 1) {
				all[i].Prepared = Prepare(all[i].Key)
			}
			for _, m := range methods {
				require.True(t, b.judge(m, all...), "%d signatures, %d keys, %v", size, keys, m)
				for part := range 4 {
					spoilt := slices.Clone(all)
					s := &spoilt[rand.IntN(size)]
					[][]byte{s.Key[:], s.Digest[:], s.Signature[:32], s.Signature[32:]}[part][rand.IntN(32)] ^= 1 << rand.IntN(8)
					if s.Prepared != nil {
						s.Prepared = Prepare(s.Key)
					}
					require.False(t, b.judge(m, spoilt...), "%d signatures, %d keys, %v: %x", size, keys, m, s)
				}
			}
		}
	}
}

func TestOddPointsAreJudgedAsTheLibraryJudgesThem(t *testing.T) {
	b, odd := begin(t), oddEncodings()
	for _, key := range odd[:min(len(odd), enough(len(odd)))] {
		prepared := Prepare(key)
		for _, r := range odd {
			s := Signed{Key: key}
			copy(s.Signature[:], r[:])
			want := s.isGood()
			require.Equal(t, want, b.judge(methods[0], s), "%x", s)
			s.Prepared = prepared
			require.Equal(t, want, b.judge(methods[0], s), "%x", s)
		}
	}
}

func TestDecodingRefusesAPointOffTheCurveInAnyLane(t *testing.T) {
	b, out := begin(t), make([]affine, vectorsFor(40))
	for place := range 40 {
		encodings := slices.Repeat([]*[32]byte{(*[32]byte)(library.ED25519_BASEPOINT_COMPRESSED)}, 40)
		require.True(t, b.room.decode(out, encodings))
		encodings[place] = &[32]byte{2}
		require.False(t, b.room.decode(out, encodings), place)
	}
}

func TestErrorsThatCancelInAPlainSumDoNotCancelHere(t *testing.T) {
	b := begin(t)
	for range enough(50) {
		all := signedBy(1, 9)
		for i, by := range []*residue.Scalar{residue.One(), residue.New().Neg(residue.One())} {
			s, _ := residue.NewFromBits(all[i].Signature[32:])
			_ = s.Add(s, by).ToBytes(all[i].Signature[32:])
		}
		require.False(t, b.judge(methods[0], all...))
	}
}

// The runtime must keep all vector registers and masks when it interrupts a goroutine.
func TestBatchesHoldUnderPreemption(t *testing.T) {
	begin(t)
	all := signedBy(100, 200)
	var checkers, collector sync.WaitGroup
	done := make(chan struct{})
	collector.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				runtime.GC()
			}
		}
	})
	for range 4 {
		checkers.Go(func() {
			for range enough(100) {
				if !Holds(len(all), func(i int) Signed { return all[i] }) {
					t.Error("a good batch was refused")
				}
			}
		})
	}
	checkers.Wait()
	close(done)
	collector.Wait()
}

// FuzzAgainstTheLibrary signs with chosen secrets, flips chosen bits of the key and the signature, and
// hides the result among good signatures.
func FuzzAgainstTheLibrary(f *testing.F) {
	b, others := begin(f), signedBy(10, 20)
	f.Add([]byte("secret"), []byte("nonce"), []byte{}, uint8(5), uint8(0))
	f.Add([]byte("secret"), []byte("nonce"), []byte{64: 1}, uint8(9), uint8(7))
	for i, odd := range oddEncodings() {
		// Secrets of zero give the neutral point, whose encoding is 1, and an S of zero.
		odd[0] ^= 1
		f.Add([]byte{}, []byte{}, slices.Concat(odd[:], odd[:]), uint8(i), uint8(i))
	}
	f.Fuzz(func(t *testing.T, secret, nonce, flips []byte, place, mode uint8) {
		var a, r [32]byte
		var mask [96]byte
		copy(a[:], secret)
		copy(r[:], nonce)
		copy(mask[:], flips)
		s := sign(a, r, [32]byte{mode})
		for i := range 32 {
			s.Key[i], s.Signature[i], s.Signature[32+i] = s.Key[i]^mask[i], s.Signature[i]^mask[32+i], s.Signature[32+i]^mask[64+i]
		}
		if mode%2 == 1 {
			s.Prepared = Prepare(s.Key)
		}
		all := append(slices.Clone(others[:int(place)%len(others)]), s, others[0])
		require.Equal(t, s.isGood(), b.judge(methods[int(mode/2)%len(methods)], all...))
	})
}

// BenchmarkMethods shows where one method overtakes another.
func BenchmarkMethods(b *testing.B) {
	room, all := begin(b), signedBy(1e6, 600)
	for _, keys := range []string{"decoded", "prepared"} {
		for _, size := range []int{1, 2, 8, 27, 45, 70, 120, 200, 300, 400, 600} {
			for _, m := range methods {
				b.Run(fmt.Sprint(keys, "/", size, "/", m.cut), func(b *testing.B) {
					for b.Loop() {
						require.True(b, room.judge(m, all[:size]...))
					}
				})
			}
		}
		for i := range all {
			all[i].Prepared = Prepare(all[i].Key)
		}
	}
}

// BenchmarkStart is what a process pays once.
func BenchmarkStart(b *testing.B) {
	begin(b)
	for b.Loop() {
		require.True(b, setUp() && passesSelfTest())
	}
}
