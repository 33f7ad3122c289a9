// Package network founds a network, and carries what a home needs to take part in one.
package network

import (
	"fmt"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/state"
	"harbor/light"
)

// A Birth is a new network: the genesis of the provider and of each founding consumer, in order of
// id, and the provider's first state.
type Birth struct {
	Geneses []*chain.Genesis
	State   *state.Tree
}

// Found makes a network. Each account holds its grants after its stake has been bonded.
func Found(founding provider.Founding, grants []firststate.Grant) (*Birth, error) {
	tree, err := firststate.Build(grants, func(store app.Store) error { return fundStake(store, &founding) })
	if err != nil {
		return nil, fmt.Errorf("the first balances: %w", err)
	}
	draft := tree.Draft()
	defer draft.Discard()
	genesis, err := provider.Found(draft, founding)
	if err != nil {
		return nil, err
	}
	genesis.FirstState = draft.Root()
	genesis.Network = genesis.NetworkID()

	birth := &Birth{Geneses: []*chain.Genesis{genesis}, State: tree}
	for _, consumer := range founding.Consumers {
		view := app.NewUnmeteredView(draft, app.Namespace, app.Moment{Domain: genesis.Domain, Time: genesis.Time})
		derived, err := provider.GenesisQuery.Answer(view, provider.LedgerRequest{Name: consumer.Name})
		if err != nil {
			return nil, err
		}
		birth.Geneses = append(birth.Geneses, derived)
	}
	draft.Commit()
	return birth, nil
}

func fundStake(store app.Store, founding *provider.Founding) error {
	for _, founder := range founding.Validators {
		if err := app.Fund(store, founder.Operator, founder.Stake); err != nil {
			return fmt.Errorf("the stake of %.40q: %w", founder.Name, err)
		}
	}
	for _, delegation := range founding.Delegations {
		if err := app.Fund(store, delegation.Delegator, delegation.Amount); err != nil {
			return err
		}
	}
	return nil
}

// FirstProfile returns the profile of a client that trusts a provider's genesis. apis are the
// hosts and ports that its validators publish.
func FirstProfile(genesis *chain.Genesis, apis []string) (client.Profile, error) {
	checkpoint, err := light.CheckpointOf(genesis)
	trustFor := genesis.Settings.TrustFor()
	return client.Profile{Network: genesis.Network, Checkpoint: checkpoint, TrustFor: trustFor, Providers: apiURLs(apis), Published: apiURLs(apis)}, err
}

// apiURLs turns published API addresses into URLs, and leaves out the empty and the malformed ones.
func apiURLs(apis []string) []string {
	var urls []string
	for _, address := range apis {
		if _, err := api.ParseURL("http://" + address); err == nil {
			urls = append(urls, "http://"+address)
		}
	}
	return urls
}
