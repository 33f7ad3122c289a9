package supervisor

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/clockcheck"
	"harbor/internal/host/child"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestALeaverWaitsForARetiredNodeThatMayYetAnswerAndClose(t *testing.T) {
	for name, c := range map[string]struct {
		runnerState
		isSettled, isSafe bool
	}{
		"it is restarting":                     {},
		"the ledger has ended":                 {isSettled: true, isSafe: true},
		"it is held":                           {runnerState: runnerState{held: true}},
		"it is held, and the ledger has ended": {runnerState: runnerState{held: true}, isSettled: true, isSafe: true},
		"it never starts":                      {runnerState: runnerState{looping: true}, isSafe: true},
	} {
		l := new(ledger)
		l.genesis, l.runnerState = &chain.Genesis{Name: "quill", Domain: chain.Domain{Ledger: 1}}, c.runnerState
		l.retired.Store(&retirement{Settled: c.isSettled})
		require.Equal(t, c.isSafe, leaverOf(t, l).status(t.Context(), true).Nodes[0].SafeToStop, name)
	}
}

func TestANodeThatRunsAgainAfterCrashesStillOwesItsClosing(t *testing.T) {
	var missed *Report
	require.True(t, missed.owesClosing(runnerState{looping: true, process: new(process)}, true, false))
}

// leaverOf returns the supervisor of a validator that has left.
func leaverOf(t *testing.T, ledgers ...*ledger) *supervisor {
	s := newSupervisor(Options{Home: home.Home(t.TempDir())}, nil)
	s.fleet.ledgers, s.outlook.leftBy = ledgers, 1
	for _, l := range ledgers {
		if l.process != nil {
			l.process.otherHost = func() string { return "" }
		}
	}
	s.setups.config.Store(&Config{Data: DefaultData})
	s.setups.program.Store(new(installation))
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
		l.retired.Store(new(retirement))
		s := leaverOf(t, l)
		require.Equal(t, isSafe, s.status(t.Context(), true).Nodes[0].SafeToStop, problem)
	}
}

func TestALeaverWaitsForALaunchedLedgerThatHasNoNodeYet(t *testing.T) {
	s := leaverOf(t, endedLedger(t, chain.ProviderID, ""))
	s.outlook.live = []chain.LedgerID{chain.ProviderID}
	require.True(t, s.status(t.Context(), true).Nodes[0].SafeToStop)
	s.outlook.live = append(s.outlook.live, 1)
	require.False(t, s.status(t.Context(), true).Nodes[0].SafeToStop)
}

// Once the provider has the record, no validator needs another's closings. So it does not matter who stays, or with which key.
func TestALeaverWaitsUntilTheProviderHasSettledTheLastBlock(t *testing.T) {
	takeOver := func(n *ledgertest.Network) { n.LaunchAs(n.NewSuccessor("heir", n.Consumer("quill"))) }
	for name, way := range map[string]struct {
		rules  uint32
		settle func(*ledgertest.Network)
	}{
		"closings":                       {chain.NewestRules, func(n *ledgertest.Network) { n.Close("quill") }},
		"a vote":                         {chain.NewestRules, func(n *ledgertest.Network) { n.VoteEnd("quill", n.Consumer("quill").Head().Height) }},
		"a takeover":                     {chain.NewestRules, takeOver},
		"a takeover under earlier rules": {chain.StrictRules, takeOver},
	} {
		settings := ledgertest.Settings()
		settings.MaturityPeriod = chain.Second
		n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Settings: settings, Consumers: []string{"quill"}, Rules: way.rules})
		checkpoint := n.Checkpoint()
		c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}}, client.Options{})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		l := endedLedger(t, 1, "v3")
		s := leaverOf(t, l)
		isSafeAfter := func(change func(*ledgertest.Network)) bool {
			n.Edit(change)
			n.Step()
			require.NoError(t, s.retirees.readRecord(t.Context(), c, l, &staking.Ledger{ID: 1}))
			return s.status(t.Context(), true).Nodes[0].SafeToStop
		}
		require.False(t, isSafeAfter(func(n *ledgertest.Network) {
			n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
			n.RunUntil(chain.Hour, func() bool {
				return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
			})
		}), name)
		require.False(t, isSafeAfter(func(n *ledgertest.Network) {
			quill, key := n.Consumer("quill"), provider.ProveKey(ledgertest.Key("new"), checkpoint.Network, "v0", ledgertest.Address("v0"))
			n.SendClosing(quill.Closing(ledgertest.SigningKey("v3"), quill.Head().Height))
			n.Do("v0", provider.RotateKey.With(provider.KeyRotation{Validator: "v0", SigningKey: key}))
		}), "%s: its own closing is taken, and one who stays has rotated its key", name)
		require.True(t, isSafeAfter(way.settle), name)
	}
}

func TestTheStatusNamesALossThatKeepsANodeFromClosingItsLedger(t *testing.T) {
	l := endedLedger(t, 1, "south")
	s := leaverOf(t, l)
	condition := func() string { return s.status(t.Context(), true).Nodes[0].Condition() }
	const loss = "the loss of its data"
	require.NoError(t, signed.Begin(s.Home, 1, chain.PublicKey{1}))
	require.NotContains(t, condition(), loss)
	require.NoError(t, os.RemoveAll(signed.Folder(s.Home, 1)))
	require.Contains(t, condition(), loss)

	s.outlook.leftBy = 0
	l.retired.Store(new(retirement))
	require.Contains(t, condition(), loss, "after the retirement")
}
