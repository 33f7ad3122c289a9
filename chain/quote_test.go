package chain_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestARefusalRepeatsNoPrivateKey(t *testing.T) {
	for seed := range byte(200) {
		key := fmt.Sprintf("%x", sha256.Sum256([]byte{seed}))
		for _, text := range []string{key, "0x" + key, key[:63], key + "\n"} {
			_, err := chain.ParseAddress(text)
			require.NotContains(t, fmt.Sprint(err, chain.CheckName(text)), key[:8])
		}
	}
	_, err := chain.ParseAddress("alice")
	require.ErrorContains(t, err, `"alice"`)
}
