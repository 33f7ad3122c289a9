package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
)

func TestAWitnessHasAWholeUnbondingPeriodToReportAnOffenceLateInAHalt(t *testing.T) {
	w := newWorld(t, setting("retire_after", "never"), setting("unbonding_period", "5m"))
	quill := w.Consumer("quill")
	w.Run(5 * chain.Second)
	quill.Cut = true
	w.Run(5 * chain.Minute)
	offence := quill.DoubleSign("v2", quill.Head().Height+1)
	quill.Cut = false
	w.Run(4 * chain.Minute)
	knownbug.Expect(t, "evidence-expires-early-after-halt", func(t require.TestingT) {
		require.NoError(t, w.Provider.Try(offence))
	})
}
