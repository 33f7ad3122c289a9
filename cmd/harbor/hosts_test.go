package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

func (s *shell) awaitWork(validator string) {
	s.t.Helper()
	s.run("harbor validator status " + validator + " --wait " + patience.String())
}

// nameProgram has v0 run payments on the program at path from its next restart.
func (s *shell) nameProgram(path string) {
	h := devnet.ValidatorHome(s.home, "v0")
	config, err := supervisor.LoadConfig(h)
	require.NoError(s.t, err)
	config.Programs = map[string]string{"payments": path}
	// A script here stands for a fault, and tampers with the home as no confined program could.
	config.Unconfined = strings.HasPrefix(readText(path), "#!")
	require.NoError(s.t, config.Save(h))
}

// No header leads from a set that never signed. Nor does one from an old set, on a node that began at a snapshot.
func TestASupervisorFollowsItsOwnNodeFromACheckpointThatLeadsNowhere(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --detach")
	stranger := newShell(t)
	stranger.run("harbor validator init v0 --address 127.0.0.1:26000 --out v0.json")
	stranger.run("harbor network init v0.json")
	stranger.run("harbor network join network.json")
	other, err := stranger.home.Profile()
	require.NoError(t, err)
	h := devnet.ValidatorHome(s.home, "v0")
	require.NoError(t, h.EditProfile(func(profile *client.Profile) { profile.Checkpoint.Set = other.Checkpoint.Set }))

	s.run("harbor consumer launch mint --app payments --from alice --fund alice=100")
	s.awaitWork("v0")
}

func TestADamagedProfileIsWrittenBack(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --detach")
	path := devnet.ValidatorHome(s.home, "v0").ProfilePath()
	for _, line := range []string{"validator restart", "consumer launch mint --app payments --from alice --fund alice=100", "validator restart --at now"} {
		damage(t, path, cutShort)
		s.run("harbor " + line)
		s.awaitWork("v0")
	}
	require.Len(t, s.status("v0").Nodes, 2)
	require.FileExists(t, path+".damaged")
}

func TestAProfileThatWasDamagedWhileNoSupervisorRanIsWrittenBack(t *testing.T) {
	s := found(t, "north")[0]
	running := s.start("harbor validator run")
	eventually(t, "the supervisor has a copy", func() bool { return readText(s.home.Path("run", "profile.json")) != "" })
	require.NoError(t, running.stop(syscall.SIGTERM))
	damage(t, s.home.ProfilePath(), cutShort)
	s.start("harbor validator run")
	s.run("harbor validator status --wait " + patience.String())
}

func TestARestartNowLeavesALaterPlanStanding(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --detach")
	before := ask[supervisor.Status](s, "harbor validator restart --at 2999-01-01T00:00:00Z")
	after := ask[supervisor.Status](s, "harbor validator restart --at now")
	require.True(t, after.Started.After(before.Started))
	require.Equal(t, before.Restart, after.Restart)
}

func TestARestartChecksABuildersProgramAndFollowsItsLinkOnlyThen(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	link, other := filepath.Join(s.dir, "builders-program"), filepath.Join(s.dir, "other")
	s.nameProgram(link)
	s.refused("harbor validator restart --at 2999-01-01T00:00:00Z", "the node of quill would not start again")
	repoint(t, link, filepath.Join(bin, "harbor"))
	s.run("harbor validator restart")

	repoint(t, link, other)
	for build, cause := range map[string]string{
		`{"rules":99}`: "is not installed",
		`{"rules":1,"applications":{"payments":99}}`:                        "of its rules",
		`{"rules":99,"applications":{"payments":99}}`:                       "cannot use the supervisor's signer",
		`{"rules":99,"signer":1,"links":99,"applications":{"payments":99}}`: "cannot talk",
	} {
		require.NoError(t, os.WriteFile(other, []byte("#!/bin/sh\necho '"+build+"'\n"), 0o700))
		s.refused("harbor validator restart", cause)
	}
	require.NoError(t, syscall.Kill(s.status("v0").Nodes[1].PID, syscall.SIGKILL))
	eventually(t, "the node is back on the program that it had", func() bool {
		quill := s.status("v0").Nodes[1]
		return quill.Crashes > 0 && quill.Report.Working()
	})
}

func TestARestartPassesOverANodeThatWasDown(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set trust_period=3s --set maturity_period=1s --detach")
	s.run("harbor consumer launch arena --app items --from alice --fund alice=1")
	s.run("harbor validator hold --ledger quill")
	s.nameProgram(filepath.Join(s.dir, "absent"))
	s.run("harbor validator restart --ledger provider")
	s.refused("harbor validator release", "absent")

	before := s.status("v0").Nodes[2].PID
	s.run("harbor validator rotate-key --prepare")
	output, _ := s.try("harbor validator status --json")
	require.NotRegexp(t, `"pid":`+strconv.Itoa(before)+`\b`, output, "the later ledger had its turn")
	s.refused("harbor validator restart", "the node of quill is not back at work")
	s.refused("harbor validator status", "the node of quill does not start")

	s.run("harbor consumer retire quill --from v0")
	eventually(t, "quill is retired", func() bool {
		output, err := s.try("harbor validator status")
		return err == nil && strings.Contains(output, "retired, and down")
	})
	s.run("harbor validator restart")
}

func TestADamagedSigningKeyCountsAsDeleted(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --detach")
	first := devnet.ValidatorHome(s.home, "v0").Path("signing", "1.key")
	key := readText(first)
	require.NoError(t, os.Truncate(first, 0))
	s.run("harbor validator rotate-key")
	require.Equal(t, key, readText(first), "the node still needed it")

	s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
	require.NoError(t, os.WriteFile(first, []byte("shredded"), 0o600))
	s.run("harbor validator restart --at now")
	require.Equal(t, "shredded", readText(first))
}

func TestStatusFailsWhenOnlyAConsumersNodeLacksTheKey(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --set block_interval=200ms --detach")
	s.run("harbor devnet down")
	path := devnet.ValidatorHome(s.home, "v1").Path("signing", "1.key")
	key := readText(path)
	flipKey(t, path)
	s.runValidators()
	eventually(t, "both nodes lack the key", func() bool {
		output, _ := s.try("harbor validator status v1")
		return strings.Count(output, "WRONG SIGNING KEY") == 2
	})
	require.NoError(t, os.WriteFile(path, []byte(key), 0o600))
	s.run("harbor validator restart v1 --ledger provider")
	s.refused("harbor validator status v1 --wait "+patience.String(), "the node of quill: WRONG SIGNING KEY")
}

func TestAValidatorThatGetsASeatWhileANodeIsDownIsWarned(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --standby 1 --set block_interval=200ms --detach")
	log := func() string { return readText(devnet.LogPath(s.home, "v4")) }
	s.awaitWork("v4")
	// Only the watch writes a key back by itself, and it then asks the nodes for their reports.
	key := devnet.ValidatorHome(s.home, "v4").Path("signing", "1.key")
	for range 2 {
		require.NoError(t, os.Remove(key))
		eventually(t, "the watch has come round", func() bool { return readText(key) != "" })
	}
	s.run("harbor validator hold v4 --ledger quill")
	require.NotContains(t, log(), "DOWNTIME PENALTY AHEAD")
	s.run("harbor validator leave v0")
	warning := regexp.MustCompile(`DOWNTIME PENALTY AHEAD.*ledger=quill`)
	eventually(t, "the log warns", func() bool { return warning.MatchString(log()) })
}

func TestAFirstStateThatDoesNotComeHoldsBackNoOtherNode(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	s.run("harbor devnet down")
	// Each of these URLs takes seconds to give up on, and together they outlast the test's patience.
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, mute.Close()) })
	h := devnet.ValidatorHome(s.home, "v0")
	profile, err := h.Profile()
	require.NoError(t, err)
	profile.Providers = nil
	for i := range 100 {
		profile.Providers = append(profile.Providers, "http://"+mute.Addr().String()+"/"+strconv.Itoa(i))
	}
	require.NoError(t, home.WriteJSON(h.ProfilePath(), profile))
	quill, err := h.Genesis(1)
	require.NoError(t, err)
	require.NoError(t, os.Remove(h.StatePath(quill.FirstState)))

	s.start("harbor validator run v0")
	eventually(t, "the provider's node is at work", func() bool {
		status, err := supervisor.Control{Home: h}.Status(t.Context())
		return err == nil && status.Nodes[0].Report.Working()
	})
}

func TestAValidatorThatIsDownWhenPrometheusStartsPages(t *testing.T) {
	t.Parallel()
	require.NotContains(t, readText("../../deploy/grafana.json"), "vector(0)", "no data must not read as no trouble")
	for _, job := range regexp.MustCompile(`job="([\w-]+)"`).FindAllStringSubmatch(readText("../../deploy/alerts.yml"), -1) {
		require.Contains(t, readText("../../deploy/prometheus.yml"), "job_name: "+job[1]+"\n")
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("the rules need promtool, from Prometheus")
	}
	output, err := exec.Command("promtool", "test", "rules", "../../deploy/alerts_reboot_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAWrongKeyIsReportedWhileTheLedgerWaitsForIt(t *testing.T) {
	hosts := found(t, "north", "south")
	north := hosts[0]
	running := north.start("harbor validator run")
	hosts[1].start("harbor validator run")
	north.awaitWork("")
	north.run("harbor pay --ledger provider --from north --to north --amount 1")
	require.NoError(t, running.stop(syscall.SIGTERM))
	flipKey(t, north.home.Path("signing", "1.key"))
	north.start("harbor validator run")
	north.refused("harbor validator status --wait "+patience.String(), "WRONG SIGNING KEY")
}
