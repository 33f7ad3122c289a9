package light_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/light"
)

func TestACoveredSetHasNoQuorumWithoutAThirdOfTheTrusted(t *testing.T) {
	require.True(t, light.Covers(equals(t, 0, 4), equals(t, 1, 4)), "one of four is replaced")
	require.False(t, light.Covers(equals(t, 0, 4), equals(t, 2, 4)), "two are")
	rapid.Check(t, func(t *rapid.T) {
		draw := func() *chain.Set {
			var members []chain.Validator
			for _, i := range rapid.SliceOfNDistinct(rapid.ByteRange(0, 6), 1, 7, rapid.ID).Draw(t, "members") {
				power := rapid.OneOf(rapid.Uint64Range(1, 9), rapid.Uint64Range(1, chain.MaxAmount/8)).Draw(t, "power")
				members = append(members, chain.Validator{Name: string('a' + rune(i)), Key: chain.PublicKey{i}, Power: power})
			}
			set, err := chain.NewSet(members)
			require.NoError(t, err)
			return set
		}
		trusted, set := draw(), draw()
		if !light.Covers(trusted, set) {
			return
		}
		for bits := range 1 << set.Len() {
			certificate, power := &chain.Certificate{Signers: chain.Bytes{byte(bits)}}, uint64(0)
			for i, member := range set.Members() {
				if certificate.Has(i) {
					power += member.Power
				}
			}
			require.True(t, !set.IsQuorum(power) || light.Overlaps(trusted, set, certificate))
		}
	})
}
