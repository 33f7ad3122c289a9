package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func status(n *ledgertest.Network, validator string) string {
	return ledgertest.Ask(n.Provider, provider.ValidatorQuery, provider.ValidatorName{Validator: validator}).Status
}

func TestRecordedEvidenceBansInTheProvidersNextBlock(t *testing.T) {
	for name, height := range map[string]uint64{"the first height": 1, "a past height": 3, "the height being voted on": 5} {
		n, quill := start(t, 4)
		for range 3 {
			n.Do("alice", delegate("v2", 10))
		}
		evidence := quill.DoubleSign("v2", height)
		if height == 1 {
			evidence.Evidence.Anchor = nil
		}
		quill.Offer(evidence)
		n.Step()
		require.Equal(t, []chain.Report{{DoubleSign: evidence.Evidence}}, reports(t, quill), name)
		n.Step()
		require.Equal(t, provider.StatusBanned, status(n, "v2"), name)
	}
}

func TestAFloodLeavesOneEntryForEachOffenderAndP(t *testing.T) {
	n, quill := start(t, 4)
	quill.Cut = true
	n.Run(20 * chain.Second)
	for height := range uint64(20) {
		quill.Offer(quill.DoubleSign("v1", height+1), quill.DoubleSign("v2", height+1))
	}
	n.Step()
	require.Equal(t, uint64(4), quill.Head().Log.Length, "block 1 has one P, and the rest another")

	junk := quill.DoubleSign("v1", 9)
	junk.Evidence.First.Signature[0]++
	require.ErrorIs(t, quill.Try(junk), ledger.ErrRedundant, "no signature of a repeat is read")
}

func TestOneKeyCannotFillTheOutboxNorKeepANewOffenceOut(t *testing.T) {
	n, quill := start(t, 4, "unbonding_period", "1h", "maturity_period", "1h")
	for range 230 {
		n.Step()
	}
	quill.Cut = true
	for range 12 {
		for height := range uint64(160) {
			quill.Offer(quill.DoubleSign("v1", height+1))
		}
		n.Step()
	}
	require.Equal(t, uint64(128), quill.Head().Log.Length)
	require.ErrorIs(t, quill.Try(quill.DoubleSign("v1", 160)), consumer.ErrTooOld)
	require.NoError(t, quill.Try(quill.DoubleSign("v2", 1)))

	fresh := quill.DoubleSign("v1", quill.Head().Height)
	quill.Offer(fresh)
	n.Step()
	require.Equal(t, chain.Report{DoubleSign: fresh.Evidence}, reports(t, quill)[128])
	require.ErrorIs(t, quill.Try(fresh), ledger.ErrRedundant)
	require.ErrorIs(t, quill.Try(quill.DoubleSign("v1", 1)), consumer.ErrTooOld, "what made room does not come back")
}

func TestUnderTheSecondRulesOnlyAGraverOffencePassesAFullOutbox(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: chain.AssetRules})
	quill := n.Consumer("quill")
	n.Run(40 * chain.Second)
	n.Do("alice", delegate("v1", 400))
	n.Step()
	graver := quill.DoubleSign("v1", quill.Head().Height)
	quill.Cut = true
	for height := range uint64(32) {
		if quill.Offer(quill.DoubleSign("v1", height+1)); height%16 == 15 {
			n.Step()
		}
	}
	require.ErrorIs(t, quill.Try(quill.DoubleSign("v1", 35)), ledger.ErrRedundant)
	quill.Offer(graver)
	n.Step()
	require.Equal(t, chain.Report{DoubleSign: graver.Evidence}, reports(t, quill)[32])
}

func TestOneBlocksReportsFitAPacketWithTheLargestSet(t *testing.T) {
	n, quill := start(t, chain.MaxValidators, "max_validators", "256")
	for i := range chain.MaxBlockDeliveries {
		quill.Offer(quill.DoubleSign(ledgertest.Validator(i), 1))
	}
	n.Step()
	packet := quill.PacketFor(n.Provider)
	require.Len(t, packet.Packet.Entries, 16)
	require.Less(t, len(codec.Encode(packet)), chain.MaxPacketBytes)
	require.NoError(t, quill.Try(quill.DoubleSign("v16", 1)), "the rest can go in the next block")
}

func TestAFlawedCopyCannotKeepSoundEvidenceOut(t *testing.T) {
	n, quill := start(t, 4)
	sound := quill.DoubleSign("v1", 1)
	badAnchor, badVote := copyOf(t, sound), copyOf(t, sound)
	badAnchor.Evidence.Anchor.Certificate.Signatures[0][0]++
	badVote.Evidence.Second.Signature[0]++
	elsewhere := n.Consumer("tessel").DoubleSign("v1", 1)
	relabelled := copyOf(t, elsewhere)
	relabelled.Evidence.Ledger = quill.ID()
	quill.Offer(badAnchor, badVote, elsewhere, relabelled, sound)
	n.Step()
	require.Equal(t, []chain.Report{{DoubleSign: sound.Evidence}}, reports(t, quill))
}

func TestEvidenceIsRecordedUntilTheAcknowledgementPassesItsP(t *testing.T) {
	n, quill := start(t, 4)
	n.Run(70 * chain.Second)
	// Block h is signed by the stake after provider block h−1.
	matured := quill.Head().MaturedThrough
	require.NoError(t, quill.Try(quill.DoubleSign("v1", matured+1)))
	require.ErrorIs(t, quill.Try(quill.DoubleSign("v1", matured)), consumer.ErrTooOld)
}

func TestPastSetsAreBoundedAndOlderEvidenceStillCountsOnTheProvider(t *testing.T) {
	n, quill := start(t, 4, "maturity_period", "1h", "unbonding_period", "2h")
	for range 200 {
		n.Do("alice", delegate("v1", 1))
	}
	sets, _ := quill.StateSize(ledger.ConsumerNamespace + "sets/")
	require.Equal(t, 128, sets)
	require.NoError(t, quill.Try(quill.DoubleSign("v1", 100)))
	require.ErrorIs(t, quill.Try(quill.DoubleSign("v1", 10)), consumer.ErrTooOld)
	require.NoError(t, n.Provider.Try(quill.DoubleSign("v1", 10)))
}

func TestAHandOverMayCarryEvidence(t *testing.T) {
	n, quill := start(t, 4)
	quill.Cut = true
	n.Run(40 * chain.Second)
	evidence := quill.DoubleSign("v1", quill.Head().Height+1)
	quill.Offer(evidence)
	require.ErrorIs(t, quill.MakeBlock(), ledger.ErrHalted, "evidence alone makes no hand-over")
	quill.Offer(evidence)
	n.Provider.Relay(quill)
	require.NoError(t, quill.MakeBlock())
	require.Len(t, reports(t, quill), 1)
}

func TestAnEntryIsDroppedOnlyAfterTheProviderHasReadIt(t *testing.T) {
	n, quill := start(t, 4)
	n.Run(110 * chain.Second)
	// Updates still come, but nothing goes back.
	quill.Cut = true
	quill.Offer(quill.DoubleSign("v1", quill.Head().Height))
	for range 200 {
		n.Provider.Relay(quill)
		n.Step()
	}
	require.Len(t, reports(t, quill), 1)

	quill.Cut = false
	n.Run(3 * chain.Second)
	require.Equal(t, provider.StatusBanned, status(n, "v1"))
	n.RunUntil(10*chain.Second, func() bool { return len(reports(t, quill)) == 0 })
}

func TestDowntimeIsReportedAfterAWholeWindowOfDuty(t *testing.T) {
	n, quill := start(t, 5, "max_validators", "4", "downtime_window", "100")
	quill.Absent = []string{"v4"}
	n.Run(497 * chain.Second)
	p := n.Do("alice", delegate("v4", 1))
	n.RunUntil(2*chain.Minute, func() bool { return quill.Head().Log.Length > 0 })

	require.Equal(t, uint64(600), quill.Head().Height, "its duty began at 500")
	window := chain.Downtime{Validator: "v4", FirstProviderHeight: p, FirstTime: quill.Blocks[499].Header.Time, Height: 599, ProviderHeight: 598}
	require.Equal(t, []chain.Report{{Downtime: &window}, {Onset: &chain.Onset{Window: window, ProviderHeight: p}}}, reports(t, quill))
	n.Step()
	require.Equal(t, provider.StatusBanned, status(n, "v4"))
}

func TestTheFirstWindowBeginsWhenLaunchGraceEnds(t *testing.T) {
	n, quill := start(t, 4, "launch_grace", "25s", "downtime_window", "20")
	quill.Absent = []string{"v3"}
	n.RunUntil(46*chain.Second, func() bool { return status(n, "v3") == provider.StatusBanned })
	require.Equal(t, ledgertest.Epoch.Add(25*chain.Second), reports(t, quill)[0].Downtime.FirstTime)
}
