package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func realSettings(c *ledgertest.Config) { c.Settings = chain.DefaultSettings() }

func TestFreshFeesAndABacklogKeepTheirOwnPaceAtAnyBlockInterval(t *testing.T) {
	const backlog, fresh = 1_000_000, 1_000_000
	for _, interval := range []string{"200ms", "1s", "10s"} {
		t.Run(interval, func(t *testing.T) {
			w := newWorld(t, stakes(1000), consumers("quill"), realSettings, setting("block_interval", interval))
			quill, block := w.Consumer("quill"), w.overview().Settings.BlockInterval
			quill.Cut = true
			quill.Send("bob", give(backlog))
			w.Run(250 * chain.Second)
			quill.Cut = false
			w.Run(3 * block)
			span := 35*chain.Second + 5*block
			earnedInSpan := func() uint64 {
				before := w.earned("v0", "quill")
				w.Run(span)
				return w.earned("v0", "quill") - before
			}
			pace := earnedInSpan()
			require.Positive(t, pace)
			quill.Send("alice", give(fresh))
			require.InDelta(t, pace+fresh, earnedInSpan(), 1000)
			require.InDelta(t, pace, earnedInSpan(), 1000)
		})
	}
}

func TestAPaymentToThePoolIsSharedAtOnceAndHurriesNoFees(t *testing.T) {
	const fees, gift = 1_000_000, 500_000
	w := newWorld(t, stakes(1000), consumers("quill"), realSettings)
	quill := w.Consumer("quill")
	quill.Send("bob", give(fees))
	w.RunUntil(chain.Minute, func() bool { return w.earned("v0", "quill") > 0 })
	perBlock := w.earned("v0", "quill")
	quill.Send("alice", app.SendTransfer.With(app.Remittance{To: chain.FeePool, Asset: quill.ID(), Amount: gift}))
	w.Run(3 * chain.Second)
	require.InDelta(t, gift+4*perBlock, w.earned("v0", "quill"), 10)
}
