package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
)

func TestValidatorsAreToldToVoteOutADeadConsumerWhichFreesWithdrawalsAndSparesNoOffender(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set block_interval=200ms --set unbonding_period=20s --set maturity_period=4s --set trust_period=18s --detach")
	withdrawals := func(account string) []provider.Withdrawal {
		return ask[provider.AccountStake](s, "harbor stake show "+account).Withdrawals
	}
	funds := func() uint64 { return ask[struct{ Balance uint64 }](s, "harbor balance v3 --ledger provider").Balance }

	quill := api.Dial(http.DefaultClient, s.status("v0").Nodes[1].API)

	// Quill records an offence that no relay carries, and stops for good. The offender takes its stake out.
	s.run("harbor-lab fault relay-stop")
	isRecorded := func() bool {
		newest, err := quill.GetHeader(t.Context(), &harborv1.GetHeaderRequest{})
		return err == nil && newest.GetBlock().GetHeader().GetLog().GetLength() > 0
	}
	// Nodes look for conflicts only among their last few heights, and those pass in under 2 s here.
	// Votes that were surely in time must be recorded. Others are no test of the nodes, so v3 offends again.
	eventually(t, "the two votes come in time", func() bool {
		offence := ask[struct{ Height, Peers uint64 }](s, "harbor-lab fault double-sign --validator v3 --ledger quill")
		return offence.Peers == 3 && max(s.report("v0", 1).Height, s.report("v1", 1).Height) <= offence.Height+5 || isRecorded()
	})
	eventually(t, "quill records it", isRecorded)
	s.run("harbor validator hold v2 --ledger quill")
	s.run("harbor validator hold v3 --ledger quill")
	s.run(fmt.Sprint("harbor stake undelegate --from v3 --validator v3 --amount ", devnet.EvenStake))
	before := funds()

	const command = "`harbor consumer retire quill`"
	eventually(t, "the log names the vote", func() bool { return strings.Contains(readText(devnet.LogPath(s.home, "v0")), command) })
	require.Contains(t, s.run("harbor stake show v3"), command)
	require.Contains(t, s.run("harbor consumer show quill"), command)
	require.Contains(t, get(s.status("v0").Nodes[0].API+"/metrics"), "\nharbor_retire_vote_left_seconds{consumer=\"quill\"")
	s.withinBlocks(400, 0, "only quill holds the withdrawal", func() bool { return withdrawals("v3")[0].Reason == provider.ReasonConsumers })
	require.Nil(t, withdrawals("v3")[0].Latest)

	for _, voter := range []string{"v0", "v1", "v2"} {
		s.run("harbor consumer retire quill --from " + voter)
	}
	require.NotContains(t, s.run("harbor stake show v3"), command)
	s.run("harbor-lab fault relay-start")
	s.withinBlocks(400, 0, "the withdrawal is paid", func() bool { return len(withdrawals("v3")) == 0 })
	require.EqualValues(t, devnet.EvenStake*95/100, funds()-before)
	require.Equal(t, provider.StateRetired, ask[provider.Ledger](s, "harbor consumer show quill").State)
}
