package standalone_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay/standalone"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func connect(t *testing.T, n *servertest.Network, patience time.Duration, ports map[string][]*servertest.Port) *client.Client {
	profile := client.Profile{Network: n.Checkpoint().Network, Checkpoint: n.Checkpoint(), URLs: map[string][]string{}}
	for name, list := range ports {
		for _, port := range list {
			profile.URLs[name] = append(profile.URLs[name], port.URL)
		}
	}
	profile.Providers = profile.URLs[chain.ProviderName]
	network, err := client.New(profile, client.Options{Patience: patience})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return network
}

func eventually(t *testing.T, n *servertest.Network, holds func(*ledgertest.Network) bool) {
	t.Helper()
	require.Eventually(t, func() (yes bool) {
		n.Edit(func(ledgers *ledgertest.Network) { yes = holds(ledgers) })
		return yes
	}, time.Minute, 20*time.Millisecond)
}

// requireCarried changes the stake, and waits until a consumer signs with it.
func requireCarried(t *testing.T, n *servertest.Network, consumer string) {
	t.Helper()
	var sent *ledgertest.Sent
	n.Edit(func(ledgers *ledgertest.Network) {
		sent = ledgers.Provider.Send("alice", provider.Delegate.With(provider.StakeChange{Validator: "v1", Amount: 5}))
	})
	eventually(t, n, func(ledgers *ledgertest.Network) bool {
		return sent.Height > 0 && ledgers.Consumer(consumer).Head().NextProviderHeight >= sent.Height
	})
}

func isBanned(validator string) func(*ledgertest.Network) bool {
	return func(ledgers *ledgertest.Network) bool {
		detail := ledgertest.Ask(ledgers.Provider, provider.ValidatorQuery, provider.ValidatorName{Validator: validator})
		return detail.Status == provider.StatusBanned
	}
}

func TestARelayOnItsOwnCarriesBothWaysOverTheAPIAndOutlivesNodes(t *testing.T) {
	n := servertest.New(t, time.Minute)
	n.Edit(func(ledgers *ledgertest.Network) { ledgers.Provider.Cut = true })
	ports := map[string][]*servertest.Port{}
	for _, name := range []string{chain.ProviderName, "quill"} {
		ports[name] = []*servertest.Port{n.Serve(name), n.Serve(name), n.Serve(name)}
	}
	n.Run()
	ctx, stop := context.WithCancel(t.Context())
	ended, network := make(chan error, 1), connect(t, n, time.Minute, ports)
	go func() { ended <- standalone.Run(ctx, network, slog.New(slog.DiscardHandler)) }()
	requireCarried(t, n, "quill")

	for _, list := range ports {
		list[0].Kill()
		list[1].Kill()
	}
	requireCarried(t, n, "quill")

	var detected *chain.Evidence
	n.Edit(func(ledgers *ledgertest.Network) {
		quill := ledgers.Consumer("quill")
		quill.Offer(quill.DoubleSign("v2", 1))
		detected = quill.DoubleSign("v3", 1).Evidence
	})
	eventually(t, n, isBanned("v2"))
	ports["quill"][2].Behave(servertest.Conduct{Evidence: []*chain.Evidence{detected}})
	eventually(t, n, isBanned("v3"))

	stop()
	require.NoError(t, <-ended)
}

func TestARelayThatCannotReachTheProviderAtTheStartSaysSo(t *testing.T) {
	n := servertest.New(t, time.Minute)
	dead := n.Serve(chain.ProviderName)
	dead.Kill()
	network := connect(t, n, 100*time.Millisecond, map[string][]*servertest.Port{chain.ProviderName: {dead}})
	require.ErrorContains(t, standalone.Run(t.Context(), network, slog.New(slog.DiscardHandler)), "asking the provider")
}
