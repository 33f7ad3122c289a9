package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/witness/crowd"
	"harbor/internal/lab/witness/record"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/storage/snapshot"
)

// A stage is a provider with one consumer, whose node a test chooses.
type stage struct {
	*servertest.Network
	provider *servertest.Port
	home     home.Home
}

func newStage(t *testing.T, start chain.Time) *stage {
	n := servertest.NewOf(t, ledgertest.Config{Start: start, Consumers: []string{"quill"}})
	s := &stage{n, n.Serve("provider"), home.Home(t.TempDir())}
	n.Edit(func(n *ledgertest.Network) {
		for _, l := range append(slices.Clone(n.Consumers), n.Provider) {
			var file bytes.Buffer
			require.NoError(t, snapshot.Write(&file, l.FirstState().Pin(), nil))
			require.NoError(t, home.WriteFile(s.home.StatePath(l.Genesis.FirstState), file.Bytes()))
		}
	})
	return s
}

func (s *stage) run(period chain.Duration) { s.Edit(func(n *ledgertest.Network) { n.Run(period) }) }

func (s *stage) findQuillAt(t *testing.T, url string) {
	checkpoint := s.Checkpoint()
	profile := client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{s.provider.URL}, URLs: map[string][]string{"quill": {url}}}
	require.NoError(t, home.WriteJSON(s.home.ProfilePath(), profile))
}

func TestTheAuditFailsAConsumerThatLacksBlocksWhichTheProviderTook(t *testing.T) {
	t.Parallel()
	start := chain.TimeOf(time.Now().Add(-40 * time.Second))
	s, restored := newStage(t, start), newStage(t, start)
	s.run(30 * chain.Second)
	s.Edit(func(n *ledgertest.Network) {
		n.Consumer("quill").Send("alice", app.SendTransfer.With(app.Remittance{To: ledgertest.Address("bob"), Asset: 1, Amount: 5}))
	})
	s.run(10 * chain.Second)
	restored.run(2 * chain.Second)
	s.findQuillAt(t, s.Serve("quill").URL)
	must[audit.Report](t, s.home, "audit")

	for cause, conduct := range map[string]servertest.Conduct{"violated": {}, "has not caught up": {CatchingUp: true}} {
		t.Run(cause, func(t *testing.T) {
			node := restored.Serve("quill")
			node.Behave(conduct)
			s.findQuillAt(t, node.URL)
			_, failure := run(t.Context(), s.home, "audit")
			require.Contains(t, failure, "a packet that the provider took")
			require.Contains(t, failure, cause)
		})
	}
}

func TestTheAuditTakesNoOtherLedgersNodeForARetiredOnes(t *testing.T) {
	t.Parallel()
	s := newStage(t, chain.TimeOf(time.Now().Add(-time.Hour)))
	s.Edit(func(n *ledgertest.Network) {
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.RunUntil(chain.Hour, func() bool {
			return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
		})
	})
	s.Step()
	s.findQuillAt(t, s.provider.URL)
	require.Equal(t, 1, must[audit.Report](t, s.home, "audit").Ledgers[1].Unreachable)
}

func TestBothCheckersFindWhatTheirHomeDoesNotList(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Validators, start.Consumers, start.Accounts = 2, 1, 1
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	require.NoError(t, h.EditProfile(func(p *client.Profile) { p.Providers = p.Providers[:1] }))
	require.Equal(t, 2, must[audit.Report](t, h, "audit").Ledgers[1].Nodes)

	require.NoError(t, os.Remove(h.Path("genesis", "1.json")))
	output, err := exec.CommandContext(t.Context(), start.Program, "--home", string(h), "consumer", "launch", "shop", "--app", "payments",
		"--from", "alice", "--fund", "alice=100000000", "--fee", "1", "--state-price", "1").CombinedOutput()
	require.NoError(t, err, "%s", output)
	out, err := record.Create(h.Path("record"))
	require.NoError(t, err)
	_, err = crowd.Gather(t.Context(), crowd.Config{Home: string(h), Funder: "alice", Consumers: []string{"quill", "shop"}}, out)
	require.NoError(t, errors.Join(err, out.Close()))
}
