package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/host/inquiry"
	"harbor/internal/host/modules"
	"harbor/internal/node"
	"harbor/light"
)

// A Site is where a node runs: a home, in a program that holds some applications.
type Site struct {
	Home        home.Home
	Application func(name string) (*app.Application, error)
	Build       Build
	Log         *slog.Logger
}

// Follower returns the configuration of a node without keys, which only dials out. The caller says
// where its API listens.
func (s Site) Follower(genesis *chain.Genesis, seeds []Endpoint) (node.Config, error) {
	config := node.Config{
		Dir: (&Config{Data: DefaultData}).Node(s.Home, genesis).Dir, Genesis: genesis,
		FirstState: s.Home.StatePath(genesis.FirstState), Modules: modules.ShelfOf(s.Home), Log: s.Log.With("ledger", genesis.Name),
	}
	profile, err := s.Home.Profile()
	if err != nil {
		return config, err
	}
	config.Checkpoint, config.TrustFor, config.Renewed = &profile.Checkpoint, profile.TrustFor, s.checkpoint
	// A node knows the addresses in its genesis, but every one of them may have changed since.
	for _, member := range profile.Checkpoint.Set.Members() {
		known := slices.ContainsFunc(genesis.Validators, func(first chain.Validator) bool { return first.Address == member.Address && first.Key == member.Key })
		if address, err := ParseEndpoint(member.Address); err == nil && !known {
			seeds = append(slices.Clip(seeds), address)
		}
	}
	for _, seed := range seeds {
		config.Seeds = append(config.Seeds, seed.At(genesis.Slot))
	}
	if genesis.Ledger == chain.ProviderID {
		config.FirstStates = s.Home.States()
	} else {
		config.Liable = inquiry.Liable(s.Home, config.Log)
		config.Tip = inquiry.Tip(s.Home, genesis.Ledger)
		config.LoadModule = modules.Loader(s.Home, config.Log)
		if genesis.Module == (chain.Hash{}) {
			config.Application, err = s.Application(genesis.Terms.Application)
		}
	}
	return config, err
}

// checkpoint returns the home's, which is renewed while its nodes run, or nil if it cannot be read, and how long it is good for.
func (s Site) checkpoint() (*light.Checkpoint, chain.Duration) {
	profile, err := s.Home.Profile()
	if err != nil {
		return nil, 0
	}
	return &profile.Checkpoint, profile.TrustFor
}

// Validator returns the configuration of a validator's node, whose signer is in the same process.
func (s Site) Validator(genesis *chain.Genesis, own *Config) (node.Config, error) {
	config, err := s.Follower(genesis, own.Seeds)
	if err != nil {
		return config, err
	}
	config.Validator = own.Name
	config.Dir, config.KeepBlocks = own.Node(s.Home, genesis).Dir, own.KeepBlocks
	config.PeerListen, config.APIListen = own.peerListen().At(genesis.Slot), own.apiListen().At(genesis.Slot)
	consent, err := readConsent(s.Home)
	if err != nil {
		config.Log.Warn("the consent to resume cannot be used, and counts for nothing", "cause", err)
	}
	config.Consent = consent.Consent
	consent.renew(config.Checkpoint)
	config.OpenSigner = func(isRetired func() bool) (node.Signer, error) { return s.openSigner(genesis, own, isRetired) }
	return config, nil
}

// Start starts a node of this program.
func (s Site) Start(config node.Config) (*node.Node, error) {
	if config.Validator == "" && config.Genesis.Ledger != chain.ProviderID {
		config.End = inquiry.End(s.Home, config.Genesis.Ledger)
	}
	running, err := node.Start(config)
	if err == nil {
		running.NameBuild(s.Build.Version, s.Build.Commit)
	}
	return running, err
}

// KeptLedgers is Home.Ledgers, but first fetches the provider's genesis again if that is damaged. The
// network's id in the profile proves it.
func (s Site) KeptLedgers(ctx context.Context) ([]*chain.Genesis, error) {
	known, damage := s.Home.Ledgers()
	if damage == nil || !s.Home.HasNetwork() {
		return known, damage
	}
	s.Log.Warn("fetching the provider's genesis again", "cause", damage)
	err := withNetwork(s.Home, func(from *client.Ledger) error {
		genesis, err := from.Genesis(ctx)
		if err != nil {
			return err
		}
		return s.Home.SaveGenesis(genesis)
	})
	if err != nil {
		return nil, fmt.Errorf("%w, and it cannot be fetched (%w); run `harbor network join` again", damage, err)
	}
	return s.Home.Ledgers()
}

// ReplaceState fetches a ledger's first state, over any damaged copy. If no published API gives it, a validator's node may.
func (s Site) ReplaceState(ctx context.Context, genesis *chain.Genesis) error {
	errAPI := withNetwork(s.Home, func(from *client.Ledger) error {
		return network.ReplaceState(ctx, s.Home, from, genesis.FirstState, network.LongestState)
	})
	if errAPI == nil {
		return nil
	}
	if err := s.replaceStateFromPeers(ctx, genesis); err != nil {
		return fmt.Errorf("%w; over peer links: %w", errAPI, err)
	}
	return nil
}

func (s Site) replaceStateFromPeers(ctx context.Context, genesis *chain.Genesis) error {
	profile, err := s.Home.Profile()
	if err != nil {
		return err
	}
	tree, err := node.FetchFirstState(ctx, genesis, profile.Checkpoint.Set.Members())
	if err != nil {
		return err
	}
	defer tree.Close()
	_, _, err = network.SaveState(s.Home, tree)
	return err
}

func withNetwork(h home.Home, use func(provider *client.Ledger) error) error {
	c, err := h.Connect(client.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(c.Provider()), c.Close())
}
