package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

func TestASupervisorRestartsWhatCrashesAndRemembersItsOrders(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --detach")
	quill := func() supervisor.Node { return s.status("v0").Nodes[1] }

	s.run("harbor validator block v0 --peer v1 --peer v2")
	s.run("harbor validator pause-relay v0 --ledger quill")
	require.NoError(t, syscall.Kill(quill().PID, syscall.SIGKILL))
	eventually(t, "the node is back with the one peer that it may have", func() bool {
		node := quill()
		return node.Crashes == 1 && node.Report != nil && node.Report.Peers == 1
	})
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	node := quill()
	require.Equal(t, 1, s.report("v0", 1).Peers)
	require.True(t, node.RelayPaused)
	s.run("harbor validator block v0")
	eventually(t, "the block is lifted", func() bool { return s.report("v0", 1).Peers == 3 })

	s.run("harbor validator hold v0 --ledger quill")
	require.False(t, alive(node.PID))
	require.NoError(t, os.RemoveAll(node.Dir))
	s.run("harbor validator restart v0")
	require.Zero(t, quill().PID, "a hold outlasts a rolling restart")
	s.run("harbor validator release v0")
	s.run("harbor validator status v0 --wait " + patience.String())
	require.EqualValues(t, devnet.Balance+1, s.balance("bob --node "+node.API))
	s.refused("harbor validator hold v0 --ledger nothing", "choose from provider, quill")
}

func TestConsumersStartWhileTheProviderIsDown(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 2 --set trust_period=2m --detach")
	s.run("harbor consumer launch mint --app payments --from alice --fund alice=100")
	s.run("harbor validator status v0 --wait " + patience.String())
	s.run("harbor validator hold v1 --ledger provider")

	// Both validators are needed for a block, and the new supervisor's provider node has no quorum.
	before := s.status("v0")
	require.NoError(t, syscall.Kill(before.PID, syscall.SIGKILL))
	eventually(t, "the nodes die with their supervisor", func() bool {
		return !slices.ContainsFunc(before.Nodes, func(node supervisor.Node) bool { return alive(node.PID) })
	})
	eventually(t, "the launched ledger takes a payment", func() bool {
		_, err := s.try("harbor pay --ledger mint --from alice --to bob --amount 1")
		return err == nil
	})
}

func TestAValidatorThatMissesBlocksIsWarned(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set downtime_window=60 --detach")
	s.run("harbor validator hold v3 --ledger quill")
	warning := regexp.MustCompile(`DOWNTIME PENALTY AHEAD.*ledger=quill`)
	eventually(t, "the log warns", func() bool { return warning.MatchString(readText(devnet.LogPath(s.home, "v3"))) })
	require.Equal(t, "active", ask[struct{ Status string }](s, "harbor validator show v3").Status, "the warning comes first")
}

func TestOnlyTheHomesOwnerControlsASupervisor(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	path := devnet.ValidatorHome(s.home, "v0").Path("run", "control.json")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	access, err := home.ReadJSON[struct{ Address string }](path)
	require.NoError(t, err)

	response, err := http.Post("http://"+access.Address+"/hold", "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	require.False(t, s.status("v0").Nodes[0].Held)
	s.refused("harbor validator run v0", "running already")
}

func TestALaunchWaitsUntilItsProgramIsInstalled(t *testing.T) {
	s := devnetShell(t)
	s.run("harbor devnet up --validators 1 --consumers 0 --accounts 0 --detach")
	h, program := devnet.ValidatorHome(s.home, "v0"), filepath.Join(s.dir, "builders-program")
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	config.Programs = map[string]string{"items": program}
	require.NoError(t, config.Save(h))
	s.run("harbor validator restart")

	s.run("harbor consumer launch arena --app items --from alice --fund alice=1 --wait 0")
	eventually(t, "the supervisor says what it lacks", func() bool {
		launches := s.status("v0").Launches
		return len(launches) == 1 && strings.Contains(launches[0].Step, program)
	})
	s.refused("harbor consumer approve arena --from v0", "v0 could not run arena")
	require.NoError(t, os.Symlink(filepath.Join(bin, "harbor"), program))
	eventually(t, "the ledger runs", func() bool {
		status := s.status("v0")
		return len(status.Nodes) == 2 && status.Ready
	})
	require.Contains(t, processField(s.status("v0").Nodes[1].PID, "command"), program)
}

func TestARetiredLedgerStaysReadableAcrossARestart(t *testing.T) {
	s := devnetShell(t)
	began := time.Now()
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set trust_period=3s --set maturity_period=1s --detach")
	s.payUnderShortLease(25, began)
	s.run("harbor consumer retire quill --from v0")
	eventually(t, "quill is retired", func() bool { return s.status("v0").Nodes[1].Retired })

	// From here on, quill's node opens its port well after the provider's is at work.
	late := filepath.Join(s.dir, "late")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = version ] || sleep 2\nexec %q \"$@\"\n", filepath.Join(bin, "harbor"))
	require.NoError(t, os.WriteFile(late, []byte(script), 0o700))
	s.nameProgram(late)
	for _, lines := range [][]string{
		{"devnet down", "devnet up --detach"},
		{"validator restart"},
		{"validator restart --at now"},
		{"validator hold --ledger quill", "validator release"},
	} {
		for _, line := range lines {
			s.run("harbor " + line)
		}
		require.EqualValues(t, devnet.Balance+25, s.balance("bob"), lines)
	}
	s.run("harbor devnet down")
	s.start("harbor validator run v0")
	s.awaitWork("v0")
	require.EqualValues(t, devnet.Balance+25, s.balance("bob"))
}

func TestADevnetStartsAgainWithALedgerThatOneHostLeavesOut(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --standby-hosts --set block_interval=200ms --detach")
	s.run("harbor devnet down")
	h := devnet.ValidatorHome(s.home, devnet.StandbyHost("v0"))
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	config.Except = []string{"quill"}
	require.NoError(t, config.Save(h))
	s.run("harbor devnet up --detach")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}

func TestAnOperatorKeepsItsKeyOffTheHost(t *testing.T) {
	office := devnetShell(t)
	office.run(smallDevnet + " --validators 1 --detach")
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	host := newShell(t)
	free, err := ports.Choose(host.home, 1)
	require.NoError(t, err)
	network, record := filepath.Join(host.dir, "network.json"), filepath.Join(office.dir, "record.json")
	sendRecord := func() { require.NoError(t, os.WriteFile(record, []byte(host.run("harbor validator record")), 0o600)) }

	office.run("harbor network export " + network)
	host.run("harbor network join " + network)
	host.run(fmt.Sprintf("harbor validator init remote --address %v --api %v --operator %s",
		free[0].Peer, free[0].API, ask[struct{ Address string }](office, "harbor keys show carol").Address))
	host.start("harbor validator run")
	host.run("harbor validator status --wait " + patience.String())
	host.refused("harbor validator register", "--record")
	sendRecord()
	office.run("harbor validator register --record " + record)

	// With two equal validators, no block is final unless the new key signs it.
	prepared := ask[provider.Founder](host, "harbor validator rotate-key --prepare")
	require.Equal(t, prepared, ask[provider.Founder](host, "harbor validator rotate-key --prepare"), "a second try keeps the key")
	sendRecord()
	office.run("harbor validator rotate-key --record " + record)
	require.Equal(t, prepared.Key, ask[provider.Validator](office, "harbor validator show remote").Key)
	office.run("harbor validator leave remote")
	eventually(t, "every node may stop", func() bool {
		return !slices.ContainsFunc(host.status("").Nodes, func(node supervisor.Node) bool { return !node.SafeToStop })
	})
	require.NoDirExists(t, host.home.Path("keys"))
}

func TestARotationWaitsForALedgerThatStillNeedsTheLastKey(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	s.run("harbor validator pause-relay")
	s.run("harbor validator rotate-key")
	s.refused("harbor validator rotate-key", "quill has not been seen to take up the last rotation")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	s.run("harbor validator resume-relay")
	eventually(t, "the next rotation goes through", func() bool {
		_, err := s.try("harbor validator rotate-key")
		return err == nil
	})
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}

func TestAValidatorThatLostItsSigningKeyGetsAnother(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --detach")
	s.run("harbor validator rotate-key v1")
	s.run("harbor devnet down")
	// This is what restoring a backup from before the rotation leaves.
	require.NoError(t, os.Remove(devnet.ValidatorHome(s.home, "v1").Path("signing", "2.key")))
	s.runValidators()
	eventually(t, "the node says what it lacks", func() bool {
		return strings.Contains(readText(devnet.LogPath(s.home, "v1")), "WRONG SIGNING KEY")
	})
	rotated := ask[struct{ Height uint64 }](s, "harbor validator rotate-key v1 --force").Height
	eventually(t, "v1's own node has the rotation", func() bool {
		status, err := devnet.Control(s.home, "v1").Status(t.Context())
		require.NoError(t, err)
		report := status.Nodes[0].Report
		return report != nil && report.CaughtUp && report.Height >= rotated
	})
	// Until Quill takes up the new key, v1 is the one fault that it can bear.
	eventually(t, "quill takes up the new key", func() bool { return s.report("v1", 1).ProviderHeight >= rotated })
	s.run("harbor validator hold v0")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}
