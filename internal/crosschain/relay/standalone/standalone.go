// Package standalone runs a relay apart from any validator, on the nodes that a profile names.
package standalone

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/relay"
	"harbor/internal/sleep"
)

// discoverEvery is how soon a launch or a retirement is noticed. A new consumer starts with a whole
// trust_period of lease, so it is in no hurry.
const discoverEvery = 2 * time.Second

type finder struct {
	network *client.Client
	http    *http.Client
	log     *slog.Logger
	serving map[chain.LedgerID]relay.Node
	// former is as of formerAt, and beyond holds the URLs that it added to each ledger's.
	former   []staking.Validator
	formerAt time.Time
	beyond   map[chain.LedgerID][]string
}

// Run relays for every consumer, as they launch and retire, until ctx ends. It fails only if the
// provider cannot be reached at the start; later outages are waited out.
func Run(ctx context.Context, network *client.Client, log *slog.Logger) error {
	f := &finder{network: network, http: api.NewHTTPClient(), log: log}
	defer f.http.CloseIdleConnections()
	if err := f.discover(ctx); err != nil {
		return fmt.Errorf("asking the provider for its consumers: %w", err)
	}
	f.serve(ctx)
	return nil
}

// Resume is Run for a relay that has run before, with a client of the URLs that validators have moved to. It
// waits out an outage at the start too.
func Resume(ctx context.Context, network *client.Client, log *slog.Logger) error {
	f := &finder{network: network, http: api.NewHTTPClient(), log: log}
	defer f.http.CloseIdleConnections()
	log.Info("following the validators to their new addresses", "nodes", len(network.Provider().Nodes()))
	_ = f.discover(ctx) // serve tries again, and warns.
	f.serve(ctx)
	return nil
}

func (f *finder) serve(ctx context.Context) {
	r := relay.Start(f.remote(f.network.Provider().Nodes()), relay.Eager, f.log)
	defer r.Close()
	for warnedAt := (time.Time{}); ; {
		r.SetConsumers(f.serving)
		if !sleep.For(ctx, discoverEvery) {
			return
		}
		if err := f.discover(ctx); err != nil && ctx.Err() == nil && time.Since(warnedAt) >= time.Minute {
			warnedAt = time.Now()
			f.log.Warn("the provider does not answer; still trying", "error", err)
		}
	}
}

// discover replaces the consumers to serve. After an error they stay as they were.
func (f *finder) discover(ctx context.Context) error {
	ledgers, err := staking.Ledgers(ctx, f.network.Provider())
	if err != nil {
		return err
	}
	if time.Since(f.formerAt) >= formerEvery {
		former, err := formerValidators(ctx, f.network.Provider())
		if err != nil {
			return err
		}
		f.former, f.formerAt = former, time.Now()
	}
	serving, beyond := map[chain.LedgerID]relay.Node{}, map[chain.LedgerID][]string{}
	for _, l := range ledgers {
		if l.ID == chain.ProviderID || l.State == staking.StateLaunching {
			continue
		}
		node, ledger := f.serving[l.ID], f.network.Open(l.Name, l.ID, l.Slot)
		if node == nil && l.State != staking.StateRetired {
			f.log.Info("relaying", "ledger", l.Name, "ledger_id", l.ID)
		}
		if beyond[l.ID] = f.formerURLs(ledger, l.LaunchHeight); node == nil || !slices.Equal(beyond[l.ID], f.beyond[l.ID]) {
			node = f.remote(ledger.Nodes(), beyond[l.ID])
		}
		if _, known := node.(relay.Retired); !known && l.State == staking.StateRetired {
			node = relay.Retired{Node: node, Reports: l.Reports, At: l.Deadline.Height}
		}
		serving[l.ID] = node
	}
	f.serving, f.beyond = serving, beyond
	return nil
}

// remote takes one group of a ledger's nodes after another, each in random order, so that relays do not all lean on the first.
func (f *finder) remote(groups ...[]string) relay.Node {
	var clients []harborv1.LedgerServiceClient
	for _, urls := range groups {
		for _, pick := range rand.Perm(len(urls)) {
			clients = append(clients, api.Dial(f.http, urls[pick]))
		}
	}
	return relay.Remote(clients...)
}
