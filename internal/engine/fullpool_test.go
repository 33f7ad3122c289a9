package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

func TestAFullNodeRefusesNothingThatItHoldsOrHasSaved(t *testing.T) {
	c := newCluster(t, 4)
	m, saved := c.members[0], c.payments(1)
	m.take(saved...)
	c.requireBlock(4, 0, saved)
	// A backlog's room is the sooner full.
	hand := func(raw ...[]byte) []engine.Admission {
		batch := m.Check(raw, true)
		m.Admit(batch)
		return batch.Admissions
	}
	flood := rawOf(c.payments(40_000))
	require.Nil(t, hand(flood[0])[0].Err)
	last := hand(append(flood, flood[0], saved[0].Raw)...)[len(flood)-1:]
	require.NotNil(t, last[0].Err)
	require.Equal(t, engine.RefusedPoolFull, last[0].Err.Code)
	for _, known := range last[1:] {
		require.Nil(t, known.Err)
		require.True(t, known.Copy)
	}
}

func TestASendersFloodThatOutlastsTheAllowanceShutsNobodyElseOut(t *testing.T) {
	c := newCluster(t, 4)
	m := c.anyBut(c.comingLeader())
	m.take(c.payments(8000)...)
	// The leader has next to no room, so the allowance falls far below what the node holds.
	for _, other := range c.allBut(c.comingLeader()) {
		require.NoError(t, c.comingLeader().hear(other, &wire.Message{Window: &wire.Window{Rate: 1000}}))
	}
	c.reach(4)
	require.NotNil(t, m.submit(c.payments(1)[0].Raw)[0].Err)
	body := chain.TxBody{Ledger: c.genesis.Ledger, Guard: chain.Guard{Expiry: m.Now().Add(chain.Minute)}}
	body.Operations = []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1})}
	m.take(must(chain.SignTx(c.genesis.Network, ledgertest.Key(ledgertest.Validator(0)), body)))
}
