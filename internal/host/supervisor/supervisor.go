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
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/crosschain/relay"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor/diskwatch"
	"harbor/internal/host/supervisor/restartplan"
	"harbor/internal/node/waitingroom"
	"harbor/internal/sleep"
	"harbor/light"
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

type supervisor struct {
	Options
	started time.Time
	// config and program are as they were at the start, or at the last roll.
	config  atomic.Pointer[Config]
	program atomic.Pointer[installation]
	restart *restartplan.Planner
	keys    *signingkeys.Guard
	profile *home.ProfileKeeper
	// verified is the newest checkpoint that the provider's node has given.
	verified atomic.Pointer[light.Checkpoint]
	// trustFor is the chain.Duration that the provider's settings allow, or 0 until they have been read.
	trustFor atomic.Uint64
	// record is nil until the provider has been read.
	record atomic.Pointer[ownRecord]
	drifts drifts
	// addresses has the peer address that each validator now publishes, by name.
	addresses atomic.Pointer[map[string]string]
	// damagedStates holds the roots of the first states that nodes could not load.
	damagedStates sync.Map
	stateWanted   sleep.Bell
	// changed wakes the goroutine that follows the provider.
	changed sleep.Bell
	// retirements wakes the one that keeps the retired ledgers' last states.
	retirements sleep.Bell
	sharing     sync.Mutex
	rolling     sync.Mutex
	http        *http.Client
	checks      *semaphore.Weighted
	// room is the places of the first states, as follow last gave them out.
	room atomic.Pointer[waitingroom.Room]
	// tidied is when follow last brought the home's profile up to date.
	tidied time.Time
	// mended is whether follow has checked the home's geneses.
	mended bool

	mu sync.Mutex
	// ledgers is in order of id, with at most one for each slot.
	ledgers   []*ledger
	closed    bool
	relay     *relay.Relay
	relayMode relay.Mode
	// pausedAll and blockedAll are what a ledger that launches now starts with.
	pausedAll  bool
	blockedAll []chain.PublicKey
	launches   map[chain.LedgerID]Launch
	// live is the running and retiring ledgers when the provider was last read, or nil if it never was.
	live []chain.LedgerID
	// leftBy is a provider height by which the validator had left for good, or 0.
	leftBy uint64
	// unread is why the provider cannot be read though its node is at work, as it has been since unreadSince.
	unread      error
	unreadSince time.Time
}

func newSupervisor(options Options, config *Config) *supervisor {
	s := &supervisor{
		Options: options, started: time.Now(), changed: sleep.NewBell(), stateWanted: sleep.NewBell(), http: api.NewHTTPClient(),
		checks: semaphore.NewWeighted(maxChecks), launches: map[chain.LedgerID]Launch{}, retirements: sleep.NewBell(),
	}
	s.config.Store(config)
	// A home without its configuration is being deleted.
	checkHome := func() error {
		_, err := os.Stat(ConfigPath(s.Home))
		return err
	}
	s.profile = &home.ProfileKeeper{Home: s.Home, Log: s.Log, CheckHome: checkHome, HasRun: func() bool { return s.verified.Load() != nil }}
	s.keys = &signingkeys.Guard{
		Home: s.Home, Log: s.Log, CheckHome: checkHome, Published: s.published, Holders: func() []*signingkeys.Holder { return keyHolders(s.all()) },
	}
	s.restart = restartplan.Resume(s.Home, s.Log, func(ctx context.Context) (path, version string, _ error) {
		_, installed, err := s.readInstallation(ctx)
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
	lock, err := home.Lock(lockPath(options.Home))
	if errors.Is(err, home.ErrLocked) {
		return fmt.Errorf("the validator in %s is running already; see `harbor validator status`", options.Home)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	s := newSupervisor(options, config)
	s.program.Store(&installation{program{followLinks(options.Program), options.Build}, pinPrograms(ctx, options.Home, config)})
	defer s.close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var tasks sync.WaitGroup
	s.startKeepingStates(ctx, &tasks, known)
	s.add(options.Held, known...)
	s.reconnect()
	controls, err := s.listenForControl(ctx, &tasks)
	if err != nil {
		return err
	}
	s.Log.Info("the validator is running", "version", options.Build.Version, "ledgers", len(s.all()), "address", config.Address)

	tasks.Go(func() { s.follow(ctx) })
	tasks.Go(func() { s.watch(ctx) })
	tasks.Go(func() { diskwatch.Run(ctx, s.Log, func() string { return s.config.Load().dataFolder(s.Home) }) })
	tasks.Go(func() { s.keepLastStates(ctx) })
	tasks.Go(func() { s.reportReady(ctx) })
	if s.restart.Await(ctx) {
		err = ErrRestart
	}
	stop()
	tasks.Wait()
	s.keys.Check(context.Background())
	s.profile.Check()
	s.Log.Info("stopping the nodes")
	// The order to restart at once may still be waiting for its answer.
	grace, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	_ = controls.Shutdown(grace) // What it leaves open is closed next.
	return errors.Join(err, controls.Close())
}

func (s *supervisor) close() {
	s.mu.Lock()
	s.closed = true
	s.relay.Close()
	s.mu.Unlock()
	_ = each(s.all(), func(_ int, l *ledger) error { l.close(); return nil })
}
