package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
)

func TestPMaturesOnePeriodAfterItsSetFirstSigns(t *testing.T) {
	n, quill := start(t, 4)
	p := n.Do("v1", undelegate("v1", 100))
	n.Step()
	require.Equal(t, p, quill.Head().Header.ProviderHeight)
	n.Run(59 * chain.Second)
	require.Equal(t, p-1, quill.Head().MaturedThrough)
	n.Step()
	require.Equal(t, p, quill.Head().MaturedThrough)
}

func TestAnOutageDoesNotUseUpThePeriod(t *testing.T) {
	for period, blocks := range map[string]uint64{"60s": 60, "1h": 600} {
		n, quill := start(t, 1, "maturity_period", period, "unbonding_period", "1d")
		n.Step()
		first := quill.Head().Header
		n.Now = n.Now.Add(365 * chain.Day)
		n.RunUntil(chain.Hour, func() bool { return quill.Head().MaturedThrough >= first.ProviderHeight })
		require.Equal(t, first.Height+blocks, quill.Head().Height)
	}
}

func TestFastBlocksDoNotShortenThePeriod(t *testing.T) {
	n, quill := start(t, 1)
	n.Step()
	for range 200 {
		require.NoError(t, quill.MakeBlock())
	}
	require.Zero(t, quill.Head().MaturedThrough)
}

func TestMaturityKeepsBoundedStateAndIsNeverEarly(t *testing.T) {
	const period = 3 * 1024 * chain.Second
	n, quill := start(t, 1, "maturity_period", period.String(), "unbonding_period", "1d")
	n.Consumers = n.Consumers[:1]
	n.Run(period + 100*chain.Second)
	entries, _ := quill.StateSize(ledger.ConsumerNamespace)
	require.Less(t, entries, 1040, "P moved in each of over 3,000 blocks")

	// The set after provider block p first signs the consumer's block p+1.
	firstSigned := quill.Blocks[quill.Head().MaturedThrough].Header
	require.Equal(t, quill.Head().MaturedThrough, firstSigned.ProviderHeight)
	require.GreaterOrEqual(t, n.Now.Since(firstSigned.Time), period)
	require.LessOrEqual(t, n.Now.Since(firstSigned.Time), period+period/1024)
}
