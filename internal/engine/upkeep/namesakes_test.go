package upkeep

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

func TestAPageWithTheIdsOfNamesakesIsMadeAgainFromTheBlockLog(t *testing.T) {
	whole := memdisk.New()
	old := restart(t, whole, false, 0)
	var marked chain.TxID
	for height := range 100 {
		var txs []*chain.Tx
		for to := range 30 {
			body := old.payment(to).TxBody
			body.Guard = chain.Guard{Expiry: body.Guard.Expiry - body.Guard.Expiry%chain.Time(chain.Minute), Salt: uint32(height)}
			tx, err := chain.SignTx(old.Genesis.Network, payer, body)
			require.NoError(t, err)
			txs = append(txs, tx)
		}
		old.blockOf(txs...)
		if old.doChores(); height == 50 {
			marked = txs[0].ID
		}
	}
	restart(t, whole, true, 100)
	fs := spoiled(t, whole, marked[:])
	require.Error(t, state.Caught(func() { _, _ = startSoloist(t, fs, true) }))
	// So that nothing can be rebuilt.
	for _, height := range old.Snapshots.Heights() {
		require.NoError(t, fs.Remove(fmt.Sprintf("state-%012d", height)))
	}
	s, err := startSoloist(t, fs, true, old.records...)
	require.NoError(t, err)
	require.False(t, s.HoldsBlocks())
	require.True(t, s.machine.Saved(marked))
}
