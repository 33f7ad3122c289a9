package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
)

func TestOnlyALineThatMovedFundsHasAChangeAndABalance(t *testing.T) {
	line := func(kind string, change int64, holdings ...client.Holding) string {
		event := client.Event{Event: chain.Event{Kind: kind, Amount: 1500}}
		return describeEntry(client.Entry{Event: event, Change: change, Balance: 70, Holdings: holdings}, nil)
	}
	require.Regexp(t, ` -1,500  fee 1,500; balance 70$`, line(chain.EventFee, -1500))
	require.Regexp(t, ` {14}undelegate 1,500$`, line("undelegate", 0))
	require.Regexp(t, ` \+1,500  asset:moved .*; balance 1,600 of asset 2$`, line(chain.EventAssetMoved, 0, client.Holding{Asset: 2, Change: 1500, Balance: 1600}))
	require.Regexp(t, `; balance 70 and 100 of asset 2$`, line(client.OpeningBalance, 0, client.Holding{Asset: 2, Balance: 100}))
}
