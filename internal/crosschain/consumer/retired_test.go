package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func TestAHorizonThatMovedOnWithoutALedgerDeletesNoneOfItsReports(t *testing.T) {
	n, quill := start(t, 4)
	quill.Cut = true
	evidence := quill.DoubleSign("v1", 1)
	quill.Offer(evidence)
	n.Pass(provider.Motion{Retire: new(quill.ID())})
	n.RunUntil(chain.Hour, func() bool { return n.Provider.Head().MaturedThrough > quill.Head().MaturedThrough })

	n.Provider.Relay(quill)
	require.NoError(t, quill.MakeBlock())
	require.True(t, quill.Head().Retiring)
	require.Equal(t, []chain.Report{{DoubleSign: evidence.Evidence}}, reports(t, quill))
}
