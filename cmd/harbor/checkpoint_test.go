package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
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
	s.start("harbor devnet up")
	eventually(t, "the node refuses", func() bool {
		output, _ := s.try("harbor validator status v0")
		return strings.Contains(output, "other validators than the profile's checkpoint")
	})

	require.NoError(t, os.WriteFile(h.ProfilePath(), []byte(sound), 0o600))
	s.run("harbor validator restart")
	require.NoFileExists(t, h.ProfilePath()+".damaged")
}

func addDigitToPower(text string) string {
	return regexp.MustCompile(`("power":\s*\d+)`).ReplaceAllString(text, "${1}1")
}
