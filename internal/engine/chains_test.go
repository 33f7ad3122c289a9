package engine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
)

// neverComes returns the id of a transaction that nobody sends.
func (c *cluster) neverComes() *chain.TxID { return &c.payment(func(*chain.TxBody) {}).ID }

// chainAfter returns payments of which each follows the one before.
func (c *cluster) chainAfter(after *chain.TxID, count int) (txs []*chain.Tx) {
	for range count {
		txs = append(txs, c.payment(func(body *chain.TxBody) { body.After = after }))
		after = &txs[len(txs)-1].ID
	}
	return txs
}

// savedFrom returns the transactions of the blocks from a height on, in order.
func (m *member) savedFrom(height uint64) (raw [][]byte) {
	for ; height <= m.Head().Height; height++ {
		raw = append(raw, must(chain.DecodeBody(must(m.Blocks().Record(height)).Body)).Txs...)
	}
	return raw
}

func TestAChainOfferedBackwardsRunsInOrder(t *testing.T) {
	c := newCluster(t, 4)
	txs := c.chainAfter(nil, 100)
	backwards := slices.Clone(txs)
	slices.Reverse(backwards)
	c.anyBut(c.comingLeader()).take(backwards...)
	_, body := c.requireBlock(4, 0, txs)
	require.Equal(t, rawOf(txs), body.Txs)
}

func TestAChainLargerThanAPoolIsSavedInOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 36,000 transactions on four nodes")
	}
	c := newCluster(t, 4)
	m, txs := c.members[0], c.chainAfter(nil, 36_000)
	// Like a client, it sends again in order whatever the node neither holds nor has saved.
	for saved := 0; saved < len(txs); saved = len(m.savedFrom(4)) {
		for _, admission := range m.submit(rawOf(slices.DeleteFunc(slices.Clone(txs[saved:]), func(tx *chain.Tx) bool { return m.Pending(tx.ID) }))...) {
			require.True(t, admission.Err == nil || admission.Err.Code == engine.RefusedPoolFull, admission.Err)
		}
		require.Less(t, m.Head().Height, uint64(3+15), "%d are saved after 15 s", saved)
		c.reach(m.Head().Height + 1)
	}
	require.True(t, slices.EqualFunc(rawOf(txs), m.savedFrom(4), slices.Equal))
}

func TestTransactionsBehindOneThatNeverComesHarmOnlyTheirSender(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs 32,768 transactions")
	}
	c := newCluster(t, 4)
	m, never := c.members[0], c.neverComes()
	fund := c.payment(func(body *chain.TxBody) {
		body.Operations = []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("carol"), Amount: 10})}
	})
	m.take(fund)
	c.requireBlock(4, 0, []*chain.Tx{fund})
	first := must(chain.SignTx(c.genesis.Network, ledgertest.Key("carol"), c.payments(1)[0].TxBody))
	body := c.payments(1)[0].TxBody
	body.After = &first.ID
	second := must(chain.SignTx(c.genesis.Network, ledgertest.Key("carol"), body))
	m.take(second)

	var parked [][]byte
	for range 32_768 {
		parked = append(parked, c.payment(func(body *chain.TxBody) { body.After = never }).Raw)
	}
	require.Equal(t, engine.RefusedPoolFull, m.submit(parked...)[len(parked)-1].Err.Code)
	require.True(t, m.Pending(second.ID))
	forwarded := m.work.TxsForwarded.Load()
	m.take(first)
	c.requireBlock(5, 0, []*chain.Tx{first, second})
	c.requireBlock(6, 0, nil)
	require.LessOrEqual(t, m.work.TxsForwarded.Load()-forwarded, uint64(2))
}

func TestAChainWhoseHeadHasExpiredLeavesThePoolAndItsSenderIsTold(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	head := c.payment(func(body *chain.TxBody) { body.Guard.Expiry = m.Now().Add(2 * chain.Second) })
	txs := c.chainAfter(&head.ID, 50)
	m.take(txs...)
	c.requireBlock(4, 0, nil)
	require.Equal(t, len(txs), m.Status().PoolTxs)
	c.reach(7)
	require.Zero(t, m.Status().PoolTxs)
	for _, tx := range slices.Backward(txs) {
		require.Equal(t, engine.RefusedAfter, m.submit(tx.Raw)[0].Err.Code)
	}
}

func TestASenderMayFollowTheTransactionThatOpensItsAccount(t *testing.T) {
	c := newCluster(t, 4)
	m, fund := c.members[0], c.payments(1)[0]
	body := c.payments(1)[0].TxBody
	body.After = &fund.ID
	spend := must(chain.SignTx(c.genesis.Network, ledgertest.Key("bob"), body))
	m.take(fund)
	m.take(spend)
	c.reach(5)
	require.Equal(t, [][]byte{fund.Raw, spend.Raw}, m.savedFrom(4))
}
