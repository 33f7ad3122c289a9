package usertest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
)

func TestAUserStillFindsANetworkWhoseValidatorsHaveAllMoved(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	operators, user := startDevnet(t, "--consumers 0"), shell{t, home.Home(t.TempDir())}
	file := user.home.Path("network.json")
	operators.run("network export", file)
	user.run("network join", file)
	joined, err := user.home.Profile()
	require.NoError(t, err)
	require.NotZero(t, joined.LookedHeight, "or any older look would replace the file's URLs")

	hosts, err := ports.Choose(user.home, 4)
	require.NoError(t, err)
	var moved []string
	for i, host := range hosts {
		operators.run(fmt.Sprintf("validator update %s --address %v --api %v", devnet.Name(i), host.Peer, host.API))
		moved = append(moved, host.API.URL(0))
		for _, sh := range []shell{operators, user} {
			sh.await("the profile has the new address", func() bool {
				sh.run("validator list")
				profile, err := sh.home.Profile()
				return err == nil && slices.Contains(profile.Providers, moved[i])
			})
		}
	}
	profile, err := user.home.Profile()
	require.NoError(t, err)
	require.ElementsMatch(t, moved, profile.Providers)
	joined.LookedHeight++
	profile.Merge(*joined)
	require.ElementsMatch(t, moved, profile.Providers, "a program that has been idle since before the moves")
	require.Equal(t, "running", user.json("status").named("ledgers", "provider")["state"])
}
