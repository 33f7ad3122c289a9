package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/netview"
)

func TestAFloodOfEvidenceOutlastsTheConsumersMaturity(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Consumers, start.Settings.MaturityPeriod = 1, 2*chain.Second
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	net, err := netview.Open(h)
	require.NoError(t, err)
	defer net.Close()
	ledgers, err := net.Ledgers(t.Context())
	require.NoError(t, err)

	path := h.Path("evidence.json")
	must[any](t, h, "fault", "double-sign", "--validator", "v3", "--ledger", "quill", "--out", path)
	evidence, err := home.ReadJSON[chain.Evidence](path)
	require.NoError(t, err)
	// The ban changes the set, so the consumer soon drops the one that the offender was in.
	require.Eventually(t, func() bool {
		_, err := ledgers[1].Deliver(t.Context(), &chain.Delivery{Evidence: evidence})
		return err != nil && strings.Contains(err.Error(), consumer.ErrTooOld.Error())
	}, time.Minute, 200*time.Millisecond)
	must[any](t, h, "burst", "evidence", "--size", "50", "--duration", "1s", path)
}
