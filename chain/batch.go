package chain

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A Signed is one signature with what is needed to check it.
type Signed struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
}

// batchSize bounds the work that one bad signature wastes. Larger batches are hardly cheaper.
const batchSize = 2048

var verifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

// VerifyAll checks signatures in batches and returns the indexes of the bad ones, in order.
func VerifyAll(all []Signed) (bad []int) {
	if len(all) == 1 {
		if !all[0].Key.Verify(all[0].Digest, all[0].Signature) {
			return []int{0}
		}
		return nil
	}
	verifier := verifiers.Get().(*ed25519.BatchVerifier)
	defer verifiers.Put(verifier)
	for start := 0; start < len(all); start += batchSize {
		verifier.Reset().ForceNoPublicKeyExpansion()
		for i := start; i < min(start+batchSize, len(all)); i++ {
			verifier.AddWithOptions(all[i].Key[:], all[i].Digest[:], all[i].Signature[:], zip215)
		}
		_, good := verifier.Verify(nil)
		for i, ok := range good {
			if !ok {
				bad = append(bad, start+i)
			}
		}
	}
	return bad
}
