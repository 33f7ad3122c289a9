package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestALostKeyIsNotReplacedWhileARetiringLedgerWaitsForIt(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set block_interval=200ms --detach")
	s.run("harbor validator hold v0 --ledger quill")
	s.each(0, "harbor consumer retire quill --from v%d")
	require.Equal(t, provider.StateRetiring, ask[provider.Ledger](s, "harbor consumer show quill").State)

	spare, network := newShell(t), s.home.Path("exported.json")
	s.run("harbor network export " + network)
	spare.run("harbor network join " + network)
	spare.run("harbor validator init v1 --address 127.0.0.1:1000 --api 127.0.0.1:1100")
	spare.refused("harbor validator rotate-key --prepare", "lacks the published key")
}

func TestASecondRotationBehindACutRaisesNoAlarmOverTheFirstKey(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --consumers 0 --set block_interval=200ms --detach")
	rotated := ask[struct{ Height uint64 }](s, "harbor validator rotate-key v1").Height
	eventually(t, "v1 takes up the new key", func() bool { return s.report("v1", 0).ProviderHeight > rotated })
	s.run("harbor validator block v1 --peer v0 --peer v2 --peer v3")
	eventually(t, "v1 is cut off", func() bool { report := s.report("v1", 0); return report.Stalled || !report.CaughtUp })

	h, before := devnet.ValidatorHome(s.home, "v1"), s.status("v1").Nodes[0].PID
	s.start("harbor validator rotate-key v1")
	eventually(t, "the key is added", func() bool { return readText(h.Path("signing", "3.key")) != "" })
	require.NoError(t, supervisor.Control{Home: h}.KeepKeys(t.Context()))
	eventually(t, "the node restarts", func() bool { return s.status("v1").Nodes[0].PID != before })
	require.NotContains(t, readText(devnet.LogPath(s.home, "v1")), "NOT ON THE DISK")
}
