//go:build goexperiment.simd && amd64

package edwards

import (
	"errors"
	"sync"

	library "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbor/internal/lanes"
	"harbor/internal/lanes/field"
)

// Start returns the reason why the package must not be used. Before it first returns nil, it tests the
// arithmetic on this processor, as this compiler built it.
func Start() error { return start() }

var start = sync.OnceValue(func() error {
	if err := lanes.Unusable(); err != nil {
		return err
	}
	if !setUp() || !passesSelfTest() {
		return errors.New("the vector code failed its self-test")
	}
	return nil
})

// setUp is never inlined, so that no vector instruction can move ahead of the check of the processor.
//
//go:noinline
func setUp() bool {
	field.SetUp()
	setUpHash()
	setUpCurve()
	negated := [32]byte(*library.ED25519_BASEPOINT_COMPRESSED)
	negated[31] ^= 0x80
	minusBase = Prepare(negated)
	return minusBase != nil
}

// passesSelfTest checks under every cut that the library's signatures hold, and that they do not once
// a bit of a key, a digest, an R or an S is flipped.
func passesSelfTest() bool {
	b := batches.Get().(*batch)
	defer b.release()
	b.all = b.all[:0]
	for i := range byte(9) {
		key, digest := ed25519.NewKeyFromSeed((&[32]byte{i / 2})[:]), [32]byte{i}
		b.all = append(b.all, Signed{Key: [32]byte(key[32:]), Digest: digest, Signature: [64]byte(ed25519.Sign(key, digest[:]))})
	}
	b.all[8].Prepared = Prepare(b.all[8].Key)
	for i, c := range cuts {
		s := &b.all[i]
		spoilt := []*byte{&s.Key[0], &s.Digest[0], &s.Signature[0], &s.Signature[32]}[i%4]
		for _, want := range []bool{false, true} {
			*spoilt ^= 1
			if b.hash(); b.holds(c) != want {
				return false
			}
		}
	}
	return true
}
