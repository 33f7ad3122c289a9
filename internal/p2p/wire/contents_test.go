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

func TestABodyExpandsOnlyToWhatItsHeaderNames(t *testing.T) {
	tx, err := chain.SignTx(chain.Hash{}, chain.KeyFromSeed([32]byte{}), chain.TxBody{Operations: []chain.Operation{{Kind: "pay"}}})
	require.NoError(t, err)
	body := (&chain.Body{Attendance: &chain.Certificate{Signatures: make([]chain.Signature, 2)}, Txs: slices.Repeat([][]byte{tx.Raw}, 50)}).Encode()
	header, sent := &chain.Header{Body: chain.HashBody(body)}, CompactBody(body)
	require.Less(t, len(sent), len(body)*3/4)
	got, fits := ExpandBody(sent, header)
	require.True(t, fits)
	require.Equal(t, body, got)

	sent[len(sent)-1]++
	_, fits = ExpandBody(sent, header)
	require.False(t, fits)
}
