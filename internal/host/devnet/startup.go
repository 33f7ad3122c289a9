package devnet

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/host/supervisor"
)

const (
	readyPoll     = 100 * time.Millisecond
	progressEvery = 5 * time.Second
	askAtOnce     = 16
	// A node that has crashed this often since the start will not do better by waiting.
	hopelessCrashes = 4
	// A machine can shake about this many hands for each core, well before any handshake times out.
	linksPerCore = 1000
)

// patience is how long a devnet may take to start. It is several times what a quiet machine needs.
func (o *Options) patience() time.Duration {
	state := time.Duration((o.Accounts*(o.Consumers+1)+o.Delegations)*o.Operators()) * 5 * time.Microsecond
	return time.Minute + 20*o.Settings.BlockInterval.Std() + time.Duration(o.processes())*100*time.Millisecond + state
}

// A startup takes a devnet from supervisors that hold their nodes to ledgers that make blocks.
type startup struct {
	*keeper
	plan    *Plan
	began   time.Time
	telling sync.Mutex
	told    time.Time
	// failures has the first supervisor that ended.
	failures chan error
}

// startNodes starts the ledgers in waves. A new node shakes hands with every peer at once, and when
// too many share a core they starve each other, so that none ever catches up.
func (s *startup) startNodes(ctx context.Context) error {
	size := max(1, 2*linksPerCore*runtime.GOMAXPROCS(0)/(s.plan.Operators()*s.plan.Operators()))
	for first := 0; first <= s.plan.Consumers; first += size {
		// Ledgers that were launched since the founding join the last wave.
		w := wave{first, first + size}
		if w.end > s.plan.Consumers {
			w.end = chain.MaxLedgers
		}
		for _, step := range []func(context.Context, string, wave) (string, error){s.release, s.check} {
			group, ctx := errgroup.WithContext(ctx)
			// Asking a few validators at a time takes little from a machine that is busy starting.
			group.SetLimit(askAtOnce)
			for _, name := range s.plan.HostNames() {
				group.Go(func() error { return s.await(ctx, name, func() (string, error) { return step(ctx, name, w) }) })
			}
			if err := group.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

// A wave is a range of each validator's nodes.
type wave struct{ first, end int }

func (w wave) of(nodes []supervisor.Node) []supervisor.Node {
	return nodes[min(w.first, len(nodes)):min(w.end, len(nodes))]
}

// waiting tells the user what the devnet waits for, now and then.
func (s *startup) waiting(what string) {
	s.telling.Lock()
	defer s.telling.Unlock()
	if min(time.Since(s.began), time.Since(s.told)) > progressEvery {
		s.told = time.Now()
		s.progress("Still starting: %s", what)
	}
}

// await repeats a step for a validator until it names nothing to wait for.
func (s *startup) await(ctx context.Context, name string, step func() (waitingFor string, _ error)) error {
	for {
		waitingFor, err := step()
		switch {
		case ctx.Err() != nil:
			return errors.New("the devnet was stopped before it was ready")
		case errors.Is(err, supervisor.ErrNotRunning):
			waitingFor = "the supervisor of " + name + " is not running"
		case err != nil:
			return fmt.Errorf("the devnet did not start: %w; see %s", err, LogPath(s.home, name))
		case waitingFor == "":
			return nil
		}
		if time.Since(s.began) > s.plan.patience() {
			return fmt.Errorf("the devnet did not start in time: %s; see %s", waitingFor, LogPath(s.home, name))
		}
		s.waiting(waitingFor)
		select {
		case <-time.After(readyPoll):
		case err := <-s.failures:
			return err
		case <-ctx.Done():
		}
	}
}

// release starts a validator's nodes of one wave.
func (s *startup) release(ctx context.Context, name string, w wave) (waitingFor string, _ error) {
	nodes, err := Control(s.home, name).Nodes(ctx)
	var held []string
	for _, node := range w.of(nodes) {
		if node.Held {
			held = append(held, node.Ledger)
		}
	}
	if len(held) > 0 {
		err = Control(s.home, name).Start(ctx, held...)
	}
	return "", err
}

// check describes a validator's node of one wave that is not ready, or nothing if all are.
func (s *startup) check(ctx context.Context, name string, w wave) (waitingFor string, _ error) {
	status, err := Control(s.home, name).Status(ctx)
	if err != nil {
		return "", err
	}
	for _, node := range w.of(status.Nodes) {
		switch {
		case isReady(node, chain.TimeOf(s.began)):
		case node.Crashes >= hopelessCrashes:
			return "", fmt.Errorf("%s of %s keeps stopping (%s)", node.Ledger, name, node.LastCrash)
		case waitingFor == "":
			waitingFor = fmt.Sprintf("%s of %s has no new block (%s)", node.Ledger, name, node.Condition())
		}
	}
	return waitingFor, nil
}

// isReady asks for a block made since the start, which an old disk cannot supply. A ledger that makes no
// more blocks need only be readable, and a retired one that cannot start keeps no other from running.
func isReady(node supervisor.Node, started chain.Time) bool {
	report := node.Report
	switch {
	case node.Elsewhere, report != nil && report.Ended:
		return true
	case node.Retired:
		return report != nil || node.Waits || node.Crashes >= hopelessCrashes
	}
	return report.Working() && !report.Halted && report.Height > 0 && report.Time >= started
}
