package crosschain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

// One packet brings graver evidence, and then downtime whose slash lies between the ban's old one and its new.
func TestTheModelExcusesDowntimeWhileARaiseWaits(t *testing.T) {
	penalties := penaltiesWhileARaiseWaits(t, 10*chain.Percent)
	require.Len(t, penalties, 1)
	require.EqualValues(t, 15_000, penalties[0].Stake)
}

func TestTheModelPunishesGraverDowntimeAfterTheRaise(t *testing.T) {
	require.Len(t, penaltiesWhileARaiseWaits(t, 12*chain.Percent), 2)
}

func penaltiesWhileARaiseWaits(t *testing.T, downtimeSlash chain.Fraction) []*stakemodel.Penalty {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Accounts: users, Consumers: []string{"quill"}}
	config.Fee = 1
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DoubleSignSlash = 10, downtimeSlash, 11*chain.Percent
	n := ledgertest.New(t, config)
	m, quill := newModel(t, n, config.Stakes, []string{"alice", "bob", "carol", "v0", "v1", "v2", "v3", "v4", "v5", "v6"}), n.Consumer("quill")
	run := func(steps int) {
		for range steps {
			n.Step()
			m.observe()
		}
	}
	doubleSign := func(to *ledgertest.Ledger, height uint64) {
		delivery, providerHeight := quill.DoubleSign("v1", height), quill.Blocks[height-1].Header.ProviderHeight
		m.offences[delivery.Evidence.First.Signature] = offence{validator: "v1", providerHeight: providerHeight, anchoredAt: providerHeight}
		to.Offer(delivery)
	}
	n.Provider.Send("alice", ledgertest.Delegate("v1", 5000))
	run(5)
	quill.Cut, quill.Absent = true, []string{"v1"}
	doubleSign(n.Provider, 1)
	doubleSign(quill, quill.Head().Height)
	run(15)
	quill.Cut = false
	run(10)
	return m.stake.Penalties()
}
