package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

// offendAfterHalt has v2 double-sign in quill's first block after a halt's hand-over, which anchors the evidence.
func (r *rig) offendAfterHalt() *chain.Delivery {
	n, quill := r.network, r.quill.ledger
	n.Provider.Cut, quill.Cut = false, true
	n.Run(80 * chain.Second)
	last := quill.Head().Height
	n.Provider.Relay(quill)
	n.RunUntil(10*chain.Second, func() bool { return quill.Head().Height > last })
	return quill.DoubleSign("v2", quill.Head().Height+1)
}

func (r *rig) passHorizon(providerHeight uint64) {
	r.network.RunUntil(5*chain.Minute, func() bool { return r.network.Provider.Head().MaturedThrough > providerHeight })
}

func TestDetectedEvidenceOfTheFirstBlockAfterAHaltOutlivesItsAnchor(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve()
		r.quill.change(func() {
			offence := r.offendAfterHalt()
			r.quill.ledger.Cut = false
			r.passHorizon(offence.Evidence.Anchor.Header.ProviderHeight)
			require.ErrorIs(t, r.network.Provider.Try(offence), history.ErrTooOld)
			r.quill.evidence = []*chain.Evidence{offence.Evidence}
		})
		r.serve(r.quill)
		r.steps(2)
		require.True(t, r.banned("v2"))
	})
}

func TestARetiredLedgersRecordOfTheFirstBlockAfterAHaltOutlivesItsAnchor(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve()
		quill := r.quill.ledger
		var record provider.Ledger
		r.quill.change(func() {
			offence := r.offendAfterHalt()
			quill.Offer(offence)
			r.network.Pass(provider.Motion{Retire: new(quill.ID())})
			r.passHorizon(offence.Evidence.Anchor.Header.ProviderHeight)
			require.ErrorIs(t, r.network.Provider.Try(offence), history.ErrTooOld)
			record = ledgertest.Ask(r.network.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
		})
		r.SetConsumers(map[chain.LedgerID]relay.Node{quill.ID(): relay.Retired{Node: r.quill, Reports: record.Reports, At: record.Deadline.Height}})
		r.steps(2)
		require.True(t, r.banned("v2"))
	})
}

func TestEvidenceThatTheHorizonHasPassedIsNotOffered(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.steps(3)
		r.provider.change(func() {
			r.network.Provider.Cut = false
			offence := r.network.Provider.DoubleSign("v2", 2)
			r.passHorizon(2)
			r.provider.evidence, r.provider.leading = []*chain.Evidence{offence.Evidence}, true
		})
		r.serve()
		r.steps(1)
		calls, deliveries := r.provider.counts()
		r.steps(5)
		laterCalls, laterDeliveries := r.provider.counts()
		require.Equal(t, []int{calls, deliveries}, []int{laterCalls, laterDeliveries})
	})
}

func TestEvidenceAfterAHandOverThatNoBlockFollowsOutlivesItsAnchor(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve()
		quill := r.quill.ledger
		r.quill.change(func() {
			offence := r.offendAfterHalt()
			quill.Stopped, quill.Cut = true, false
			r.network.Pass(provider.Motion{Retire: new(quill.ID())})
			r.passHorizon(offence.Evidence.Anchor.Header.ProviderHeight)
			r.quill.evidence = []*chain.Evidence{offence.Evidence}

			// Paid signers could certify any other header.
			other, anchor := *offence.Evidence, *offence.Evidence.Anchor
			other.Anchor, anchor.Header.Time = &anchor, anchor.Header.Time+1
			require.ErrorIs(t, r.network.Provider.Try(&chain.Delivery{Evidence: &other}), history.ErrTooOld)
		})
		r.serve(r.quill)
		r.steps(2)
		require.True(t, r.banned("v2"))
	})
}
