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
	require.Equal(t, lanes.Unusable(), VectorSignaturesOff())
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
		var failed, held int
		counting := func(part []Signed) bool {
			if slices.ContainsFunc(part, func(s Signed) bool { return s.Digest == Hash{} }) {
				failed += len(part)
				return false
			}
			held += len(part)
			return true
		}
		require.Equal(t, want, slices.Collect(forgeries(all, kindOfKeys{counting, counting})))
		require.LessOrEqual(t, failed, 2*len(all)+held)
		if len(want) == 1 {
			require.Less(t, len(all)-held, 2*fewestToHalve, "signatures that were checked one by one")
		}
	})
}

func TestTheLibraryOverrulesAnEquationAndEndsTheUseOfVectorCode(t *testing.T) {
	t.Cleanup(func() { lanesErred.Store(false) })
	before, all := VectorSignaturesOff(), signedByEach(20)
	never := func([]Signed) bool { return false }

	all[7].Digest = Hash{}
	require.Equal(t, []int{7}, VerifyAll(all))
	require.Equal(t, before, VectorSignaturesOff(), "a true refusal changes nothing")

	require.Empty(t, slices.Collect(forgeries(all[8:], kindOfKeys{never, never})))
	if before == nil {
		require.ErrorIs(t, VectorSignaturesOff(), errLanesErred)
	}
}
