package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

const smallDevnet = "harbor devnet up --consumers 1 --accounts 10"

// devnetShell leaves nothing running, and shows the first validator's log if the test fails.
func devnetShell(t *testing.T) *shell {
	t.Parallel()
	s := newShell(t)
	t.Cleanup(func() {
		_, _ = s.try("harbor devnet down")
		if t.Failed() {
			t.Log(readText(devnet.LogPath(s.home, "v0")))
		}
	})
	return s
}

// runValidators starts a stopped devnet's supervisors one by one. It is for a devnet with a fault, which
// `devnet up` would give up on and stop in the middle of the test.
func (s *shell) runValidators() {
	plan, err := devnet.Load(s.home)
	require.NoError(s.t, err)
	for _, name := range plan.Names() {
		log, err := os.OpenFile(devnet.LogPath(s.home, name), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(s.t, err)
		command := s.command(context.Background(), "harbor validator run "+name)
		command.Stderr = log
		s.watch(command)
		require.NoError(s.t, log.Close())
	}
	for _, name := range plan.Names() {
		eventually(s.t, name+" takes orders", func() bool { _, err := devnet.Control(s.home, name).Nodes(s.t.Context()); return err == nil })
	}
}

func (s *shell) nodes() []supervisor.Node {
	return ask[struct{ Nodes []supervisor.Node }](s, "harbor devnet nodes").Nodes
}

// status fails the test on any problem but missed blocks, which follow from holding a node.
func (s *shell) status(validator string) (status supervisor.Status) {
	s.t.Helper()
	output, err := s.try("harbor validator status " + validator + " --json")
	if err != nil {
		require.ErrorContains(s.t, err, "DOWNTIME PENALTY AHEAD")
		require.NotRegexp(s.t, "JAILED|BANNED", err.Error())
	}
	require.NoError(s.t, json.Unmarshal([]byte(output), &status))
	return status
}

// report waits for what one of a validator's nodes says of itself. A status lacks that while the node starts.
func (s *shell) report(validator string, node int) (report *supervisor.Report) {
	eventually(s.t, "the node reports", func() bool { report = s.status(validator).Nodes[node].Report; return report != nil })
	return report
}

// withinBlocks is eventually for what takes many blocks of one of v0's ledgers, however slowly they come.
func (s *shell) withinBlocks(most uint64, node int, what string, holds func() bool) {
	s.t.Helper()
	height := s.report("v0", node).Height
	for limit := height + most; !holds(); {
		require.Less(s.t, height, limit, "never happened: %s", what)
		last := height
		eventually(s.t, "another block, until "+what, func() bool { height = s.report("v0", node).Height; return height > last })
	}
}

// payUnderShortLease has alice pay bob on quill, whose lease may run out on a busy machine. Only a lease that ended
// after since excuses a refusal.
func (s *shell) payUnderShortLease(amount int, since time.Time) {
	s.t.Helper()
	lapse := regexp.MustCompile(`^harbor: the transaction was refused \(halted\): quill is halted: its lease ran out at (\S+)`)
	eventually(s.t, "quill takes a payment", func() bool {
		_, refusal := s.try(fmt.Sprint("harbor pay --ledger quill --from alice --to bob --amount ", amount))
		if refusal == nil {
			return true
		}
		require.Regexp(s.t, lapse, refusal.Error())
		end, err := time.Parse(time.RFC3339, lapse.FindStringSubmatch(refusal.Error())[1])
		require.NoError(s.t, err)
		require.WithinRange(s.t, end, since, time.Now(), refusal.Error())
		return false
	})
}

// processes returns the keeper's id, and then those of the supervisors and their nodes.
func (s *shell) processes() []int {
	keeper, err := home.Holder(s.home.Path("devnet", "lock"))
	require.NoError(s.t, err)
	pids := []int{keeper}
	for _, node := range s.nodes() {
		if node.Ledger == "provider" {
			pids = append(pids, s.status(node.Validator).PID)
		}
		pids = append(pids, node.PID)
	}
	require.NotContains(s.t, pids, 0)
	return pids
}

func (s *shell) balance(account string) uint64 {
	return ask[struct{ Balance uint64 }](s, "harbor balance --ledger quill "+account).Balance
}

func TestADevnetStartsAgainWithItsData(t *testing.T) {
	s := devnetShell(t)
	require.Contains(t, s.run(smallDevnet+" --standby 1 --delegations 20 --stake uneven --detach"), "Explorer")
	nodes := s.nodes()
	require.Len(t, nodes, 10)
	for _, node := range nodes {
		require.NotEmpty(t, get(node.API+"/readyz"), "%s of %s", node.Ledger, node.Validator)
		require.DirExists(t, node.Dir)
	}
	require.Equal(t, "standby", ask[struct{ Status string }](s, "harbor validator show v4").Status)
	s.run("harbor pay --ledger quill --from alice --to bob --amount 25")
	s.refused("harbor devnet up --detach", "running already")

	pids := s.processes()
	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGSTOP))
	s.run("harbor devnet down")
	require.False(t, slices.ContainsFunc(pids[1:], alive))
	s.refused("harbor devnet nodes", "is not running")

	s.run("harbor devnet up --detach")
	require.EqualValues(t, devnet.Balance+25, s.balance("bob"))
}

func TestADevnetLeavesNoProcessHoweverItEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(up *background, keeper int) error{
		"Ctrl-C":         func(up *background, _ int) error { return up.stop(os.Interrupt) },
		"command killed": func(up *background, _ int) error { return up.Kill() },
		"keeper killed":  func(_ *background, keeper int) error { return syscall.Kill(keeper, syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			s := devnetShell(t)
			up := s.start(smallDevnet + " --validators 2")
			eventually(t, "the devnet is ready", func() bool { return strings.Contains(up.output(), "Explorer") })
			pids := s.processes()
			require.NoError(t, syscall.Kill(s.nodes()[0].PID, syscall.SIGSTOP))
			require.NoError(t, end(up, pids[0]))
			eventually(t, "every process is gone", func() bool { return !slices.ContainsFunc(append(pids, up.Pid), alive) })
		})
	}
}

func TestAFailedStartSaysWhyAndLeavesNothingRunning(t *testing.T) {
	s := devnetShell(t)
	s.refused("harbor devnet up --validators 256 --consumers 31 --accounts 1000000 --delegations 1000000", "too large for this machine")
	s.run(smallDevnet + " --validators 2 --detach")
	nodes := s.nodes()
	s.run("harbor devnet down")

	squatter, err := net.Listen("tcp", nodes[1].Peer)
	require.NoError(t, err)
	s.refused("harbor devnet up --detach", "ports are in use")
	require.NoError(t, squatter.Close())

	require.NoError(t, os.RemoveAll(nodes[1].Dir))
	require.NoError(t, os.WriteFile(nodes[1].Dir, nil, 0o600))
	s.refused("harbor devnet up --detach", "quill of v0")
	for _, validator := range []string{"v0", "v1"} {
		s.refused("harbor validator status "+validator, "is not running")
	}
}
