package state

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnyNumberOfThreadsReachesTheSameRootAndLosesNoPlace(t *testing.T) {
	play := func(threads int) (*Tree, int) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
		tree, random := New(), rand.New(rand.NewPCG(1, 2))
		for round := range 12 {
			draft := tree.Draft()
			for i := range 16 * leavesPerThread {
				// Few keys, some of which begin others, so that adding, changing and deleting all meet.
				key := binary.BigEndian.AppendUint32(nil, random.Uint32N(40_000)*107_371)[:2+random.IntN(3)]
				if random.IntN(8) == 0 {
					draft.Delete(key, nil)
				} else {
					draft.Set(key, binary.AppendUvarint(nil, random.Uint64()), nil)
				}
				if i == 8*leavesPerThread {
					draft.Root()
				}
			}
			if draft.Root(); round%3 == 2 {
				draft.Discard()
			} else {
				draft.Commit()
			}
		}
		tree.Draft().Discard()
		return tree, tree.arena.usedBytes()
	}
	alone, used := play(1)
	for _, threads := range []int{2, 7} {
		tree, usedByMany := play(threads)
		require.Equal(t, alone.Root(), tree.Root())
		require.Equal(t, used, usedByMany)
		builder := NewBuilder()
		for key, value := range tree.Pin().Entries {
			require.NoError(t, builder.Add(key, value))
		}
		require.Equal(t, alone.Root(), builder.Tree().Root())
	}
}
