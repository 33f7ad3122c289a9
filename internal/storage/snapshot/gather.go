package snapshot

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/storage/state"
)

// Gather shows visit the entries of the state that has a trusted root, in order. fetch gives untrusted pieces: the
// manifest as piece 0, and then each chunk.
func Gather(root chain.Hash, fetch func(piece uint32) ([]byte, error), visit func(key, value []byte)) error {
	raw, err := fetch(0)
	if err != nil {
		return err
	}
	manifest, err := decodeManifest(raw)
	if err != nil {
		return err
	}
	var hasher state.Hasher
	for i := range manifest.chunks() {
		chunk, err := fetch(uint32(i) + 1)
		if err == nil {
			err = manifest.span(i).Verify(root, chunk)
		}
		if err == nil {
			err = hasher.AddSpan(manifest.span(i), chunk, visit)
		}
		if err != nil {
			return fmt.Errorf("chunk %d: %w", i, err)
		}
	}
	return checkRoot(hasher.Root(), root)
}
