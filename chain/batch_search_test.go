package chain

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/lanes"
	"harbor/internal/lanes/edwards/edwardstest"
)

// Package edwards gives the vector code those whose message is not 32 bytes long.
func TestPublicVectorsOnEveryPath(t *testing.T) {
	for _, v := range edwardstest.Vectors(t) {
		require.Equal(t, v.Good, ed25519.VerifyWithOptions(v.Key[:], v.Message, v.Signature[:], zip215), v.Name)

		signed := Signed{Key: v.Key, Signature: v.Signature}
		s, challenge := sums.New().(*sum), func(*Signed) [64]byte { return v.Challenge() }
		require.Equal(t, v.Good, s.gather([]Signed{signed}, challenge) && s.vanishes(), v.Name)
		require.Equal(t, v.Good, s.gather([]Signed{signed}, challenge) && s.vanishesWithCachedKeys(), v.Name)

		if len(v.Message) == len(Hash{}) {
			signed.Digest = Hash(v.Message)
			require.Equal(t, v.Good, signed.Key.Verify(signed.Digest, signed.Signature), v.Name)
			for name, holds := range equations() {
				require.Equal(t, v.Good, holds([]Signed{signed, signed}), "%s by %s", v.Name, name)
			}
		}
	}
}

// A failed self-test would otherwise pass for a processor without lanes, and every test with it.
func TestVectorCodeRunsWhereverItMay(t *testing.T) {
	require.Equal(t, lanes.Unusable(4), VectorSignaturesOff())
}

// A countingEquation takes a digest of zeros for a forgery, and counts the signatures that it is given.
type countingEquation struct{ failed, held int }

func (c *countingEquation) holds(part []Signed) bool {
	if slices.ContainsFunc(part, func(s Signed) bool { return s.Digest == Hash{} }) {
		c.failed += len(part)
		return false
	}
	c.held += len(part)
	return true
}

func TestASearchFindsEveryForgeryWithinItsCredit(t *testing.T) {
	good := signedByEach(200)
	rapid.Check(t, func(t *rapid.T) {
		all := slices.Clone(good[:rapid.IntRange(1, len(good)).Draw(t, "size")])
		want := rapid.SliceOfNDistinct(rapid.IntRange(0, len(all)-1), 1, len(all), rapid.ID).Draw(t, "forgeries")
		slices.Sort(want)
		for _, i := range want {
			all[i].Digest = Hash{}
		}
		var c countingEquation
		require.Equal(t, want, forgeries(all, kindOfKeys{c.holds, c.holds}, theNext))
		require.LessOrEqual(t, c.failed, 2*len(all)+c.held)
		if len(want) == 1 {
			require.Less(t, len(all)-c.held, 2*fewestToHalve, "signatures that were checked one by one")
		}
	})
}

func TestASearchThatSkipsFindsTheFirstForgeryOfEachGroupWithinItsCredit(t *testing.T) {
	good := signedByEach(200)
	rapid.Check(t, func(t *rapid.T) {
		all, size := slices.Clone(good), rapid.IntRange(1, len(good)).Draw(t, "size of a group")
		forged := rapid.SliceOfN(rapid.IntRange(0, len(all)-1), 1, len(all)).Draw(t, "forgeries")
		for _, i := range forged {
			all[i].Digest = Hash{}
		}
		slices.Sort(forged)
		want, skipped := slices.CompactFunc(forged, func(a, b int) bool { return a/size == b/size }), 0
		var c countingEquation
		require.Equal(t, want, forgeries(all, kindOfKeys{c.holds, c.holds}, func(bad int) int {
			end := min((bad/size+1)*size, len(all))
			skipped += end - bad - 1
			return end
		}))
		require.LessOrEqual(t, c.failed, 2*len(all)+c.held+skipped)
		if len(want) == 1 {
			require.LessOrEqual(t, c.failed+c.held, 3*len(all))
			require.Less(t, len(all)-c.held-skipped, 2*fewestToHalve, "signatures that were checked one by one")
		}
	})
}

func TestNoSignatureIsLeftOutAtTheEdgeOfABatch(t *testing.T) {
	all := signedByEach(2*batchSize + 1)
	for _, at := range []int{0, batchSize - 1, batchSize, 2*batchSize - 1, 2 * batchSize} {
		all[at].Digest[1]++
		require.Equal(t, []int{at}, VerifyAll(all))
		all[at].Digest[1]--
	}
	// A skip may end in a later batch.
	all[5].Digest, all[batchSize+8].Digest, all[batchSize+9].Digest = Hash{}, Hash{}, Hash{}
	require.Equal(t, []int{5, batchSize + 9}, forgeries(all, anyKeys, func(bad int) int { return bad + batchSize + 4 }))
}

func TestTheLibraryOverrulesAnEquationAndEndsTheUseOfVectorCode(t *testing.T) {
	t.Cleanup(func() { lanesErred.Store(false) })
	before, all := VectorSignaturesOff(), signedByEach(20)
	never := func([]Signed) bool { return false }

	all[7].Digest = Hash{}
	require.Equal(t, []int{7}, VerifyAll(all))
	require.Equal(t, before, VectorSignaturesOff(), "a true refusal changes nothing")

	require.Empty(t, forgeries(all[8:], kindOfKeys{never, never}, theNext))
	if before == nil {
		require.ErrorIs(t, VectorSignaturesOff(), errLanesErred)
	}
}
