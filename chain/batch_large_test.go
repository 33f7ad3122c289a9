package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The library sums 190 terms or more by another method, whose window widens at 500 and at 800.
func TestLargeBatchesAgreeWithTheSingleCheckOnOddPoints(t *testing.T) {
	var odd []Signed
	for _, key := range oddPoints() {
		for _, r := range oddPoints() {
			s := Signed{Key: key}
			if copy(s.Signature[:], r[:]); s.Key.Verify(s.Digest, s.Signature) {
				odd = append(odd, s)
			}
		}
	}
	require.Len(t, odd, 100)
	for _, honest := range []int{100, 300, 800} {
		all := odd[:len(odd):len(odd)]
		for i := range honest {
			key, digest := testKey(i%200), Hash{byte(i), byte(i >> 8)}
			all = append(all, Signed{key.Public(), digest, key.Sign(digest)})
		}
		for name, holds := range equations() {
			require.True(t, holds(all), name)
			all[len(all)-1].Digest[31]++
			require.False(t, holds(all), name)
			all[len(all)-1].Digest[31]--
		}
	}
}
