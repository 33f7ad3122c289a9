package supervisor

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/clockcheck"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// keepClosings writes what a node leaves in its folder once it has closed its ledger.
func keepClosings(t *testing.T, dir string, closings []chain.Closing, holders ...string) {
	kept := codec.Encode(&struct {
		Ending  engine.Ending
		Claimed uint64
		Holders []string `max:"256" codec:"added"`
	}{Ending: engine.Ending{Closings: closings}, Holders: holders})
	require.NoError(t, home.WriteFile(filepath.Join(dir, "closings"), append(kept, disk.Checksum(kept, 0)...)))
	require.NoError(t, home.WriteFile(filepath.Join(dir, "closed"), nil))
}

func TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose(t *testing.T) {
	leaver, stayer := chain.NewPrivateKey().Public(), chain.NewPrivateKey().Public()
	staying, err := chain.NewSet([]chain.Validator{{Name: "north", Key: stayer, Power: 1}})
	require.NoError(t, err)
	own, both := []chain.Closing{{Key: leaver}}, []chain.Closing{{Key: leaver}, {Key: stayer}}
	heard := []string{"north"}
	for name, c := range map[string]struct {
		runnerState
		closings []chain.Closing
		holders  []string
		// isOpen means that the node has not tried to close.
		isOpen, isSafe bool
	}{
		"it is restarting":           {},
		"it has closed":              {closings: both, holders: heard, isSafe: true},
		"no stayer has heard it":     {closings: own},
		"only a stayer has closed":   {closings: both[1:], holders: heard, isOpen: true},
		"only a leaver has heard it": {closings: both, holders: []string{"west"}},
		"it may not close":           {closings: []chain.Closing{}},
		"it is held":                 {runnerState: runnerState{held: true}},
		"it has closed, and is held": {runnerState: runnerState{held: true}, closings: both, holders: heard, isSafe: true},
		"it never starts":            {runnerState: runnerState{looping: true}, isSafe: true},
	} {
		l := new(ledger)
		l.genesis, l.runnerState = &chain.Genesis{Name: "quill", Domain: chain.Domain{Ledger: 1}}, c.runnerState
		l.retired.Store(new(staking.Ledger))
		s := leaverOf(t, l)
		s.verified.Store(&light.Checkpoint{ProviderHeight: 1, Set: staying})
		if c.closings != nil {
			keepClosings(t, s.nodeOf(l).Dir, c.closings, c.holders...)
		}
		if c.isOpen {
			require.NoError(t, os.Remove(filepath.Join(s.nodeOf(l).Dir, "closed")))
		}
		require.Equal(t, c.isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, name)
	}
}

func TestANodeThatRunsAgainAfterCrashesStillOwesItsClosing(t *testing.T) {
	var missed *Report
	require.True(t, missed.owesClosing(runnerState{looping: true, process: new(process)}, true, false))
}

// leaverOf returns the supervisor of a validator that has left.
func leaverOf(t *testing.T, ledgers ...*ledger) *supervisor {
	s := &supervisor{Options: Options{Home: home.Home(t.TempDir())}, ledgers: ledgers, leftBy: 1}
	s.config.Store(&Config{Data: DefaultData})
	s.program.Store(new(installation))
	return s
}

// reporting stands in for the API of a node.
type reporting struct {
	harborv1.LedgerServiceClient
	status *harborv1.GetStatusResponse
}

func (r reporting) GetStatus(context.Context, *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	return r.status, nil
}

// endedLedger has a node that has caught up, and that has the seat of a validator if one is named.
func endedLedger(t *testing.T, id chain.LedgerID, validator string) *ledger {
	exited, err := child.Start(child.Command{Program: "true"}, func(notice) {})
	require.NoError(t, err)
	require.NoError(t, exited.Err())
	l := new(ledger)
	l.genesis = &chain.Genesis{Name: "quill", Domain: chain.Domain{Ledger: id}}
	l.process = &process{Process: exited, domain: l.genesis.Domain, api: reporting{status: &harborv1.GetStatusResponse{
		Network: l.genesis.Network.String(), LedgerId: uint32(id), State: api.StateRetired, Rules: chain.StrictRules,
		Node: &harborv1.NodeStatus{CaughtUp: true, Validator: validator},
	}}}
	return l
}

func TestAWarningDoesNotExcuseALeaverFromItsClosing(t *testing.T) {
	for problem, isSafe := range map[string]bool{
		clockcheck.Verdict{Lead: 500 * time.Millisecond, Allowance: time.Second}.Problem(): false,
		engine.TooLate + ": this validator is up":                                          false,
		"another process uses this validator's key":                                        true,
	} {
		l := endedLedger(t, 1, "west")
		l.process.api.(reporting).status.Node.Problem = problem
		l.retired.Store(new(staking.Ledger))
		s := leaverOf(t, l)
		require.Equal(t, isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, "before it closes: %s", problem)
		keepClosings(t, s.nodeOf(l).Dir, nil)
		require.Equal(t, isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, "while nobody holds its closing: %s", problem)
	}
}

func TestALeaverWaitsForALaunchedLedgerThatHasNoNodeYet(t *testing.T) {
	s := leaverOf(t, endedLedger(t, chain.ProviderID, ""))
	s.live = []chain.LedgerID{chain.ProviderID}
	require.True(t, s.status(t.Context(), true).Nodes[0].SafeToStop)
	s.live = append(s.live, 1)
	require.False(t, s.status(t.Context(), true).Nodes[0].SafeToStop)
}

func TestALeaverHandsOnNoClosingOfALedgerThatHasASuccessor(t *testing.T) {
	settings := ledgertest.Settings()
	settings.MaturityPeriod = chain.Second
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Settings: settings, Consumers: []string{"quill"}})
	checkpoint := n.Checkpoint()
	c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	l := endedLedger(t, 1, "west")
	l.retired.Store(new(staking.Ledger))
	s := leaverOf(t, l)
	keepClosings(t, s.nodeOf(l).Dir, nil)
	isSafeAfter := func(change func(*ledgertest.Network)) bool {
		n.Edit(change)
		n.Step()
		require.NoError(t, s.noteSuccessors(t.Context(), c))
		return s.status(t.Context(), true).Nodes[0].SafeToStop
	}
	require.False(t, isSafeAfter(func(n *ledgertest.Network) {
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.RunUntil(chain.Hour, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
	}))
	require.True(t, isSafeAfter(func(n *ledgertest.Network) { n.LaunchAs(n.NewSuccessor("heir", n.Consumer("quill"))) }))
}

func TestTheStatusNamesALossThatKeepsANodeFromClosingItsLedger(t *testing.T) {
	l := endedLedger(t, 1, "south")
	s := leaverOf(t, l)
	condition := func() string { return s.status(t.Context(), true).Nodes[0].Condition() }
	const loss = "the loss of its data"
	require.NotContains(t, condition(), loss)
	require.NoError(t, os.Mkdir(s.Home.Path("signing"), 0o700))
	require.NoError(t, node.WriteMarker(markerPath(s.Home, 1)))
	require.Contains(t, condition(), loss)

	s.leftBy = 0
	l.retired.Store(new(staking.Ledger))
	keepClosings(t, s.nodeOf(l).Dir, nil)
	require.Contains(t, condition(), loss, "it has tried to close")
}
