package main

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestAnAlteredCheckpointIsWrittenBackBeforeARestart(t *testing.T) {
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
	damage(t, h.ProfilePath(), func(text string) string {
		return regexp.MustCompile(`("power":\s*\d+)`).ReplaceAllString(text, "${1}1")
	})
	s.run("harbor validator restart")
	s.awaitWork("v0")
	require.FileExists(t, h.ProfilePath()+".damaged")
}
