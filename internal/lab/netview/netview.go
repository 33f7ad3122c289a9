// Package netview is the laboratory's view of a running network: its ledgers, the nodes that serve
// them, and what the provider says of its validators.
package netview

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
)

// A Network is the one that a home's profile names.
type Network struct {
	*client.Client
	Home home.Home
	// entries, unless empty, are the only hosts or URLs to use.
	entries []string
}

// Open reaches a home's network through the nodes on some hosts or at some URLs, or with none
// through all that it knows. It leaves the home's profile as it is.
func Open(h home.Home, entries ...string) (*Network, error) {
	profile, err := h.Profile()
	if err != nil {
		return nil, err
	}
	c, err := client.New(*profile, client.Options{})
	if err != nil {
		return nil, err
	}
	return &Network{c, h, entries}, nil
}

// WithPublished returns a view that also has the nodes of the validators in the set, which the home's profile
// may be too old to list. Without a provider that answers it has the same nodes. The caller closes it.
func (n *Network) WithPublished(ctx context.Context) (*Network, error) {
	published, err := network.PublishedURLs(ctx, n.Provider())
	if err != nil && !isDown(err) {
		return nil, err
	}
	profile := n.Profile()
	profile.Published = nil
	profile.Follow(published)
	c, err := client.New(profile, client.Options{})
	return &Network{c, n.Home, n.entries}, err
}

// A Ledger is one that has launched, served by the chosen nodes.
type Ledger struct {
	*client.Ledger
	Record provider.Ledger
}

// startWithin is how long a provider that does not answer is taken to be starting.
const startWithin = 3 * time.Second

func isDown(err error) bool {
	_, down := errors.AsType[*client.NodeError](err)
	return down
}

// Ledgers lists the ledgers that have launched, retired ones too. The provider is first.
func (n *Network) Ledgers(ctx context.Context) ([]Ledger, error) {
	records, err := staking.Ledgers(ctx, n.Provider())
	for deadline := time.Now().Add(startWithin); isDown(err) && time.Now().Before(deadline); records, err = staking.Ledgers(ctx, n.Provider()) {
		time.Sleep(100 * time.Millisecond)
	}
	if isDown(err) {
		records, err = n.remembered(ctx, err)
	}
	if err != nil {
		return nil, err
	}
	var ledgers []Ledger
	for _, record := range records {
		if record.State == provider.StateLaunching {
			continue
		}
		ledgers = append(ledgers, Ledger{n.Open(record.Name, record.ID, record.Slot), record})
	}
	if len(n.entries) == 0 {
		return ledgers, nil
	}
	unlisted, err := n.unlistedEntries(ctx, ledgers)
	if err != nil {
		return nil, err
	}
	for i, ledger := range ledgers {
		listed := slices.DeleteFunc(ledger.Nodes(), func(node string) bool { return !n.isEntry(node) })
		ledgers[i].Ledger = ledger.At(append(listed, unlisted[ledger.Record.ID]...)...)
	}
	return ledgers, nil
}

// unlistedEntries asks the URLs that the profile lacks, such as a follower's, which ledger each serves.
func (n *Network) unlistedEntries(ctx context.Context, ledgers []Ledger) (map[chain.LedgerID][]string, error) {
	const answerWithin = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	http := api.NewHTTPClient()
	defer http.CloseIdleConnections()
	unlisted := map[chain.LedgerID][]string{}
	for _, entry := range n.entries {
		if !strings.Contains(entry, "://") || slices.ContainsFunc(ledgers, func(l Ledger) bool { return slices.Contains(l.Nodes(), entry) }) {
			continue
		}
		status, err := api.Dial(http, entry).GetStatus(ctx, &harborv1.GetStatusRequest{})
		if err != nil {
			return nil, fmt.Errorf("the node at %s does not say which ledger it serves (%w); start it, or leave it out", api.ShowURL(entry), err)
		}
		if status.Network != n.Profile().Network.String() {
			return nil, fmt.Errorf("the node at %s serves another network; leave it out", api.ShowURL(entry))
		}
		id := chain.LedgerID(status.LedgerId)
		unlisted[id] = append(unlisted[id], entry)
	}
	return unlisted, nil
}

// remembered lists the ledgers whose genesis the home holds. Consumers outlive a provider that is
// down, and that is worth testing. If none of them answers either, the whole network is down.
func (n *Network) remembered(ctx context.Context, down error) (records []provider.Ledger, _ error) {
	geneses, err := n.Home.Ledgers()
	if err != nil {
		return nil, down
	}
	answers := false
	for _, g := range geneses {
		records = append(records, provider.Ledger{
			ID: g.Ledger, Name: g.Name, State: provider.StateRunning, Terms: g.Terms, Slot: g.Slot, LaunchHeight: g.ProviderHeight,
		})
		if !answers && g.Ledger != chain.ProviderID {
			_, err := n.Open(g.Name, g.Ledger, g.Slot).Status(ctx)
			answers = err == nil
		}
	}
	if !answers {
		return nil, down
	}
	return records, nil
}

func (n *Network) isEntry(node string) bool {
	parsed, err := url.Parse(node)
	return err == nil && (slices.Contains(n.entries, parsed.Hostname()) || slices.Contains(n.entries, node))
}

// Choose returns the ledger of each id, and the newest of each name.
func Choose(ledgers []Ledger, names []string) ([]Ledger, error) {
	newest, known := map[string]Ledger{}, []string{}
	for _, ledger := range ledgers {
		newest[ledger.Name()], known = ledger, append(known, ledger.Name())
		newest[fmt.Sprint(ledger.Record.ID)] = ledger
	}
	var chosen []Ledger
	for _, name := range names {
		ledger, found := newest[name]
		if !found {
			return nil, fmt.Errorf("there is no ledger %.40q; the ledgers are %s", name, strings.Join(known, ", "))
		}
		if !slices.ContainsFunc(chosen, func(l Ledger) bool { return l.Record.ID == ledger.Record.ID }) {
			chosen = append(chosen, ledger)
		}
	}
	return chosen, nil
}

// Genesis returns what a ledger started from, proven even if it has no block yet.
func (n *Network) Genesis(ctx context.Context, ledger Ledger) (*chain.Genesis, error) {
	if ledger.Record.ID == chain.ProviderID {
		return n.Provider().Genesis(ctx)
	}
	answer, err := client.Query(ctx, n.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: ledger.Record.ID})
	return answer.Value, err
}

// Active names the validators that are in the set and take delegations.
func (n *Network) Active(ctx context.Context) (names []string, _ error) {
	validators, err := staking.Validators(ctx, n.Provider())
	for _, v := range validators {
		if v.Status == provider.StatusActive {
			names = append(names, v.Name)
		}
	}
	return names, err
}

// Penalties lists the provider's records of all penalties, newest first.
func (n *Network) Penalties(ctx context.Context) ([]provider.Penalty, error) {
	return staking.Penalties(ctx, n.Provider())
}
