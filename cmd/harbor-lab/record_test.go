package main

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/breakdown"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/record"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

func TestARecordOutlastsARestartAndSingleCallsPassTheAudit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a record is read from /proc")
	}
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Consumers, start.Accounts = 1, 200
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	recorded := make(chan error, 1)
	go func() { recorded <- record.Run(ctx, h, h.Path("host"), "here") }()
	awaitVote := func(after time.Time) (heights []uint64) {
		require.Eventually(t, func() bool {
			nodes, _ := stages.Load(h.Path("host.traces"))
			machines, _ := usage.Load(h.Path("host.usage"))
			i := slices.IndexFunc(nodes, func(n stages.Node) bool { return n.Validator == "v1" && n.Ledger == "quill" })
			if i < 0 || len(machines) == 0 || len(machines[1].Seconds) == 0 {
				return false
			}
			hasVoted := false
			heights = nil
			for _, b := range nodes[i].Blocks {
				heights, hasVoted = append(heights, b.Height), hasVoted || b.Prepared.Std().After(after)
			}
			return hasVoted && machines[1].Seconds[len(machines[1].Seconds)-1].End.Std().After(after)
		}, 3*time.Minute, 100*time.Millisecond)
		return heights
	}

	load := must[figures.Report](t, h, "load", "--ledger", "quill", "--climb", "20,40", "--duration", "2s", "--bound", "1m", "--single-calls",
		"--history", h.Path("history"))
	require.EqualValues(t, 120, load.Ledger("quill").Saved)
	require.EqualValues(t, 40, load.Climb.Highest.Rate)
	require.EqualValues(t, 120, new(must[audit.Report](t, h, "audit", "--history", h.Path("history"))).Checked(audit.ReceiptsKept))

	before := awaitVote(time.Now())
	must[any](t, h, "fault", "restart", "--validator", "v1", "--ledger", "quill")
	require.Subset(t, awaitVote(time.Now().Add(2*time.Second)), before)
	stop()
	require.NoError(t, <-recorded)

	table := must[struct{ Time breakdown.Table }](t, h, "report", h.Path("host.traces"), h.Path("host.usage")).Time
	require.Equal(t, start.Validators, table.Machines.Count)
	require.Positive(t, table.Limit.Rate)
	require.True(t, slices.ContainsFunc(table.Returns, func(r breakdown.Return) bool { return r.Validator == "v1" && r.VotedAfterMs != nil }))
}
