package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/scenario"
)

// run runs harbor-lab with --json on a home, and returns its output and its line of failure.
func run(ctx context.Context, h home.Home, arguments ...string) (out []byte, failure string) {
	var stdout, stderr bytes.Buffer
	l := lab{&console.Console{Out: &stdout, Err: &stderr}}
	l.Run(ctx, l.root(), append([]string{"--json", "--home", string(h)}, arguments...))
	return stdout.Bytes(), stderr.String()
}

func must[T any](t *testing.T, h home.Home, arguments ...string) (value T) {
	t.Helper()
	out, failure := run(t.Context(), h, arguments...)
	require.Empty(t, failure, "%s", out)
	require.NoError(t, json.Unmarshal(out, &value))
	return value
}

func refused(t *testing.T, h home.Home, line, cause string) {
	t.Helper()
	out, failure := run(t.Context(), h, strings.Fields(line)...)
	require.Empty(t, out, line)
	require.Contains(t, failure, cause, line)
	require.Equal(t, 1, strings.Count(failure, "\n"), line)
}

func buildHarbor(t *testing.T) string {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	bin := t.TempDir()
	require.NoError(t, devnettest.Build(bin, "harbor/cmd/harbor"))
	return filepath.Join(bin, "harbor")
}

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, os.WriteFile(h.Path("junk"), []byte("junk!"), 0o600))
	for line, cause := range map[string]string{
		"load":                              "has no network",
		"load --start tomorrow":             "neither an RFC 3339 time nor Unix seconds",
		"fault kill":                        "has no devnet",
		"fault partition v0,v1":             "two sides or more",
		"fault explode":                     "unknown command",
		"audit --history " + h.Path("junk"): "is not a whole history",
		"report " + h.Path("junk"):          "is not a summary",
		"scenario mayhem":                   "choose from update-storm",
		"scenario chaos --validators 3":     "--validators 4 or more",
		"layout --hosts a --seed 1 --genesis 1 --index 1": "there is no validator 1",
		"sim exam --phases storm":                         "there is no phase",
		"sim exam --adversary pirate":                     "late-leader",
		"sim exam --validators 3":                         "--validators is from 4",
		"sim exam --block-interval 0s":                    "block_interval",
		"witness --validators 3":                          "4 or more",
		"witness check " + h.Path("junk"):                 "junk",
		"usage --duration 0s":                             "above zero",
	} {
		refused(t, h, line, cause)
	}
}

func TestEveryHostLaysOutTheSameNetwork(t *testing.T) {
	type layout struct {
		Network chain.Hash `json:"network"`
		Homes   []string   `json:"validator_homes"`
	}
	lay := func(seed, index string) layout {
		return must[layout](t, home.Home(t.TempDir()), "layout", "--hosts", "a.example,b.example", "--accounts", "10", "--genesis", "1700000000", "--seed", seed, "--index", index)
	}
	first, second := lay("7", "0"), lay("7", "1")
	require.Equal(t, first.Network, second.Network)
	require.FileExists(t, filepath.Join(second.Homes[0], "validator.toml"))
	require.NotEqual(t, first.Network, lay("8", "0").Network)
}

func TestLoadFaultsAndAuditOnADevnet(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Validators, start.Consumers, start.Accounts, start.Delegations = 5, 1, 200, 100
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	refused(t, h, "load --ledger tessel", `there is no ledger "tessel"`)
	refused(t, h, "load --rate 0", "must be above 0")
	refused(t, h, "fault wipe --validator v9", `no validator "v9"`)
	refused(t, h, "fault partition v0,v1 v1,v2", "named twice")

	must[any](t, h, "fault", "wipe", "--validator", "v1", "--ledger", "quill")
	report := must[figures.Report](t, h, "load", "--rate", "40", "--duration", "3s", "--history", h.Path("history"), "--summary", h.Path("summary"))
	require.EqualValues(t, 120, report.Ledger("quill").Sent)
	require.EqualValues(t, 120, report.Ledger("quill").Saved)
	require.EqualValues(t, 240, must[figures.Report](t, h, "report", h.Path("summary"), h.Path("summary")).Ledgers[0].Saved)
	checked := must[audit.Report](t, h, "audit", "--history", h.Path("history"))
	require.EqualValues(t, 240, checked.Checked(audit.ReceiptsKept))
	require.Equal(t, 1, checked.Ledgers[1].Unreachable)

	// With no quorum nothing is saved, and the waits are endless.
	must[any](t, h, "fault", "pause", "--validator", "v2", "--ledger", "quill")
	stalled := must[figures.Report](t, h, "load", "--ledger", "quill", "--rate", "10", "--duration", "1s", "--drain", "1s").Ledgers[0]
	require.Equal(t, figures.Endless, stalled.P50Ms)
	require.Zero(t, stalled.Saved)
	must[any](t, h, "fault", "restart", "--validator", "v1", "--validator", "v2", "--ledger", "quill")

	must[any](t, h, "fault", "double-sign", "--validator", "v4", "--ledger", "quill", "--out", h.Path("evidence.json"))
	evidence, err := home.ReadJSON[chain.Evidence](h.Path("evidence.json"))
	require.NoError(t, err)
	require.True(t, evidence.First.ConflictsWith(&evidence.Second))
	refused(t, h, "burst withdrawals --size 101", "100 founding delegations")
	require.Equal(t, 50, must[burst.Landing](t, h, "burst", "withdrawals", "--size", "50").Saved)
	for tries := 0; checked.Checked(audit.OnePenalty) == 0; tries++ {
		require.Less(t, tries, 30, "the nodes did not notice the double-sign")
		must[any](t, h, "load", "--ledger", "provider", "--rate", "5", "--duration", "2s")
		checked = must[audit.Report](t, h, "audit", "--history", h.Path("history"))
	}
	must[any](t, h, "burst", "evidence", "--size", "50", "--duration", "1s", h.Path("evidence.json"))
	require.Equal(t, 100, must[burst.Landing](t, h, "burst", "stake", "--size", "100").Saved)
	checked = must[audit.Report](t, h, "audit")
	require.EqualValues(t, 1, checked.Checked(audit.Innocence))
}

var scenarioSeed = flag.String("scenario-seed", "7", "the seed of the scenarios' faults, or nothing for a fresh one")

func play(t *testing.T, name string, arguments ...string) scenario.Result {
	small := []string{"scenario", name, "--program", buildHarbor(t), "--ignore-pace", "--validators", "4", "--consumers", "1", "--rate", "40"}
	if *scenarioSeed != "" {
		small = append(small, "--seed", *scenarioSeed)
	}
	result := must[scenario.Result](t, home.Home(t.TempDir()), append(small, arguments...)...)
	require.NotZero(t, result.Audit.Checked(audit.ReceiptsKept))
	require.FileExists(t, result.History)
	running, err := devnet.Running(home.Home(result.Home))
	require.NoError(t, err)
	require.False(t, running)
	return result
}

func TestEveryReceiptStandsAfterAllNodesAreKilledUnderLoad(t *testing.T) {
	require.NotZero(t, play(t, "power-cut", "--duration", "6s").Faults)
}

func TestAShortChaosPassesTheAudit(t *testing.T) {
	require.Greater(t, play(t, "chaos", "--duration", "25s").Faults, 2)
}

// Release 0.4.0 fails this life, since no pause reaches its full ledger.
func TestANetworkStillWorksAtTheEndOfADrawnLife(t *testing.T) {
	result := play(t, "chaos", "--life", "--seed", "3", "--consumers", "2", "--rate", "10", "--only", "shared,gap,leave,retire,replace,full,distance,abandon")
	require.EqualValues(t, 1, result.Audit.Checked(audit.Ends))
}

func TestANodeWithFewFilesOutlastsIdleConnections(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it lowers the limit of a running process")
	}
	require.NotZero(t, play(t, "hostile", "--validators", "5", "--only", "idle-connections", "--duration", "5s").Faults)
}

func TestAStepThatDoesNotExistIsRefused(t *testing.T) {
	refused(t, home.Home(t.TempDir()), "scenario hostile --only flood", "choose from api-floods")
	refused(t, home.Home(t.TempDir()), "scenario chaos --only flood", "no steps")
	refused(t, home.Home(t.TempDir()), "scenario chaos --life --only flood", "choose from gap")
	refused(t, home.Home(t.TempDir()), "scenario chaos --life --only module", "needs --module")
	refused(t, home.Home(t.TempDir()), "scenario downtime --life", "draws no life")
}
