package usertest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/relay"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/internal/sleep"
)

// background starts a command that the test's end kills.
func (sh shell) background(line string) {
	command := sh.command(line)
	require.NoError(sh, command.Start())
	sh.Cleanup(func() { _ = command.Wait() })
}

func (sh shell) awaitState(ledger, state string) {
	sh.Helper()
	sh.await(ledger+" is "+state, func() bool { return sh.status(ledger)["state"] == state })
}

func (sh shell) newest(name string) chain.Header {
	c, err := sh.home.Connect(client.Options{})
	require.NoError(sh, err)
	defer func() { require.NoError(sh, c.Close()) }()
	ledger, err := c.Ledger(sh.Context(), name)
	require.NoError(sh, err)
	header, err := ledger.Header(sh.Context(), 0)
	require.NoError(sh, err)
	return header.Header
}

// relayOnlyToQuill pauses the validators' relays for good. Until stop, it brings quill the provider's blocks and takes
// nothing back, so that the steps meanwhile do not race the lease.
func (sh shell) relayOnlyToQuill() (stop func()) {
	config, err := supervisor.LoadConfig(devnet.ValidatorHome(sh.home, "v0"))
	require.NoError(sh, err)
	http := api.NewHTTPClient()
	provider, quill := relay.Remote(api.Dial(http, config.API.URL(0))), relay.Remote(api.Dial(http, config.API.URL(1)))
	ctx, cancel := context.WithCancel(sh.Context())
	var carrying sync.WaitGroup
	carrying.Go(func() {
		defer http.CloseIdleConnections()
		for sleep.For(ctx, 250*time.Millisecond) {
			_ = relay.Carry(ctx, chain.ProviderID, provider, quill) // The next trip makes up for one that fails.
		}
	})
	sh.control(supervisor.Control.PauseRelay, "quill")
	return func() {
		cancel()
		carrying.Wait()
	}
}

func TestASpareRelayFollowsValidatorsThatMove(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	operators := startDevnet(t, "--consumers 1 --set block_interval=200ms --set trust_period=5s")
	spare := operators.joinedHome()
	spare.background("relay")
	hosts, err := ports.Choose(spare.home, 4)
	require.NoError(t, err)
	for i, host := range hosts {
		operators.run(fmt.Sprintf("validator update %s --address %v --api %v", devnet.Name(i), host.Peer, host.API))
		for _, sh := range []shell{operators, spare} {
			sh.await("the profile has the new address", func() bool {
				operators.run("validator list")
				profile, err := sh.home.Profile()
				return err == nil && slices.Contains(profile.Providers, host.API.URL(0))
			})
		}
	}
	operators.control(supervisor.Control.PauseRelay, "quill")
	paused := operators.newest("provider").Height
	operators.await("the spare has brought a later provider block", func() bool {
		// What was on its way at the pause is older than that.
		operators.run("stake delegate --from alice --validator v0 --amount 1")
		return operators.newest("quill").ProviderHeight > paused
	})
}

func TestAHaltedConsumerResumesThoughAllItsValidatorsHaveMoved(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	sh := startDevnet(t, "--consumers 1 --set block_interval=200ms --set trust_period=5s --set unbonding_period=21d")
	sh.control(supervisor.Control.PauseRelay, "quill")
	sh.awaitState("quill", "halted")
	hosts, err := ports.Choose(sh.home, 4)
	require.NoError(t, err)
	for i, host := range hosts {
		// The command itself waits for quill's node to be in touch again.
		sh.background(fmt.Sprintf("validator update %s --address %v", devnet.Name(i), host.Peer))
		sh.await("the move is published, and quill's node has made it", func() bool {
			link, err := net.Dial("tcp", host.Peer.At(1))
			return err == nil && link.Close() == nil && sh.json("validator show " + devnet.Name(i))["address"] == host.Peer.At(0)
		})
	}
	moved := sh.newest("provider").ProviderHeight
	sh.control(supervisor.Control.ResumeRelay, "quill")
	// For some seconds after its restart a node without peers says "running". Only a block shows a quorum.
	sh.await("quill has applied the moves", func() bool { return sh.newest("quill").ProviderHeight >= moved })
	sh.run("pay --ledger quill --from alice --to bob --amount 1")
}

func TestEvidenceIsSubmittedThoughTheHorizonHasPassedItsAnchor(t *testing.T) {
	t.Parallel()
	settings := ledgertest.Settings()
	settings.UnbondingPeriod = 200 * chain.Second
	n := servertest.NewUnder(t, 215*time.Second, settings)
	providers, quills := []string{n.Serve(chain.ProviderName).URL}, []string{n.Serve("quill").URL}
	var offence *chain.Delivery
	n.Edit(func(ledgers *ledgertest.Network) {
		quill := ledgers.Consumer("quill")
		ledgers.Run(3 * chain.Second)
		quill.Cut = true
		ledgers.Run(100 * chain.Second)
		last := quill.Head().Height
		quill.Cut = false
		ledgers.RunUntil(10*chain.Second, func() bool { return quill.Head().Height > last })
		offence = quill.DoubleSign("v2", quill.Head().Height+1)
		ledgers.RunUntil(2*chain.Minute, func() bool { return errors.Is(ledgers.Provider.Try(offence), history.ErrTooOld) })
	})
	n.Run()
	sh := shell{t, home.Home(t.TempDir())}
	require.NoError(t, sh.home.SetProfile(client.Profile{
		Network: n.Checkpoint().Network, Checkpoint: n.Checkpoint(), Providers: providers, URLs: map[string][]string{"quill": quills},
	}))
	text, err := json.Marshal(offence.Evidence)
	require.NoError(t, err)
	require.Subset(t, sh.json("evidence submit "+sh.file(string(text))), object{"status": "accepted", "validator": "v2"})
}
