package state_test

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"harbor/internal/storage/state"
)

// The drafts are large enough to be shared out, and write many keys again before and after a root.
func TestLargeDraftsMatchTheModelOnAnyNumberOfProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	tree, want, rng := state.New(), model{}, rand.New(rand.NewPCG(1, 2))
	for processors := 1; processors <= 5; processors++ {
		runtime.GOMAXPROCS(processors)
		earlier, before, draft := tree.Pin(), maps.Clone(want), tree.Draft()
		for range 2 {
			for range 8000 {
				key, value := accountKey(rng.Uint64N(6000)), []byte{byte(rng.Uint32()), 0}[:rng.IntN(3)]
				if rng.IntN(5) == 0 {
					draft.Delete(key, nil)
					delete(want, string(key))
					continue
				}
				if old, _ := draft.Set(key, value, nil); string(old) != want[string(key)] {
					t.Fatalf("key %x had %x, not %x", key, old, want[string(key)])
				}
				want[string(key)] = string(value)
			}
			want.requireEqual(t, draft)
		}
		draft.Commit()
		before.requireEqual(t, earlier)
		earlier.Release()
	}
}
