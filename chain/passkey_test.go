package chain_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestABoundPasskeySignsOnlyWhenUnlockedAndOnItsOwnSite(t *testing.T) {
	const touched, unlocked = 1, 5
	digest := chain.Hash{7}
	holds := func(flags byte, origin string) bool {
		seal := passkeySeal(t, "webauthn.get", flags, digest)
		require.True(t, seal.Verify(digest), "a passkey of release 0.4.0 has no terms")
		point, site := seal.Key, sha256.Sum256([]byte(origin))
		seal.Key = slices.Concat(chain.Bytes{0x12 | point[64]&1}, point[1:33], site[:])
		require.EqualValues(t, point, chain.PointOf(seal.Key))
		require.NotEqual(t, chain.AddressOf(point), chain.AddressOf(seal.Key))
		return seal.Verify(digest)
	}
	for range 20 {
		require.True(t, holds(unlocked, "https://game.example"))
		require.False(t, holds(touched, "https://game.example"))
		require.False(t, holds(unlocked, "https://game.example:8443"))
	}
}
