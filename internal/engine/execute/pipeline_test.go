package execute

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// Parts of these sizes are hashed and packed beside the worker, and those of the plain ledger are not.
func TestALargeBlockIsStoredAndHashedAsIfRunOneByOne(t *testing.T) {
	const accounts, txs = 20_000, 3*stepTxs + 7
	r, plain, late := newRig(t, accounts), newRig(t, accounts), newRig(t, accounts)
	for height := uint64(1); height <= 4; height++ {
		r.runBlock(r.parts(txs, int(height)*2), height%2 == 0)
		plain.runBlock(plain.parts(txs, 100), true)
		require.Equal(t, plain.machine.Head().Header, r.machine.Head().Header)

		record, err := r.config.Blocks.Record(height)
		require.NoError(t, err)
		require.EqualValues(t, txs, record.Header.TxCount)
		require.Equal(t, record.Header.Body, chain.HashBody(record.Body))
		require.Equal(t, record.Header.Results, chain.NewResultTree(record.Results).Root())
		late.save(&chain.Block{Header: record.Header, Body: record.Body})
	}
	// The newest are cached, so only the first surely comes from the disk.
	want, err := plain.config.Blocks.Record(1)
	require.NoError(t, err)
	for _, each := range []*rig{r, late} {
		each.runBlock(each.parts(10, 1), false)
		got, err := each.config.Blocks.Record(1)
		require.NoError(t, err)
		require.True(t, slices.Equal(want.Body, got.Body) && slices.EqualFunc(want.Results, got.Results, slices.Equal))
	}
}
