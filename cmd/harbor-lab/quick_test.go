package main

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
)

func TestQuickBlocksOutlastFaultsAndAVoteOnRealProcesses(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Consumers, start.Accounts, start.BlockGap = 1, 200, 70
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	harbor := func(line string) string {
		out, err := exec.CommandContext(t.Context(), start.Program, append(strings.Fields(line), "--home", string(h))...).CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}

	auditing, sent := []string{"audit"}, 0
	load := func(name string) {
		t.Helper()
		report := must[figures.Report](t, h, "load", "--ledger", "quill", "--rate", "100", "--duration", "3s", "--drain", "2m", "--history", h.Path(name))
		require.EqualValues(t, 300, report.Ledger("quill").Saved, name)
		auditing, sent = append(auditing, "--history", h.Path(name)), sent+300
	}
	load("all-up")
	must[any](t, h, "fault", "pause", "--validator", "v1", "--ledger", "quill")
	load("one-frozen")
	must[any](t, h, "fault", "restart", "--validator", "v1", "--ledger", "quill")

	for _, validator := range []string{"v0", "v1", "v2"} {
		harbor("consumer upgrade quill --block-gap 120ms --from " + validator)
	}
	harbor("consumer launch fast --app payments --from alice --fund alice=100 --block-gap 50ms")
	harbor("pay --ledger fast --from alice --to bob --amount 5")
	require.Regexp(t, `Block gap +50ms`, harbor("consumer show fast"))
	require.Regexp(t, `Block gap +120ms`, harbor("consumer show quill"))
	harbor("transfer send --ledger quill --to-ledger fast --from alice --to bob --amount 7")
	load("after-the-vote")

	checked := must[audit.Report](t, h, auditing...)
	require.EqualValues(t, sent, checked.Checked(audit.ReceiptsKept))
	requireAttendanceOfFullBlocks(t, h)
}

// requireAttendanceOfFullBlocks holds on a busy machine too, where the ledger may have made no quick block at all.
func requireAttendanceOfFullBlocks(t *testing.T, h home.Home) {
	nodes, err := devnet.Control(h, "v0").Nodes(t.Context())
	require.NoError(t, err)
	var service harborv1.LedgerServiceClient
	for _, node := range nodes {
		if node.Ledger == "quill" {
			service = harborv1.NewLedgerServiceClient(http.DefaultClient, node.API)
		}
	}
	attendance, err := service.GetAttendance(t.Context(), &harborv1.GetAttendanceRequest{})
	require.NoError(t, err)
	full := 0
	for height := attendance.FromHeight; height <= attendance.ToHeight; height++ {
		block, err := service.GetBlock(t.Context(), &harborv1.GetBlockRequest{Height: height})
		require.NoError(t, err)
		if height == 1 || block.Attendance != nil {
			full++
		}
	}
	t.Logf("%d of %d blocks are full", full, attendance.ToHeight+1-attendance.FromHeight)
	require.Len(t, attendance.Validators[0].Marks, full)
}
