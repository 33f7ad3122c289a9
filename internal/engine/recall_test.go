package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/mempool"
	"harbor/internal/ledger/ledgertest"
)

// restartRecalling restarts every member, and returns the first, which recalls some transactions. They have no links yet.
func (c *cluster) restartRecalling(txs ...*chain.Tx) *member {
	stopped := c.members
	c.members, c.letters = nil, nil
	for i, old := range stopped {
		old.Stop()
		require.NoError(c.t, old.Close())
		m := must(c.openOn(old.disk, keyOf(i)))
		if i == 0 {
			m.Recall(rawOf(txs))
		}
		m.Start()
		c.members = append(c.members, m)
	}
	return c.members[0]
}

func (c *cluster) linkEachPair() {
	for i, m := range c.members {
		for _, other := range c.members[:i] {
			c.link(m, other)
		}
	}
}

func (m *member) requireSaved(txs ...*chain.Tx) {
	for _, tx := range txs {
		m.cluster.until(func() bool { return !m.Pending(tx.ID) })
		_, _, err := m.Blocks().Find(tx.ID)
		require.NoError(m.cluster.t, err)
	}
}

func TestAHaltedNodeDoesNotRefuseWhatItRecalls(t *testing.T) {
	c, n := newHaltedCluster(t)
	txs := c.payments(2)
	m := c.restartRecalling(txs[0])
	require.True(t, m.Pending(txs[0].ID), "from its start")
	c.linkEachPair()
	c.pass(10 * time.Second)
	admissions := m.submit(rawOf(txs)...)
	require.Nil(t, admissions[0].Err)
	require.Equal(t, engine.RefusedHalted, admissions[1].Err.Code)

	quill := n.Consumer("quill")
	quill.Stopped, n.Now = true, m.Now()
	n.Step()
	require.NoError(t, m.deliver(n.Provider.PacketFor(quill)))
	m.requireSaved(txs[0])
}

func TestRecalledTransactionsAreJudgedOnlyOnceTheBlocksAreReplayed(t *testing.T) {
	c := newCluster(t, 4)
	c.snapshotStep = 1000
	m := c.restartRecalling()
	c.linkEachPair()
	c.reach(4)
	funding := c.payment(func(b *chain.TxBody) {
		b.Operations[0] = payments.Pay.With(payments.Payment{To: ledgertest.Address("newcomer"), Amount: 1000})
	})
	require.Nil(t, m.submit(funding.Raw)[0].Err)
	m.requireSaved(funding)
	fundedAt, body := m.Head().Height, c.payments(1)[0].TxBody
	spending, unfunded := must(chain.SignTx(c.genesis.Network, ledgertest.Key("newcomer"), body)), must(chain.SignTx(c.genesis.Network, ledgertest.Key("nobody"), body))
	forged := c.withForgery(c.payments(1))[0]

	m = c.restartRecalling(funding, spending, unfunded, forged)
	require.Less(t, m.Head().Height, fundedAt)
	require.False(t, m.Pending(forged.ID))
	c.linkEachPair()
	m.requireSaved(funding, spending)
	require.False(t, m.Pending(unfunded.ID))
}

func TestRecalledTransactionsThatFindNoRoomStayHeld(t *testing.T) {
	c := newCluster(t, 4)
	txs := c.payments(3)
	m := c.restartRecalling(txs...)
	c.linkEachPair()
	c.until(func() bool {
		m.Clients().Allow(mempool.Limits{Bytes: 1})
		return m.Clients().Len() > 0
	})
	require.Equal(t, 1, m.Clients().Len())
	for _, tx := range txs {
		require.True(t, m.Pending(tx.ID))
	}
	m.requireSaved(txs...)
}
