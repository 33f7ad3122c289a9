package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/devnet/devnettest"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
)

// A pagedNet is a devnet of four validators whose states are all in pages. Each fault strikes the consumer's node at v3.
type pagedNet struct {
	*testing.T
	home      home.Home
	histories []string
}

const pagedPayments = 600

func TestALedgerInPagesSurvivesAKillAWipeAndADamagedPage(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts processes")
	}
	bin, n := t.TempDir(), &pagedNet{T: t, home: home.Home(t.TempDir())}
	require.NoError(t, devnettest.Build(bin, "./testdata/paged"))
	start := devnet.Start{Options: devnet.DefaultOptions(), Program: filepath.Join(bin, "paged")}
	start.Consumers, start.Accounts = 1, 50_000
	start.Settings.BlockInterval, start.Settings.DowntimeWindow = 100*chain.Millisecond, 86_400
	running, err := devnet.Up(t.Context(), n.home, start)
	require.NoError(t, err)
	defer running.Stop()

	n.load()
	n.fault("restart")
	n.load()

	// Over a gap this long a node fetches the state, and no snapshot has been written yet.
	n.await("enough blocks", func() bool { return n.report("v0").Height > 250 })
	// A node that is held up may recover by other means than those that are to be tested. So each fault strikes until they were used.
	n.await("a state from peers", func() bool {
		n.fault("wipe")
		n.fault("restart")
		n.awaitSigning()
		return strings.Contains(n.log(), "restored the state from peers")
	})
	n.load()
	n.await("a page from peers", func() bool {
		n.fault("kill")
		n.spoilBalances()
		// The node may well stop before it has answered this.
		run(t.Context(), n.home, "fault", "restart", "--validator", "v3", "--ledger", "quill")
		// An export reads every page, if no block has met the damage by then.
		n.await("a sound state", n.exports)
		n.awaitSigning()
		return strings.Contains(n.log(), "peers have given the state's damaged pages")
	})

	// Now no block is final without v3.
	must[any](t, n.home, "fault", "kill", "--validator", "v0", "--ledger", "quill")
	n.load()
	checked := must[audit.Report](t, n.home, append([]string{"audit"}, n.histories...)...)
	require.EqualValues(t, pagedPayments*len(n.histories), checked.Checked(audit.ReceiptsKept))
	require.NotRegexp(t, "panic|DATA RACE", n.log())
}

func (n *pagedNet) load() {
	n.Helper()
	history := "--history=" + n.home.Path(fmt.Sprint("history", len(n.histories)))
	n.histories = append(n.histories, history)
	report := must[figures.Report](n.T, n.home, "load", "--ledger", "quill", "--uniform", "--new-payees", "20%",
		"--rate", fmt.Sprint(pagedPayments/3), "--duration", "3s", "--lifetime", "110s", "--drain", "2m", history).Ledgers[0]
	require.EqualValues(n, pagedPayments, report.Saved)
	require.Zero(n, report.Failed)
}

func (n *pagedNet) fault(kind string) {
	must[any](n.T, n.home, "fault", kind, "--validator", "v3", "--ledger", "quill")
}

func (n *pagedNet) await(what string, holds func() bool) {
	n.Helper()
	for end := time.Now().Add(4 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			n.Fatalf("waited in vain for %s:\n%s", what, n.log())
		}
	}
}

func (n *pagedNet) awaitSigning() {
	n.Helper()
	n.await("v3 to sign", func() bool { report := n.report("v3"); return report.Signing && report.CaughtUp })
}

func (n *pagedNet) node(validator string) supervisor.Node {
	status, err := devnet.Control(n.home, validator).Status(n.Context())
	require.NoError(n, err)
	return status.Nodes[1]
}

func (n *pagedNet) report(validator string) *supervisor.Report {
	return cmp.Or(n.node(validator).Report, new(supervisor.Report))
}

func (n *pagedNet) log() string {
	text, err := os.ReadFile(devnet.LogPath(n.home, "v3"))
	require.NoError(n, err)
	return string(text)
}

func (n *pagedNet) exports() bool {
	connections := api.NewHTTPClient()
	defer connections.CloseIdleConnections()
	stream, err := api.Dial(connections, n.node("v3").API).Export(n.Context(), new(harborv1.ExportRequest))
	if err != nil {
		return false
	}
	defer func() { _ = stream.Close() }()
	return stream.Receive()
}

// spoilBalances alters every copy of one account's key in the node's pages.
func (n *pagedNet) spoilBalances() {
	key, err := n.home.Key("alice")
	require.NoError(n, err)
	account := key.Address()
	paths, err := filepath.Glob(filepath.Join(n.node("v3").Dir, "paged-*.pages-*"))
	require.NoError(n, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(n, err)
		require.NoError(n, os.WriteFile(path, bytes.ReplaceAll(content, account[:], make([]byte, len(account))), 0o600))
	}
}
