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
	if err := lanes.Unusable(field.Lanes); err != nil {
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

// passesSelfTest checks under every method that the library's signatures hold, and that they do not once
// a bit is flipped.
func passesSelfTest() bool {
	b := batches.Get().(*batch)
	defer b.release()
	b.all = b.all[:0]
	for i := range byte(9) {
		key, digest := ed25519.NewKeyFromSeed((&[32]byte{i / 2})[:]), [32]byte{i}
		b.all = append(b.all, Signed{Key: [32]byte(key[32:]), Digest: digest, Signature: [64]byte(ed25519.Sign(key, digest[:]))})
	}
	b.all[8].Prepared = Prepare(b.all[8].Key)
	holds := func(m method) bool {
		b.hash()
		return b.holds(m)
	}
	for i, m := range methods {
		if !holds(m) {
			return false
		}
		// One flaw for each method keeps the test within a few milliseconds.
		spoilt := []*byte{&b.all[8].Digest[0], &b.all[0].Digest[0], &b.all[7].Signature[32]}[i%3]
		if *spoilt ^= 1; holds(m) {
			return false
		}
		*spoilt ^= 1
	}
	return true
}
