package spread

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func cutInto(t require.TestingT, data []byte, s shape) (sent, gathered *part) {
	sent, err := cut(new(wire.BlockPart), data, s)
	require.NoError(t, err)
	gathered, err = expect(sent.word)
	require.NoError(t, err)
	return sent, gathered
}

// Another matrix, padding or hash would leave two programs unable to rebuild each other's blocks.
func TestShardsHaveTheirGoldenBytes(t *testing.T) {
	sent, _ := cutInto(t, []byte("harbor shards"), shape{needed: 3, total: 5})
	require.Equal(t, "[686172626f 7220736861 7264730000 98a0eae19b 17e3422c9e]", fmt.Sprintf("%x", sent.shards))
	require.Equal(t, "9c59691d7d6efe2eb943eef17ed5969f", fmt.Sprintf("%x", sent.word.Shards[4].Hash))
}

func TestAnyNeededShardsRebuildAPartOfAnyShapeThatALeaderDeals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data, members := randomBytes(rapid.IntRange(1, 1_500_000).Draw(t, "size")), rapid.IntRange(1, chain.MaxValidators).Draw(t, "members")
		helpers := peerset.Helpers{Seats: make([]int, rapid.IntRange(0, members-1).Draw(t, "helpers")), AllNearby: rapid.Bool().Draw(t, "nearby")}
		s := shapeOf(len(data), rapid.IntRange(lastShardBytes, bulkShard).Draw(t, "shard"), members, helpers, rapid.SampledFrom([]Haste{Early, Late, Last}).Draw(t, "haste"))
		require.LessOrEqual(t, s.total, len(helpers.Seats))
		sent, gathered := cutInto(t, data, s)
		for _, index := range rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "order"), 0)).Perm(s.total)[:s.needed] {
			require.Positive(t, gathered.short())
			require.True(t, gathered.add(index, sent.shards[index]))
		}
		require.Zero(t, gathered.short())
		joined, err := gathered.joiner()()
		require.NoError(t, err)
		require.Equal(t, data, joined)
	})
}

func TestAShardInAnothersPlaceIsRefusedAndARepeatCountsOnce(t *testing.T) {
	sent, gathered := cutInto(t, randomBytes(30_000), shape{needed: 3, total: 5})
	require.False(t, gathered.add(1, sent.shards[2]))
	require.False(t, gathered.add(255, sent.shards[2]))
	require.False(t, gathered.add(2, sent.shards[2][1:]))
	require.Equal(t, 3, gathered.short())
	require.True(t, gathered.add(2, sent.shards[2]))
	require.True(t, gathered.add(2, sent.shards[2]))
	require.False(t, gathered.add(2, sent.shards[1]))
	require.Equal(t, 2, gathered.short())
}

func TestALeaderCannotChooseAShapeThatCostsFarMoreThanItsPart(t *testing.T) {
	names := func(count int) []wire.ShardName { return make([]wire.ShardName, count) }
	for name, word := range map[string]wire.BlockPart{
		"many copies":            {Size: 300_000, Needed: 1, Shards: names(149)},
		"larger than a block":    {Size: chain.MaxBodyBytes + 1, Needed: 99, Shards: names(149)},
		"empty shards":           {Size: 1, Needed: 2, Shards: names(3)},
		"none needed":            {Size: 100, Shards: names(2)},
		"more needed than exist": {Size: 100, Needed: 3, Shards: names(2)},
		"whole and in shards":    {Whole: []byte{1}, Size: 100, Needed: 2, Shards: names(3)},
		"a size without shards":  {Size: 100},
	} {
		_, err := expect(&word)
		require.Error(t, err, name)
	}
}

func gather(b *testing.B, sent *part, s shape) {
	gathered, _ := expect(sent.word)
	for _, index := range rand.Perm(s.total)[:s.needed] {
		gathered.add(index, sent.shards[index])
	}
	_, err := gathered.joiner()()
	require.NoError(b, err)
}

// BenchmarkBulk is the leader's work on parts of 3,600 and 11,000 payments, and a voter's when its first shards are a random choice.
func BenchmarkBulk(b *testing.B) {
	for _, c := range []struct{ bytes, needed, total int }{{340_000, 28, 38}, {1_000_000, 21, 25}} {
		data, s := randomBytes(c.bytes), shape{c.needed, c.total}
		sent, _ := cutInto(b, data, s)
		b.Run(fmt.Sprint("cut ", s), func(b *testing.B) {
			for b.Loop() {
				cutInto(b, data, s)
			}
		})
		b.Run(fmt.Sprint("join ", s), func(b *testing.B) {
			for b.Loop() {
				gather(b, sent, s)
			}
		})
	}
}
