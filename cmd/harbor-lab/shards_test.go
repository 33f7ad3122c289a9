package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/usage"
)

// A block of a second's load has about 110 KiB.
const shardedValidators, shardedRate, shardedSeconds = 7, 800, 5

// `make race` runs this too, and its nodes are then built with the race detector.
func TestShardedBlocksAreSavedOnRealProcesses(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Validators, start.Consumers, start.Accounts = shardedValidators, 1, 1000
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer requireNoRace(t, h)
	defer running.Stop()

	auditing, sent := []string{"audit"}, 0
	load := func(name string) {
		t.Helper()
		report := must[figures.Report](t, h, "load", "--ledger", "quill", "--rate", fmt.Sprint(shardedRate),
			"--duration", fmt.Sprint(shardedSeconds, "s"), "--drain", "2m", "--history", h.Path(name))
		require.EqualValues(t, shardedRate*shardedSeconds, report.Ledger("quill").Saved, name)
		auditing, sent = append(auditing, "--history", h.Path(name)), sent+shardedRate*shardedSeconds
	}
	load("all-up")
	requireShards(t, h)

	// Frozen relayers are dealt shards that they never pass on, so the others need the spare ones.
	must[any](t, h, "fault", "pause", "--validator", "v1", "--validator", "v2", "--ledger", "quill")
	load("two-frozen")
	must[any](t, h, "fault", "restart", "--validator", "v1", "--validator", "v2", "--ledger", "quill")

	// Now no block is final unless those two have fetched what they missed, and join shards again.
	must[any](t, h, "fault", "kill", "--validator", "v3", "--validator", "v4", "--ledger", "quill")
	load("two-others-dead")
	must[any](t, h, "fault", "restart", "--validator", "v3", "--validator", "v4", "--ledger", "quill")

	checked := must[audit.Report](t, h, auditing...)
	require.EqualValues(t, sent, checked.Checked(audit.ReceiptsKept))
}

// requireShards is the one check that the first load's blocks travelled in shards, to every node.
func requireShards(t *testing.T, h home.Home) {
	t.Helper()
	nodes, err := devnet.Nodes(t.Context(), h)
	require.NoError(t, err)
	for _, node := range nodes {
		if node.Ledger == "quill" {
			shards, err := usage.Metric(t.Context(), node.API, "harbor_shards_received_total")
			require.NoError(t, err)
			require.Greater(t, shards, float64(shardedSeconds), "the node at %s", node.API)
		}
	}
}

// requireNoRace reads the validators' logs, since a node carries on after reporting a race.
func requireNoRace(t *testing.T, h home.Home) {
	t.Helper()
	logs, err := filepath.Glob(h.Path("devnet", "*", "validator.log"))
	require.NoError(t, err)
	require.Len(t, logs, shardedValidators)
	for _, path := range logs {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(text), "DATA RACE", path)
	}
}
