package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachFoldedNonceHasATrailToTheRoot(t *testing.T) {
	var nonces []Hash
	for count := range 150 {
		nonces = append(nonces, Hash{byte(count), 1})
		fold := FoldOf(nonces)
		for i, nonce := range nonces {
			require.Equal(t, fold.Root(), fold.Trail(i).From(nonce))
			require.NotEqual(t, fold.Root(), fold.Trail(i).From(Hash{}))
		}
	}
}
