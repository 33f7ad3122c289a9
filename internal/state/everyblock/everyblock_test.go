package everyblock

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/state"
)

func TestTheLastSavedStateComesBack(t *testing.T) {
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	var want *state.Tree
	for life := range 20 {
		store, err := Open(dir)
		require.NoError(t, err)
		tree, note, err := store.Load()
		require.NoError(t, err)
		if life == 0 {
			require.Nil(t, tree)
		} else {
			require.Equal(t, want.Root(), tree.Root())
			require.Equal(t, fmt.Sprint(life-1), string(note))
		}
		if life%7 == 0 {
			tree = state.New()
			store.Forget()
		}
		for range 30 {
			draft := tree.Draft()
			for range rng.IntN(20) {
				if key := fmt.Append(nil, rng.IntN(1+10*life)); rng.IntN(2) == 0 {
					draft.Delete(key, nil)
				} else {
					draft.Set(key, bytes.Repeat(key, rng.IntN(200)), nil)
				}
			}
			draft.Commit()
			version := tree.Pin()
			require.NoError(t, store.Save(version, fmt.Append(nil, life)))
			version.Release()
		}
		want = tree
		require.NoError(t, store.Close())
	}
}
