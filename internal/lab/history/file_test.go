package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

var quill = chain.Domain{Network: chain.Hash{1}, Ledger: 1}

func written(t testing.TB, txs int) []byte {
	path := filepath.Join(t.TempDir(), "history")
	w, err := Create(path, 7)
	require.NoError(t, err)
	for i := range txs {
		w.Tx(quill, Tx{Key: Key{byte(i), byte(i >> 8)}, Outcome: Succeeded, Height: 300, Index: uint32(i)})
	}
	w.Block(quill, Block{Height: 300, Hash: chain.Hash{9}})
	w.Read(chain.Domain{Network: quill.Network}, Read{MinHeight: 3, Height: 4, Balance: 5})
	require.NoError(t, w.Close())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestJoinedFilesReadAsOneCompactHistory(t *testing.T) {
	first := written(t, 10_000)
	require.Less(t, len(first), 22*10_000)

	ledgers := map[chain.Domain]*Batch{}
	require.NoError(t, decode(bytes.NewReader(append(first, written(t, 5)...)), ledgers))
	require.Len(t, ledgers[quill].Txs, 10_005)
	require.Equal(t, Tx{Key: Key{0x0f, 0x27}, Outcome: Succeeded, Height: 300, Index: 9999}, ledgers[quill].Txs[9999])
	require.Len(t, ledgers[quill].Blocks, 2)
	require.Len(t, ledgers[chain.Domain{Network: quill.Network}].Reads, 2)
	require.EqualValues(t, 7, ledgers[quill].Seed)
}

func TestACutOrForeignFileIsRefused(t *testing.T) {
	data := written(t, 3)
	require.ErrorContains(t, decode(bytes.NewReader(data[:len(data)-1]), map[chain.Domain]*Batch{}), "cut short")
	require.ErrorContains(t, decode(bytes.NewReader([]byte("{}\n\n")), map[chain.Domain]*Batch{}), "does not start")
}

func FuzzDecode(f *testing.F) {
	f.Add(written(f, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		ledgers := map[chain.Domain]*Batch{}
		if decode(bytes.NewReader(data), ledgers) == nil {
			for _, batch := range ledgers {
				require.LessOrEqual(t, batch.size(), len(data))
			}
		}
	})
}
