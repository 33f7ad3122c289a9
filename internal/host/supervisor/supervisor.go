// Package supervisor runs all of one validator's ledgers from one configuration, each node in a
// process of its own.
//
// The supervisor starts the ledgers whose genesis it has kept, which needs no other host. It follows
// the provider through its own node for new ones, restarts what crashes, runs the built-in relay, and
// takes the operator's orders through a Control. ServeSupervised is the other end, in a node's process.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor/corewatch"
	"harbor/internal/host/supervisor/diskwatch"
	"harbor/internal/host/supervisor/restartplan"
	"harbor/internal/sleep"
)

// Options are what a supervisor needs besides its home's files.
type Options struct {
	Home home.Home
	// Program is the path, perhaps a link, at which the program of this Build is installed. It runs the provider's
	// node and those of its own applications. The configuration names the programs for others.
	Program string
	Build   Build
	// Held leaves the known ledgers down until they are released.
	Held bool
	Log  *slog.Logger
	// Output takes the nodes' logs, which are in JSON if JSON is set.
	Output *os.File
	JSON   bool
}

// common is what the parts that start, follow and restart nodes all work on. Each field uses only those above it.
type common struct {
	Options
	outlook  *outlook
	setups   *setups
	fleet    *fleet
	provider *ownProvider
	keys     *signingkeys.Guard
	states   *firstStates
	// changed wakes the tracker.
	changed sleep.Bell
}

// A supervisor passes the operator's orders to its parts, and reports on them. No part knows the supervisor.
type supervisor struct {
	common
	retirees *retirees
	roller   *roller
	restart  *restartplan.Planner
	started  time.Time
	drifts   drifts
}

func newSupervisor(options Options, config *Config) *supervisor {
	site := Site{Home: options.Home, Log: options.Log}
	// A home without its configuration is being deleted.
	checkHome := func() error {
		_, err := os.Stat(ConfigPath(site.Home))
		return err
	}
	s := &supervisor{common: common{Options: options, changed: sleep.NewBell()}, started: time.Now()}
	s.outlook, s.setups = &outlook{launches: map[chain.LedgerID]Launch{}}, &setups{Options: options}
	s.setups.config.Store(config)
	s.fleet = &fleet{Site: site, setups: s.setups, http: api.NewHTTPClient()}
	s.provider = &ownProvider{Site: site, setups: s.setups, fleet: s.fleet}
	s.provider.profile = &home.ProfileKeeper{Home: s.Home, Log: s.Log, CheckHome: checkHome, HasRun: func() bool { return s.provider.verified.Load() != nil }}
	s.keys = &signingkeys.Guard{
		Home: s.Home, Log: s.Log, CheckHome: checkHome, Published: s.provider.published, Holders: func() []*signingkeys.Holder { return keyHolders(s.fleet.all()) },
	}
	s.states = &firstStates{Site: site, setups: s.setups, fleet: s.fleet, wanted: sleep.NewBell()}
	s.retirees = &retirees{Site: site, setups: s.setups, fleet: s.fleet, provider: s.provider, outlook: s.outlook}
	s.roller = &roller{common: s.common}
	s.restart = restartplan.Resume(s.Home, s.Log, func(ctx context.Context) (path, version string, _ error) {
		_, installed, err := s.roller.readInstallation(ctx)
		if err != nil {
			return "", "", err
		}
		return installed.path, installed.Version, nil
	})
	return s
}

// Run supervises the validator of a home until ctx ends or a planned restart is due, and then stops its nodes.
func Run(ctx context.Context, options Options) (err error) {
	keepHeadroom()
	config, err := LoadConfig(options.Home)
	if err != nil {
		return err
	}
	known, err := Site{Home: options.Home, Log: options.Log}.KeptLedgers(ctx)
	if err != nil {
		return err
	}
	if err := config.checkKeys(options.Home); err != nil {
		return err
	}
	if config.Signer == "" {
		if err := signed.Prepare(); err != nil {
			return err
		}
	}
	lock, err := home.Lock(lockPath(options.Home))
	if errors.Is(err, home.ErrLocked) {
		return fmt.Errorf("the validator in %s is running already; see `harbor validator status`", options.Home)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	s := newSupervisor(options, config)
	s.setups.program.Store(&installation{program{followLinks(options.Program), options.Build}, pinPrograms(ctx, options.Home, config)})
	s.setups.recallSurvivors()
	defer s.fleet.close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var tasks sync.WaitGroup
	s.states.startKeeping(ctx, &tasks, known)
	starter := &starter{s.common}
	starter.add(options.Held, known...)
	s.fleet.reconnect()
	controls, err := (&controlServer{Options: options, carryOut: s.execute}).listen(ctx, &tasks)
	if err != nil {
		return err
	}
	s.Log.Info("the validator is running", "version", options.Build.Version, "ledgers", len(s.fleet.all()), "address", config.Address)

	tracker := &tracker{common: s.common, starter: starter, retirees: s.retirees, checks: semaphore.NewWeighted(maxChecks)}
	tasks.Go(func() { tracker.follow(ctx) })
	tasks.Go(func() { s.watch(ctx) })
	tasks.Go(func() { corewatch.Run(ctx, s.fleet.processIDs, s.fleet.takeCores) })
	tasks.Go(func() { diskwatch.Run(ctx, s.Log, func() string { return s.setups.config.Load().dataFolder(s.Home) }) })
	tasks.Go(func() { s.reportReady(ctx) })
	if s.restart.Await(ctx) {
		s.setups.forgetSurvivors()
		err = ErrRestart
	}
	stop()
	tasks.Wait()
	s.keys.Check(context.Background())
	s.provider.profile.Check()
	s.Log.Info("stopping the nodes")
	// The order to restart at once may still be waiting for its answer.
	grace, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	_ = controls.Shutdown(grace) // What it leaves open is closed next.
	return errors.Join(err, controls.Close())
}
