package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/upkeep"
	"harbor/internal/genesis/network"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
	"harbor/internal/node"
	"harbor/light"
)

// nodeFlags are those of `node run`. Only the ledger and unconfined are also for a validator.
type nodeFlags struct {
	ledger, api string
	seeds       []string
	keepBlocks  uint64
	index       bool
	unconfined  bool
}

func (p *program) nodeCommand() *cobra.Command {
	var flags nodeFlags
	var supervised, isConfined bool
	run := &cobra.Command{
		Use:   "run",
		Short: "Run one node: a follower, or a validator's",
		Long: `Run one ledger's node until it is interrupted.
A follower needs only a home that has joined the network. It dials out, checks every block and
serves the API. In a validator's home this runs that validator's node as validator.toml says,
with its signer in the same process, no relay and no restarts. Prefer ` + "`harbor validator run`" + `.`,
		Example: "  harbor node run --ledger quill --api 127.0.0.1:8080",
		RunE: func(command *cobra.Command, _ []string) error {
			log, err := p.logger()
			if err != nil {
				return err
			}
			site := supervisor.Site{Home: p.Home, Application: p.application, Build: p.build().Build, Log: log}
			if supervised {
				return site.ServeSupervised()
			}
			if isConfined {
				return site.ServeConfinedFollower()
			}
			return p.runNode(command.Context(), site, flags)
		},
	}
	run.Flags().StringVar(&flags.ledger, "ledger", "", "the ledger's `name` or id")
	run.Flags().StringVar(&flags.api, "api", "", "the `host:port` for a follower's API (default a free port on loopback)")
	run.Flags().StringArrayVar(&flags.seeds, "seed", nil, "a validator's `host:port` for a follower to try too (repeatable)")
	run.Flags().Uint64Var(&flags.keepBlocks, "keep-blocks", 0, "how many of the newest blocks a follower keeps (default all)")
	run.Flags().BoolVar(&flags.index, "index", false, "have a follower keep an index of accounts, for harbor history; it keeps every block")
	run.Flags().BoolVar(&flags.unconfined, "unconfined", false, "let a builder's module run with only its sandbox between it and this home's keys")
	run.Flags().BoolVar(&isConfined, supervisor.ConfinedFlag, false, "follow for the parent process")
	run.Flags().Lookup(supervisor.ConfinedFlag).Hidden = true
	run.MarkFlagsMutuallyExclusive("index", "keep-blocks")
	console.Require(run, "ledger")
	supervisedFlag(run, &supervised)
	return console.Group("node", "Run a single node", run)
}

// supervisedFlag marks a process that another harbor process started, and that ends with it.
func supervisedFlag(command *cobra.Command, supervised *bool) {
	command.Flags().BoolVar(supervised, "supervised", false, "take orders from the parent process")
	command.Flags().Lookup("supervised").Hidden = true
}

func (p *program) runNode(ctx context.Context, site supervisor.Site, flags nodeFlags) error {
	genesis, err := p.fetchLedger(ctx, site, flags.ledger)
	if err != nil {
		return err
	}
	// Saved at the node's end, what that client knew could replace the very checkpoint at which the node stopped.
	p.Disconnect()
	config, err := nodeConfig(site, genesis, flags)
	if err != nil {
		return err
	}
	if own, err := supervisor.LoadConfig(site.Home); !flags.unconfined && (err != nil || !own.Unconfined) {
		supervisor.RefuseModules(&config)
	}
	announce := sync.OnceValue(func() error {
		url := "http://" + config.APIListen
		return p.Printf(map[string]any{"ledger": genesis.Name, "pid": os.Getpid(), "api": url, "dir": config.Dir},
			"The node of %s is running, with its API at %s and its data in %s.", genesis.Name, url, config.Dir)
	})
	if err := runNodeHere(ctx, site, config, announce); !errors.Is(err, node.ErrNotConfined) {
		return err
	}
	if config.Validator != "" {
		return fmt.Errorf("%s runs a builder's module, and this process holds the signing keys; use `harbor validator run`, or pass --unconfined", genesis.Name)
	}
	defer keepProfileRenewed(ctx, site, nil)()
	return site.FollowConfined(ctx, config, announce)
}

func runNodeHere(ctx context.Context, site supervisor.Site, config node.Config, announce func() error) error {
	genesis := config.Genesis
	running, err := site.Start(config)
	if errors.Is(err, upkeep.ErrFirstState) {
		site.Log.Warn("fetching the first state again", "cause", err)
		if err = site.ReplaceState(ctx, genesis); err != nil {
			return fmt.Errorf("the first state of %s is absent or damaged, and cannot be fetched: %w", genesis.Name, err)
		}
		running, err = site.Start(config)
	}
	if err != nil {
		return err
	}
	if err := announce(); err != nil {
		return cmp.Or(err, running.Close())
	}
	var own *network.OwnNode
	if genesis.Ledger == chain.ProviderID {
		own = &network.OwnNode{
			URL:          "http://" + config.APIListen,
			Checkpoint:   func() (light.Checkpoint, error) { return supervisor.CheckpointOf(running) },
			CheckHistory: running.CheckHistory,
		}
	}
	defer keepProfileRenewed(ctx, site, own)()
	select {
	case <-ctx.Done():
		return running.Close()
	case <-running.Done():
		return cmp.Or(running.Err(), running.Close())
	}
}

func keepProfileRenewed(ctx context.Context, site supervisor.Site, own *network.OwnNode) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		network.KeepRenewed(ctx, site.Home, own, func(err error) { site.Log.Warn("the profile could not be renewed", "cause", err) })
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

func nodeConfig(site supervisor.Site, genesis *chain.Genesis, flags nodeFlags) (config node.Config, err error) {
	switch own, err := supervisor.LoadConfig(site.Home); {
	case err == nil && (flags.api != "" || len(flags.seeds) > 0 || flags.keepBlocks > 0 || flags.index):
		return config, fmt.Errorf("a validator's node takes its settings from %s; for a follower, use another --home", supervisor.ConfigPath(site.Home))
	case err == nil && own.Signer != "":
		return config, errors.New("this validator has a remote signer, which only a supervisor can use; see `harbor validator run --only`")
	case err == nil:
		return site.Validator(genesis, own)
	case !errors.Is(err, supervisor.ErrNoValidator):
		return config, err
	}
	seeds := make([]supervisor.Endpoint, len(flags.seeds))
	for i, text := range flags.seeds {
		if seeds[i], err = supervisor.ParseEndpoint(text); err != nil {
			return config, fmt.Errorf("--seed: %w", err)
		}
	}
	if config, err = site.Follower(genesis, seeds); err != nil {
		return config, err
	}
	// Listening once turns port 0 into one that can be printed.
	trial, err := net.Listen("tcp", cmp.Or(flags.api, "127.0.0.1:0"))
	if err != nil {
		return config, fmt.Errorf("the API cannot be served (%w); pass another host:port to --api", err)
	}
	config.APIListen, config.KeepBlocks, config.Index = trial.Addr().String(), flags.keepBlocks, flags.index
	return config, trial.Close()
}

// fetchLedger brings the genesis of a ledger, or of the newest of a name, into the home, and its first state
// if anyone serves it. While the provider is down, a ledger that the home has run before will do.
func (p *program) fetchLedger(ctx context.Context, site supervisor.Site, ledger string) (*chain.Genesis, error) {
	request, err := provider.ParseLedger(ledger)
	if err != nil {
		return nil, err
	}
	kept, err := site.KeptLedgers(ctx)
	if err != nil {
		return nil, err
	}
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	kept = slices.DeleteFunc(kept, func(genesis *chain.Genesis) bool { return !request.Matches(genesis.Name, genesis.Ledger) })
	var genesis *chain.Genesis
	if len(kept) > 0 {
		genesis = kept[len(kept)-1]
	}
	if !request.Matches(chain.ProviderName, chain.ProviderID) {
		switch answer, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, request); {
		case err == nil:
			genesis = answer.Value
			if err := p.Home.SaveGenesis(genesis); err != nil {
				return nil, err
			}
		case errors.Is(err, app.ErrNotFound):
			return nil, fmt.Errorf("%w; `harbor status` lists the ledgers", err)
		case genesis == nil:
			return nil, err
		}
	}
	if err := network.FetchState(ctx, p.Home, c.Provider(), genesis.FirstState, network.LongestState); err != nil {
		site.Log.Warn("the first state cannot be fetched, so the node starts only if it has run before", "cause", err)
	}
	return genesis, ctx.Err()
}
