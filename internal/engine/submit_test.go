package engine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

func TestEachBadTransactionIsRefusedByNameAndCostsTheOthersNothing(t *testing.T) {
	c := newCluster(t, 4)
	good := c.payment(func(*chain.TxBody) {})
	badSignature := slices.Clone(c.payment(func(*chain.TxBody) {}).Raw)
	badSignature[len(badSignature)-10]++
	cases := []struct {
		code string
		raw  []byte
	}{
		{engine.RefusedMalformed, good.Raw[:20]},
		{engine.RefusedSignature, badSignature},
		{engine.RefusedLedger, c.payment(func(b *chain.TxBody) { b.Ledger = 7 }).Raw},
		{engine.RefusedExpired, c.payment(func(b *chain.TxBody) { b.Guard.Expiry = ledgertest.Epoch }).Raw},
		{engine.RefusedExpiryTooFar, c.payment(func(b *chain.TxBody) { b.Guard.Expiry = ledgertest.Epoch.Add(chain.Hour) }).Raw},
		{engine.RefusedOperation, c.payment(func(b *chain.TxBody) { b.Operations[0].Kind = "steal" }).Raw},
		{engine.RefusedUnknownSender, must(chain.SignTx(c.genesis.Network, ledgertest.Key("nobody"), good.TxBody)).Raw},
	}
	batch := [][]byte{good.Raw}
	for _, each := range cases {
		batch = append(batch, each.raw)
	}
	admissions := c.members[0].submit(batch...)
	require.Nil(t, admissions[0].Err)
	for i, each := range cases {
		require.Equal(t, each.code, admissions[i+1].Err.Code)
	}
	c.reach(4)
	require.EqualValues(t, 1, c.members[0].Head().Header.TxCount)
}

func TestAHaltedNodeSaysHowToLearnWhetherItsLedgerIsRetired(t *testing.T) {
	c, _ := newConsumerCluster(t)
	m := c.members[0]
	c.pass((m.Head().LeaseEnd + 1).Since(m.Now()).Std())
	refusal := m.submit(c.payment(func(*chain.TxBody) {}).Raw)[0].Err
	require.Equal(t, engine.RefusedHalted, refusal.Code)
	require.Contains(t, refusal.Detail, "unless the provider has retired it")
	require.Contains(t, refusal.Detail, `the query "ledger" with {"id": 1}`)
}

func TestATransactionSentToEveryNodeAgainAndAgainIsSavedOnce(t *testing.T) {
	c := newCluster(t, 4)
	tx := c.payment(func(*chain.TxBody) {})
	var saved uint32
	for height := uint64(4); height < 8; height++ {
		for _, m := range c.members {
			require.Nil(t, m.submit(tx.Raw)[0].Err)
		}
		c.reach(height)
		saved += c.members[0].Head().Header.TxCount
		require.False(t, c.members[0].Pending(tx.ID))
	}
	require.EqualValues(t, 1, saved)
}

func TestATransactionIsForwardedAgainUntilItIsSaved(t *testing.T) {
	c := newCluster(t, 4)
	c.nextProposal()
	tx := c.payment(func(*chain.TxBody) {})
	entry := c.anyBut(c.leaderAt(4), c.leaderAt(5))
	require.Nil(t, entry.submit(tx.Raw)[0].Err)
	c.loses = func(_ letter, m *wire.Message) bool { return m.Forward != nil }
	c.reach(5)
	require.True(t, entry.Pending(tx.ID))
	c.loses = nil
	c.reach(7)
	height, _, err := entry.Blocks().Find(tx.ID)
	require.NoError(t, err)
	require.LessOrEqual(t, height, uint64(7))
}

func TestANodeThatAThirdSaysIsBehindRefusesTransactionsAndDeliveries(t *testing.T) {
	c := newCluster(t, 4)
	m, ahead := c.members[0], &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 50}}}
	require.NoError(t, m.hear(1, ahead))
	require.True(t, m.CaughtUp(), "a quarter of the power may be lying")
	require.NoError(t, m.hear(2, ahead))
	require.Equal(t, engine.RefusedCatchingUp, m.submit(c.payment(func(*chain.TxBody) {}).Raw)[0].Err.Code)
	require.ErrorIs(t, m.deliver(&chain.Delivery{}), engine.ErrCatchingUp)
	require.False(t, m.Status().Signing)
}
