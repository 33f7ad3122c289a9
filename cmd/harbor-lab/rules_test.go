package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
)

func TestADevnetFoundedOnTheFirstRulesMovesByItselfAndPassesTheAudit(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Consumers, start.Accounts = 1, 100
	plan := &devnet.Plan{Options: start.Options, Time: chain.TimeOf(time.Now()), Rules: chain.FirstRules}
	var ports devnet.Reservation
	var err error
	plan.Hosts, err = ports.Choose(h, start.Validators)
	require.NoError(t, err)
	require.NoError(t, plan.Prepare(h, 0, 1, 2, 3))
	ports.Release()
	genesis, err := h.Genesis(chain.ProviderID)
	require.NoError(t, err)
	require.Zero(t, genesis.Rules)

	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	c, err := h.Connect(client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, c.Close()) }()
	for _, ledger := range []*client.Ledger{c.Provider(), c.Open("quill", 1, 1)} {
		require.Eventually(t, func() bool {
			status, err := ledger.Status(t.Context())
			return err == nil && status.Rules == chain.NewestRules
		}, 90*time.Second, 100*time.Millisecond, ledger.Name())
	}
	must[any](t, h, "fault", "wipe", "--validator", "v1")
	must[any](t, h, "fault", "restart", "--validator", "v1")
	must[any](t, h, "load", "--rate", "40", "--duration", "3s", "--history", h.Path("history"))
	require.Eventually(t, func() bool {
		status, err := devnet.Control(h, "v1").Status(t.Context())
		return err == nil && status.Ready
	}, 90*time.Second, 100*time.Millisecond, "the wiped validator is back")
	for _, ledger := range must[audit.Report](t, h, "audit", "--history", h.Path("history")).Ledgers {
		require.Zero(t, ledger.Unreachable, ledger.Name)
	}
}
