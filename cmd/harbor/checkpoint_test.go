package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
)

// devnetPastItsGenesis has one validator, whose checkpoint a block can contradict.
func devnetPastItsGenesis(t *testing.T) (*shell, home.Home) {
	s := devnetShell(t)
	// With this period a supervisor refreshes the profile only as it starts. A later refresh would replace the alteration.
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --set unbonding_period=21d --detach")
	s.run("harbor stake delegate --from alice --validator v0 --amount 1")
	h := devnet.ValidatorHome(s.home, "v0")
	eventually(t, "the profile's checkpoint has left the genesis", func() bool {
		s.run("harbor validator restart --at now")
		s.awaitWork("v0")
		s.run("harbor validator restart")
		profile, err := h.Profile()
		return err == nil && profile.Checkpoint.ProviderHeight > 0
	})
	return s, h
}

func TestAnAlteredCheckpointIsWrittenBackBeforeARestart(t *testing.T) {
	s, h := devnetPastItsGenesis(t)
	damage(t, h.ProfilePath(), addDigitToPower)
	s.run("harbor validator restart")
	s.awaitWork("v0")
	require.FileExists(t, h.ProfilePath()+".damaged")
}

func TestACheckpointThatWasAlteredBeforeTheStartCanBePutRight(t *testing.T) {
	s, h := devnetPastItsGenesis(t)
	s.run("harbor devnet down")
	sound := readText(h.ProfilePath())
	damage(t, h.ProfilePath(), addDigitToPower)
	s.runValidators()
	eventually(t, "the node refuses", func() bool {
		output, _ := s.try("harbor validator status v0")
		return strings.Contains(output, "other validators than the profile's checkpoint")
	})

	require.NoError(t, os.WriteFile(h.ProfilePath(), []byte(sound), 0o600))
	s.run("harbor validator restart")
	require.NoFileExists(t, h.ProfilePath()+".damaged")
}

func TestANodeOnAnotherHistoryDoesNotUndoAJoin(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --consumers 0 --set block_interval=200ms --set unbonding_period=60s --set trust_period=10s --set maturity_period=1s --detach")
	s.run("harbor stake delegate --from alice --validator v0 --amount 1")
	s.run("harbor network export network.json")
	strangers, err := chain.NewSet([]chain.Validator{{Name: "stranger", Key: chain.NewPrivateKey().Public(), Power: 1}})
	require.NoError(t, err)

	follower, validator := newShell(t), newShell(t)
	for _, host := range []*shell{follower, validator} {
		host.run("harbor network join " + filepath.Join(s.dir, "network.json"))
		// A devnet's profile is trusted for ever, and so is seldom renewed.
		require.NoError(t, host.home.EditProfile(func(p *client.Profile) { p.TrustFor = 40 * chain.Second }))
	}
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	free, err := ports.Choose(validator.home, 1)
	require.NoError(t, err)
	validator.run(fmt.Sprintf("harbor validator init north --address %v --api %v", free[0].Peer, free[0].API))
	running := map[*shell]*background{follower: follower.start("harbor node run --ledger provider"), validator: validator.start("harbor validator run")}
	s.run("harbor stake delegate --from alice --validator v0 --amount 1")

	newest, err := s.home.Profile()
	require.NoError(t, err)
	for host := range running {
		eventually(t, "the node has renewed the profile", func() bool {
			profile, err := host.home.Profile()
			return err == nil && profile.Checkpoint.Time >= newest.Checkpoint.Time && profile.Checkpoint.ProviderHeight > 1
		})
		require.NoError(t, host.home.EditProfile(func(p *client.Profile) { p.Checkpoint.ProviderHeight, p.Checkpoint.Set = 1, strangers }))
	}
	for host, program := range running {
		eventually(t, "the node objects", func() bool {
			profile, err := host.home.Profile()
			require.NoError(t, err)
			require.Equal(t, strangers.Hash(), profile.Checkpoint.Set.Hash())
			return strings.Contains(program.output(), "other validators than the profile's checkpoint")
		})
	}
	eventually(t, "the follower has stopped", func() bool { return !alive(running[follower].Pid) })
	left, err := follower.home.Profile()
	require.NoError(t, err)
	require.Equal(t, strangers.Hash(), left.Checkpoint.Set.Hash(), "its exit saves nothing")
	eventually(t, "the validator's node has stopped", func() bool {
		status, err := supervisor.Control{Home: validator.home}.Status(t.Context())
		return err == nil && status.Nodes[0].Crashes > 0
	})
	validator.run("harbor network join --afresh " + filepath.Join(s.dir, "network.json"))
	eventually(t, "it is back on the true checkpoint", func() bool {
		status, err := supervisor.Control{Home: validator.home}.Status(t.Context())
		return err == nil && status.Nodes[0].Report != nil
	})
}

func addDigitToPower(text string) string {
	return regexp.MustCompile(`("power":\s*\d+)`).ReplaceAllString(text, "${1}1")
}
