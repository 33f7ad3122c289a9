package consumer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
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

func TestAVoteThatShortensThePeriodShortensNoWaitUnderWay(t *testing.T) {
	for name, oneLatePacket := range map[string]bool{"the wait has begun": false, "the exit comes with the vote": true} {
		n, quill := start(t, 4)
		quill.Cut = oneLatePacket
		exit := n.Do("v1", undelegate("v1", 100))
		n.Step()
		n.Pass(provider.Motion{Settings: []provider.SettingChange{{Name: "maturity_period", Value: "3s"}}})
		quill.Cut = false
		n.RunUntil(2*chain.Minute, func() bool { return quill.Head().MaturedThrough >= exit })
		first := slices.IndexFunc(quill.Blocks, func(b *ledgertest.Block) bool { return b.Header.ProviderHeight >= exit })
		require.Equal(t, 60*chain.Second, n.Now.Since(quill.Blocks[first].Header.Time), name)

		n.Run(5 * chain.Second)
		exit = n.Do("v1", undelegate("v1", 100))
		n.Run(4 * chain.Second)
		require.Equal(t, exit, quill.Head().MaturedThrough, "later exits have the new period")
	}
}
