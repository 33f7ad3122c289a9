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
	"harbor/internal/node/waitingroom"
	"harbor/internal/sleep"
)

// Options are what a supervisor needs besides its home's files.
type Options struct {
	Home home.Home
	// Program runs the provider's node, and that of each of Applications, whose versions are given.
	// The configuration names the programs for others.
	Program      string
	Applications map[string]uint32
	// Held leaves the known ledgers down until they are released.
	Held bool
	Log  *slog.Logger
	// Output takes the nodes' logs, which are in JSON if JSON is set.
	Output *os.File
	JSON   bool
}

type supervisor struct {
	Options
	config atomic.Pointer[Config]
	// changed wakes the goroutine that follows the provider.
	changed sleep.Bell
	rolling sync.Mutex
	http    *http.Client
	checks  *semaphore.Weighted
	// room is the places of the first states, as follow last gave them out.
	room atomic.Pointer[waitingroom.Room]
	// tidied is when follow last brought the home's profile up to date.
	tidied time.Time

	mu sync.Mutex
	// ledgers is in order of id, with at most one for each slot.
	ledgers []*ledger
	closed  bool
	relay   *relay.Relay
	// pausedAll and blockedAll are what a ledger that launches now starts with.
	pausedAll  bool
	blockedAll []chain.PublicKey
	launches   map[chain.LedgerID]Launch
	// live is the running and retiring ledgers when the provider was last read, or nil if it never was.
	live []chain.LedgerID
	// leftBy is a provider height by which the validator had left for good, or 0.
	leftBy uint64
}

// Run supervises the validator of a home until ctx ends, and then stops its nodes.
func Run(ctx context.Context, options Options) (err error) {
	keepHeadroom()
	config, err := LoadConfig(options.Home)
	if err != nil {
		return err
	}
	known, err := options.Home.Ledgers()
	if err != nil {
		return err
	}
	if _, err := SigningKeys(options.Home); err != nil {
		return err
	}
	lock, err := home.Lock(lockPath(options.Home))
	if errors.Is(err, home.ErrLocked) {
		return fmt.Errorf("the validator in %s is running already; see `harbor validator status`", options.Home)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	s := &supervisor{
		Options: options, changed: sleep.NewBell(), http: api.NewHTTPClient(),
		checks: semaphore.NewWeighted(maxChecks), launches: map[chain.LedgerID]Launch{},
	}
	s.config.Store(config)
	defer s.close()
	restored := s.restoreStates(ctx, known)
	s.add(options.Held, known...)
	s.reconnect()
	var tasks sync.WaitGroup
	controls, err := s.listenForControl(ctx, &tasks)
	if err != nil {
		return err
	}
	s.Log.Info("the validator is running", "ledgers", len(s.all()), "address", config.Address)

	tasks.Go(func() { s.follow(ctx) })
	tasks.Go(func() { s.watch(ctx) })
	tasks.Go(func() { s.watchDisk(ctx) })
	tasks.Go(func() {
		for !restored && sleep.For(ctx, longestDelay) {
			restored = s.restoreStates(ctx, known)
		}
	})
	tasks.Wait()
	s.Log.Info("stopping the nodes")
	return controls.Close()
}

func (s *supervisor) close() {
	s.mu.Lock()
	s.closed = true
	s.relay.Close()
	s.mu.Unlock()
	_ = each(s.all(), func(_ int, l *ledger) error { l.close(); return nil })
}
