package usertest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
)

func TestAFollowerOfEventsOutlivesEveryURLThatItStartedWith(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	operators := startDevnet(t, "--consumers 1")
	desk, shop := operators.newAccount("desk"), operators.joinedHome()
	next := shop.follow("--ledger 1 --after 0:0 --account " + desk)
	hosts, err := ports.Choose(shop.home, 4)
	require.NoError(t, err)
	for i, host := range hosts {
		operators.run(fmt.Sprintf("validator update %s --address %v --api %v", devnet.Name(i), host.Peer, host.API))
		for _, sh := range []shell{operators, shop} {
			sh.await("the profile has the new address", func() bool {
				operators.run("validator list")
				profile, err := sh.home.Profile()
				return err == nil && slices.Contains(profile.Providers, host.API.URL(0))
			})
		}
		operators.run(fmt.Sprintf("pay --ledger quill --from alice --to desk --amount %d", i+1))
		require.EqualValues(t, i+1, next()["amount"], "each deposit comes once")
	}
}
