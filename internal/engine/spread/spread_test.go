package spread

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func randomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

func TestAnyTwoThirdsOfTheShardsRebuildTheBody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := randomBody(rapid.IntRange(1, 400_000).Draw(t, "size"))
		relayers := rapid.IntRange(0, chain.MaxValidators-1).Draw(t, "relayers")
		cut, err := Cut(body, relayers, Entire)
		require.NoError(t, err)
		gathered, err := Expect(cut.Layout(), relayers, Entire)
		require.NoError(t, err)
		total := len(cut.Layout().Shards)
		order := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "order"), 0)).Perm(total)
		for _, index := range order[:total-total/3] {
			require.True(t, gathered.Add(index, cut.Shard(index)))
		}
		require.Zero(t, gathered.Short())
		joined, err := gathered.Join()
		require.NoError(t, err)
		require.Equal(t, body, joined)
	})
}

func TestAShardInAnothersPlaceIsRefused(t *testing.T) {
	cut, err := Cut(randomBody(300_000), 149, Entire)
	require.NoError(t, err)
	gathered, err := Expect(cut.Layout(), 149, Entire)
	require.NoError(t, err)
	require.False(t, gathered.Add(1, cut.Shard(2)))
	require.False(t, gathered.Add(255, cut.Shard(2)))
	require.False(t, gathered.Add(2, cut.Shard(2)[1:]))
	require.Len(t, gathered.Lacking(), gathered.Needed())
}

func TestALeaderCannotChooseItsOwnShape(t *testing.T) {
	for _, layout := range []wire.Layout{
		{Size: 300_000, Shards: make([]chain.Hash, 2)},
		{Size: chain.MaxBodyBytes + 1, Shards: make([]chain.Hash, 149)},
		{Shards: make([]chain.Hash, 1)},
	} {
		_, err := Expect(layout, 149, Entire)
		require.Error(t, err)
	}
}

// BenchmarkJoin is a voter's work on a full block when its first shards are a random choice.
func BenchmarkJoin(b *testing.B) {
	body := randomBody(290_000)
	cut, err := Cut(body, 149, Entire)
	require.NoError(b, err)
	for b.Loop() {
		gathered, _ := Expect(cut.Layout(), 149, Entire)
		for _, index := range rand.Perm(len(cut.Layout().Shards))[:cut.Needed()] {
			gathered.Add(index, cut.Shard(index))
		}
		_, err := gathered.Join()
		require.NoError(b, err)
	}
}

func TestARemainderGetsSpareShardsOnlyWhileTheyAreCheap(t *testing.T) {
	for size, want := range map[int][2]int{48 << 10: {12, 36}, 200 << 10: {50, 82}, 4 << 20: {99, 149}} {
		needed, total := shape(size, 149, Remainder)
		require.Equal(t, want, [2]int{needed, total}, size)
	}
}
