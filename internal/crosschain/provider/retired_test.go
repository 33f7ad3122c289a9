package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func (w *world) tip(c *ledgertest.Ledger) provider.Tip {
	return ledgertest.Ask(w.Provider, provider.TipQuery, provider.LedgerRequest{ID: c.ID()})
}

func lastOf(c *ledgertest.Ledger) provider.Tip {
	return provider.Tip{Height: c.Head().Height, Hash: c.Last().Header.Hash()}
}

// relayUntil steps with a real relay, which spares packets, in place of the network's own.
func (w *world) relayUntil(c *ledgertest.Ledger, done func() bool) {
	c.Cut = true
	w.RunUntil(10*chain.Minute, func() bool {
		require.NoError(w.t, relay.Carry(w.t.Context(), c.ID(), c, w.Provider))
		return done()
	})
}

func TestTheLastHeaderOfAStoppedLedgerBecomesItsTipThoughItAcknowledgesNothing(t *testing.T) {
	w := newWorld(t)
	w.follow()
	quill := w.Consumer("quill")
	quill.Cut = true
	w.Run(5 * chain.Second)
	quill.Stopped = true
	w.Pass(retire(quill))
	w.relayUntil(quill, func() bool { return w.ledger("quill").State == provider.StateRetired })
	require.Equal(t, lastOf(quill), w.tip(quill))
	w.Run(5 * chain.Minute)
	require.Equal(t, lastOf(quill), w.tip(quill), "it outlives the horizon")
}

func TestAHeaderThatWasReadUnderOlderRulesIsBroughtOnceMore(t *testing.T) {
	w := newWorld(t, func(c *ledgertest.Config) { c.Rules = chain.FairRules })
	quill := w.Consumer("quill")
	w.Run(70 * chain.Second)
	quill.Stopped = true
	w.relayUntil(quill, func() bool { return w.ledger("quill").ReportedHeight == quill.Head().Height })
	require.Zero(t, w.tip(quill))

	w.Provider.MoveTo = chain.StrictRules
	w.relayUntil(quill, func() bool { return w.tip(quill) == lastOf(quill) })
	again := &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: quill.Last().CertifiedHeader}}
	require.ErrorIs(t, w.Provider.Try(again), ledger.ErrRedundant)
	w.Provider.Replay(func(uint64) bool { return false })
}

func TestARetiredLedgersDowntimeReportIsPunishedWhileItsSignersAreLiable(t *testing.T) {
	w := newWorld(t, setting("unbonding_period", "200s"))
	w.follow()
	quill := w.forge("quill")
	quill.add(w.outage("v1", 1))
	inTime := quill.packet(0)
	quill.add(w.outage("v2", 1))
	tooLate := quill.packet(1)
	retireFully(w.Network, w.Consumer("quill"))

	w.punish(inTime)
	require.Equal(t, provider.OffenceDowntime, w.onlyPenalty("v1").Offence)
	require.Equal(t, inTime.Packet.Header.Hash(), w.tip(w.Consumer("quill")).Hash)
	w.Run(5 * chain.Minute)
	require.ErrorIs(t, w.Provider.Try(tooLate), provider.ErrTooOld)
}

func TestARetiredLedgersTransfersAreLeftToItsSuccessor(t *testing.T) {
	w := newWorld(t, setting("unbonding_period", "200s"))
	w.follow()
	quill := w.Consumer("quill")
	quill.Cut = true
	quill.Send("alice", app.SendTransfer.With(app.Remittance{To: ledgertest.Address("bob"), Asset: quill.ID(), Amount: 5}))
	w.Step()
	withTransfer := quill.PacketFor(w.Provider)
	require.NoError(t, w.Provider.Try(withTransfer))
	retireFully(w.Network, quill)

	require.ErrorContains(t, w.Provider.Try(withTransfer), "only a successor")
	w.relayUntil(quill, func() bool { return w.tip(quill) == lastOf(quill) })
	require.Zero(t, ledgertest.Ask(w.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: quill.ID()}).Received)
}

func TestOnlyALedgerOfWhichNoBlockWasReadIsTakenOverFromItsFirstState(t *testing.T) {
	w := newWorld(t)
	quill, tessel := w.Consumer("quill"), w.Consumer("tessel")
	quill.Stopped = true
	w.Run(70 * chain.Second)
	for _, c := range []*ledgertest.Ledger{quill, tessel} {
		retireFully(w.Network, c)
		launch := w.NewSuccessor(c.Genesis.Name, c)
		launch.HandoverHeight = 0
		w.LaunchAs(launch)
		require.Equal(t, c == quill, lineageOf(w.Network, c).Successor.NoBlocks)
	}
}
