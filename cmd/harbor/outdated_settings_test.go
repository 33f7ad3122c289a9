package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestAReleaseStartsOnTheDataFolderThatWasMovedDuringTheHold(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	h := devnet.ValidatorHome(s.home, "v0")
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	config.Data = filepath.Join(s.dir, "new-disk")
	require.NoError(t, config.Save(h))
	s.run("harbor validator hold --ledger quill")
	s.refused("harbor validator release", "hold them all")

	s.run("harbor validator hold")
	require.NoError(t, os.Rename(h.Path("data"), config.Data))
	s.run("harbor validator release")
	require.Contains(t, s.status("v0").Nodes[0].Dir, config.Data)
	s.awaitWork("v0")
	require.NoDirExists(t, h.Path("data"))
}

func TestANewHostKeepsItsValidatorsAPIPrivate(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 2 --consumers 0 --set block_interval=200ms --detach")
	old := devnet.ValidatorHome(s.home, "v1")
	config, err := supervisor.LoadConfig(old)
	require.NoError(t, err)
	config.API, config.APIListen = supervisor.Endpoint{}, config.API
	require.NoError(t, config.Save(old))
	s.run("harbor validator update v1")
	s.run("harbor network export network.json")

	published := func(name, flags string) bool {
		next := newShell(t)
		next.run("harbor network join " + filepath.Join(s.dir, "network.json"))
		next.run("harbor validator init " + name + " --address 127.0.0.1:26000 --operator " + config.Operator.String() + flags)
		made, err := supervisor.LoadConfig(next.home)
		require.NoError(t, err)
		return !made.API.IsZero()
	}
	require.False(t, published("v1", ""))
	require.True(t, published("v1", " --api 127.0.0.1:26100"))
	require.True(t, published("newcomer", ""))
}

func TestASupervisorRenewsItsCheckpointAtThePaceOfAShortenedPeriod(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --set unbonding_period=21d --set trust_period=5s --set maturity_period=1s --detach")
	s.run("harbor settings vote unbonding_period=8s --from v0")
	var seen chain.Time
	for range 3 {
		eventually(t, "the checkpoint is renewed", func() bool {
			profile, err := devnet.ValidatorHome(s.home, "v0").Profile()
			if err != nil || profile.Checkpoint.Time <= seen {
				return false
			}
			seen = profile.Checkpoint.Time
			return true
		})
	}
}

func TestARotationWaitsForALaunchedLedgerThatHasNoNodeHere(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor devnet down")
	h := devnet.ValidatorHome(s.home, "v0")
	quill, err := h.Genesis(1)
	require.NoError(t, err)
	// The host is as it would be if it had yet to fetch the first state.
	require.NoError(t, os.Remove(h.StatePath(quill.FirstState)))
	require.NoError(t, os.Remove(h.GenesisPath(1)))
	require.NoError(t, os.RemoveAll(h.Path("data", "1-quill")))
	s.start("harbor validator run v0")
	eventually(t, "the provider's node is at work", func() bool {
		status, err := supervisor.Control{Home: h}.Status(t.Context())
		return err == nil && len(status.Nodes) == 1 && status.Nodes[0].Report.Working() && len(status.Launches) == 1
	})
	s.run("harbor validator rotate-key v0")
	s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
	s.refused("harbor validator rotate-key v0", "quill has not been seen to take up the last rotation")
}

func TestANodeThatAFailedRestartDidNotReachComesBackAsItWas(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	h := devnet.ValidatorHome(s.home, "v0")
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	// The data folder passes the restart's check, but no node can make its own folder where a file is.
	config.Data = t.TempDir()
	for _, node := range s.status("v0").Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(config.Data, filepath.Base(node.Dir)), nil, 0o600))
	}
	require.NoError(t, config.Save(h))
	quill := s.status("v0").Nodes[1].PID
	s.refused("harbor validator restart", "later ones were left running")

	require.NoError(t, syscall.Kill(quill, syscall.SIGKILL))
	eventually(t, "quill's node is back", func() bool {
		status, err := supervisor.Control{Home: h}.Status(t.Context())
		return err == nil && status.Nodes[1].Crashes > 0 && status.Nodes[1].Report.Working()
	})
}

func TestNodesMoveToPortsThatOverlapTheirOldOnes(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	h := devnet.ValidatorHome(s.home, "v0")
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	higher := *config
	higher.Address.Port++
	higher.API.Port++
	for _, next := range []*supervisor.Config{&higher, config} {
		require.NoError(t, next.Save(h))
		s.run("harbor validator restart")
	}
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
}
