package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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

// found makes a network of hosts that have joined it and do not run yet.
func found(t *testing.T, names ...string) (hosts []*shell) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	var records []string
	for _, name := range names {
		s := newShell(t)
		free, err := ports.Choose(s.home, 1)
		require.NoError(t, err)
		s.run(fmt.Sprintf("harbor validator init %s --address %v --api %v", name, free[0].Peer, free[0].API))
		hosts, records = append(hosts, s), append(records, s.home.Path(name+".json"))
	}
	hosts[0].run("harbor network init " + strings.Join(records, " ") + " --fund " + names[0] + "=100000000")
	for _, s := range hosts {
		s.run("harbor network join " + filepath.Join(hosts[0].dir, "network.json"))
	}
	return hosts
}

// install puts a copy of the program at a path, and points link at it.
func install(t *testing.T, link, path string) {
	require.NoError(t, exec.Command("cp", filepath.Join(bin, "harbor"), path).Run())
	repoint(t, link, path)
}

func repoint(t *testing.T, link, path string) {
	require.NoError(t, os.RemoveAll(link))
	require.NoError(t, os.Symlink(path, link))
}

func TestARestartFollowsARepointedLinkAndAPlannedOneTakesTheSupervisorToo(t *testing.T) {
	s := found(t, "north")[0]
	link, program := filepath.Join(s.dir, "harbor"), func(name string) string { return filepath.Join(s.dir, "release-"+name) }
	install(t, link, program("a"))
	command := s.command(context.Background(), "harbor validator run")
	command.Path, command.Args[0] = link, link
	running := s.watch(command)
	s.run("harbor validator status --wait " + patience.String())
	runs := func() string { return processField(s.status("").Nodes[0].PID, "command") }

	install(t, link, program("b"))
	require.NoError(t, syscall.Kill(s.status("").Nodes[0].PID, syscall.SIGKILL))
	eventually(t, "the node is back", func() bool { node := s.status("").Nodes[0]; return node.Crashes == 1 && node.Report != nil })
	require.Contains(t, runs(), "release-a", "a crash must not upgrade a node early")
	require.True(t, ask[supervisor.Status](s, "harbor validator restart").Ready)
	require.Contains(t, runs(), "release-b")

	script := "#!/bin/sh\necho '{\"version\":\"9.0.0\",\"rules\":99,\"signer\":1,\"links\":99}'\n"
	require.NoError(t, os.WriteFile(program("future"), []byte(script), 0o700))
	repoint(t, link, program("future"))
	s.refused("harbor validator restart", "restart --at")
	repoint(t, link, program("absent"))
	s.refused("harbor validator restart --at now", "does not run as a harbor program")
	s.refused("harbor validator restart --at 2020-01-01T00:00:00Z", "has passed")
	s.refused("harbor validator restart --at 12:00", "with its zone")
	require.Contains(t, runs(), "release-b")

	install(t, link, program("c"))
	require.NotNil(t, ask[supervisor.Status](s, "harbor validator restart --at 2999-01-01T00:00:00Z").Restart)
	require.Nil(t, ask[supervisor.Status](s, "harbor validator restart --cancel").Restart)
	at := time.Now().Add(2 * time.Second)
	_, err := supervisor.Control{Home: s.home}.RestartAt(t.Context(), at)
	require.NoError(t, err)
	eventually(t, "the supervisor has started again", func() bool {
		status, err := supervisor.Control{Home: s.home}.Status(t.Context())
		return err == nil && status.Started.After(at) && status.Ready
	})
	require.Contains(t, runs(), "release-c")
	require.Equal(t, running.Pid, s.status("").PID)

	after := ask[supervisor.Status](s, "harbor validator restart --at now")
	require.True(t, after.Ready)
	require.Nil(t, after.Restart)
}

func TestAPlannedRestartOutlivesItsSupervisor(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	before := ask[supervisor.Status](s, "harbor validator restart --at 2999-01-01T00:00:00Z")
	require.NoError(t, syscall.Kill(before.PID, syscall.SIGKILL))
	after := ask[supervisor.Status](s, "harbor validator status --wait "+patience.String())
	require.NotEqual(t, before.PID, after.PID)
	require.Equal(t, before.Restart, after.Restart)
	require.True(t, ask[supervisor.Status](s, "harbor validator restart --at now").Ready)
}

func TestALoneValidatorIsReadyForSystemdIsAdvisedAndRestartsOnlyOnceItHasCaughtUp(t *testing.T) {
	hosts := found(t, "north", "south")
	north := hosts[0]
	// A socket's path must be short, which the test's own folder is not.
	folder, err := os.MkdirTemp("", "notify")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(folder)) })
	systemd, err := net.ListenPacket("unixgram", filepath.Join(folder, "socket"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, systemd.Close()) })
	command := north.command(context.Background(), "harbor validator run")
	command.Env = append(command.Env, "NOTIFY_SOCKET="+systemd.LocalAddr().String())
	running := north.watch(command)
	require.NoError(t, systemd.SetDeadline(time.Now().Add(patience)))
	for message := make([]byte, 1<<10); !strings.HasPrefix(string(message), "READY=1\n"); {
		_, _, err := systemd.ReadFrom(message)
		require.NoError(t, err)
	}
	require.NotNil(t, north.status("").Nodes[0].Report, "ready means that the nodes answer")

	first := north.status("").Nodes[0].PID
	restart := north.start("harbor validator restart --json")
	eventually(t, "the restarted node gives advice", func() bool {
		node := north.status("").Nodes[0]
		return node.PID != first && strings.Contains(node.Advice, "harbor network join")
	})
	eventually(t, "the log gives it too", func() bool { return strings.Contains(running.output(), "harbor network join") })
	require.Empty(t, restart.output(), "the node has not caught up")
	hosts[1].start("harbor validator run")
	<-restart.done
	require.NoError(t, restart.err)
	require.Contains(t, restart.output(), `"ready":true`)
}

// A node of another network, at south's address, stands for one that has not upgraded yet.
func TestStatusAndRestartWaitOutIncompatiblePeers(t *testing.T) {
	hosts := found(t, "north", "south")
	north, south, stranger := hosts[0], hosts[1], newShell(t)
	config, err := supervisor.LoadConfig(south.home)
	require.NoError(t, err)
	stranger.run(fmt.Sprintf("harbor validator init south --address %v --api %v --out south.json", config.Address, config.API))
	stranger.run("harbor network init south.json")
	stranger.run("harbor network join network.json")
	old := stranger.start("harbor validator run")
	north.start("harbor validator run")
	eventually(t, "north names the problem", func() bool {
		_, err := north.try("harbor validator status")
		return err != nil && strings.Contains(err.Error(), "INCOMPATIBLE PEERS")
	})

	waiting := north.start("harbor validator status --wait " + patience.String())
	north.refused("harbor validator status --wait 1s", "after 1s; the node of provider: INCOMPATIBLE PEERS")
	restart := north.start("harbor validator restart")
	// Any other problem ends a restart's wait after 15 s.
	north.refused("harbor validator status --wait 18s", "after 18s")
	require.NoError(t, old.stop(syscall.SIGTERM))
	south.start("harbor validator run")
	<-waiting.done
	require.NoError(t, waiting.err)
	<-restart.done
	require.NoError(t, restart.err)
}

func TestAValidatorsOwnHomeNeedsNoFromToUnjail(t *testing.T) {
	s := found(t, "north")[0]
	s.watch(s.command(context.Background(), "harbor validator run"))
	s.run("harbor validator status --wait " + patience.String())
	s.refused("harbor validator unjail", "north is active, not jailed")
}

func TestAValidatorOutlivesTheReaderOfItsLog(t *testing.T) {
	s := found(t, "north")[0]
	reader, log, err := os.Pipe()
	require.NoError(t, err)
	command := s.command(context.Background(), "harbor validator run")
	command.Stderr, command.Env = log, append(command.Env, "HARBOR_LOG=debug")
	s.watch(command)
	require.NoError(t, log.Close())
	s.run("harbor validator status --wait " + patience.String())
	require.NoError(t, reader.Close())
	// The supervisor logs the order, and the node its start.
	require.Zero(t, ask[supervisor.Status](s, "harbor validator restart").Nodes[0].Crashes)
}

func TestAnEncryptedOperatorApprovesByItselfAndNoNodeSeesThePassphrase(t *testing.T) {
	s := found(t, "north")[0]
	config, err := supervisor.LoadConfig(s.home)
	require.NoError(t, err)
	// The wrapper stands for a builder's program, and fails if it is given the passphrase.
	wrapper := filepath.Join(s.dir, "builders-program")
	script := fmt.Sprintf("#!/bin/sh\n[ -z \"$%s\" ] && exec %s/harbor \"$@\"\n", home.PassphraseVariable, bin)
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	config.AutoApprove, config.Programs = true, map[string]string{"payments": wrapper}
	config.ConfinedReads = []string{bin}
	require.NoError(t, config.Save(s.home))
	s.env = []string{home.PassphraseVariable + "=correct horse"}
	s.run("harbor keys encrypt north")
	s.start("harbor validator run")
	s.run("harbor validator status --wait " + patience.String())
	s.run("harbor consumer launch mint --app payments --from north --fund north=100")
	s.run("harbor pay --ledger mint --from north --to north --amount 1")
	s.env = nil
	s.refused("harbor pay --ledger mint --from north --to north --amount 1", home.PassphraseVariable)
	s.run("harbor balance north --ledger mint")
}

// These are the steps of "If the signing key is lost", and the new host has a private API and no inbound port.
func TestAValidatorReplacesALostSigningKeyWithOnlyItsOperatorsKey(t *testing.T) {
	hosts := found(t, "north", "south", "east", "west")
	var running []*background
	for _, s := range hosts {
		running = append(running, s.start("harbor validator run"))
	}
	north, south, spare := hosts[0], hosts[1], newShell(t)
	north.run("harbor validator status --wait " + patience.String())
	require.Error(t, running[0].stop(syscall.SIGKILL))

	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	free, err := ports.Choose(spare.home, 2)
	require.NoError(t, err)
	south.run("harbor network export " + filepath.Join(spare.dir, "network.json"))
	spare.run("harbor network join network.json")
	spare.run("harbor keys import north " + north.home.KeyPath("north"))
	spare.run(fmt.Sprintf("harbor validator init north --address %v --private-api", free[0].Peer))
	config, err := supervisor.LoadConfig(spare.home)
	require.NoError(t, err)
	config.PeerListen, config.APIListen = free[1].Peer, free[1].API
	require.NoError(t, config.Save(spare.home))
	// Every block needs all three of the others now, so the ledger does stand still whenever one of them is late.
	eventually(t, "the provider is seen to run without north", func() bool {
		_, err := spare.try("harbor validator rotate-key")
		if err != nil {
			require.Regexp(t, "is not seen to make blocks without it|another host still signs", err.Error())
		}
		return err == nil
	})
	spare.run("harbor validator update")
	spare.start("harbor validator run")
	spare.run("harbor validator status --wait " + patience.String())

	// The old host comes back, and from here on no block is final without the new one.
	north.start("harbor validator run")
	north.refused("harbor validator status --wait "+patience.String(), "WRONG SIGNING KEY")
	require.NoError(t, running[3].stop(syscall.SIGTERM))
	spare.run("harbor pay --ledger provider --from north --to north --amount 1")
	record := ask[provider.ValidatorDetail](south, "harbor validator show north")
	require.Empty(t, record.Penalties)
	require.Empty(t, record.API)
}
