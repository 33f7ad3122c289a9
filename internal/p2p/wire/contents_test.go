package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestPartsCannotExpandPastTheLimitOfTheirBlock(t *testing.T) {
	tx, err := chain.SignTx(chain.Hash{}, chain.KeyFromSeed([32]byte{}), chain.TxBody{
		Memo: string(make([]byte, chain.MaxMemoBytes)), Operations: []chain.Operation{{Kind: "pay"}},
	})
	require.NoError(t, err)
	sent := &Contents{Txs: slices.Repeat([][]byte{tx.Raw}, chain.MaxBodyBytes/2/len(tx.Raw)-1)}
	raw, tab := sent.Encode(nil), new(Tab)
	require.Less(t, 3*len(raw), chain.MaxBodyBytes, "as sent, three would fit")
	for range 2 {
		got, err := DecodeContents(raw, nil, tab)
		require.NoError(t, err)
		require.Equal(t, sent, got)
	}
	_, err = DecodeContents(raw, nil, tab)
	require.ErrorContains(t, err, "expand past its limit")
}
