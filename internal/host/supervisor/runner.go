package supervisor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
)

const (
	// A node that crashes is started again after firstDelay. Each crash that comes within steadyRun of
	// a start doubles the delay, up to longestDelay.
	firstDelay   = 200 * time.Millisecond
	longestDelay = 15 * time.Second
	steadyRun    = 3 * time.Second
	// stopGrace is how long a node may take to close its files before it is killed.
	stopGrace = 10 * time.Second
)

// A runner keeps one ledger's node running.
type runner struct {
	genesis *chain.Genesis
	log     *slog.Logger
	spawn   func(blocked []chain.PublicKey) (*process, error)
	// isLeftOut, if set, reports whether the ledger is left to the validator's other hosts.
	isLeftOut func() bool
	// retired is the provider's record of the ledger, once that says so.
	retired atomic.Pointer[retirement]

	// acting is held throughout a start or a stop, so that two processes never share the folder.
	acting sync.Mutex
	delay  time.Duration
	retry  *time.Timer
	closed bool
	// briefHold is closed when the hold is to end by itself. It is nil for an operator's hold, or for none.
	briefHold <-chan struct{}

	// mu is held only briefly, so that a listing never waits for a stop.
	mu sync.Mutex
	runnerState
}

type runnerState struct {
	// process is nil while the node is down.
	process   *process
	held      bool
	blocked   []chain.PublicKey
	crashes   int
	lastCrash string
	// looping means that its last crashes came too close together for the delay to grow any more.
	looping bool
	// waits means that the last start ended in errWaits.
	waits bool
	// beforeFailedRoll is its report from before its last rolling restart, if it did not come back from that.
	beforeFailedRoll *Report
}

// failing reports whether a node is down, and starting it again has long been of no use.
func (state runnerState) failing() bool { return state.looping && state.process == nil && !state.held }

func (r *runner) isElsewhere() bool { return r.isLeftOut != nil && r.isLeftOut() }

func (r *runner) state() runnerState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.runnerState
}

func (r *runner) change(apply func(*runnerState)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply(&r.runnerState)
}

// release starts the node now, unless it runs.
func (r *runner) release() error {
	r.acting.Lock()
	defer r.acting.Unlock()
	return r.endHold()
}

// releaseBrief is release, but leaves an operator's hold as it is.
func (r *runner) releaseBrief() error {
	r.acting.Lock()
	defer r.acting.Unlock()
	if r.briefHold == nil {
		return nil
	}
	return r.endHold()
}

// errWaits is why a retired ledger's node has not started, if that is no fault. Only endWait tries again.
var errWaits = errors.New("it waits")

func (r *runner) endWait() {
	if r.state().waits {
		r.retryNow()
	}
}

// hold kills the node and keeps it down.
func (r *runner) hold() {
	r.acting.Lock()
	defer r.acting.Unlock()
	r.beginHold(nil)
}

// holdUntil is hold until ctx ends, unless another order comes first. It leaves an operator's hold as it is.
func (r *runner) holdUntil(ctx context.Context) {
	r.acting.Lock()
	defer r.acting.Unlock()
	if r.state().held && r.briefHold == nil {
		return
	}
	r.beginHold(ctx.Done())
	context.AfterFunc(ctx, func() {
		r.acting.Lock()
		defer r.acting.Unlock()
		if r.briefHold == ctx.Done() {
			_ = r.endHold() // A failure is logged, and tried again.
		}
	})
}

// restart stops the node cleanly and starts it again, unless it is held.
func (r *runner) restart() error {
	r.acting.Lock()
	defer r.acting.Unlock()
	r.end(stopCleanly)
	r.delay = 0
	return r.start()
}

// close stops the node for good.
func (r *runner) close() {
	r.acting.Lock()
	defer r.acting.Unlock()
	r.closed = true
	r.end(stopCleanly)
}

func stopCleanly(p *process) { p.Stop(stopGrace) }

// block sets whom the node refuses, and waits until it has heard or ctx ends.
func (r *runner) block(ctx context.Context, keys []chain.PublicKey) {
	r.acting.Lock()
	r.change(func(s *runnerState) { s.blocked = keys })
	p := r.state().process
	if p == nil {
		r.acting.Unlock()
		return
	}
	serial := p.block(keys)
	r.acting.Unlock()
	p.awaitObeyed(ctx, serial)
}

// tellRetired passes a retirement on to the node. It holds mu, so that an older record never follows a newer one.
func (r *runner) tellRetired() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if record := r.retired.Load(); record != nil && r.process != nil {
		r.process.retire(record)
	}
}

// The methods below need acting, or take it.

func (r *runner) beginHold(until <-chan struct{}) {
	r.briefHold = until
	r.change(func(s *runnerState) { s.held = true })
	r.end((*process).Kill)
}

func (r *runner) endHold() error {
	r.briefHold = nil
	r.change(func(s *runnerState) { s.held = false })
	r.delay = 0
	return r.start()
}

func (r *runner) end(how func(*process)) {
	if r.retry != nil {
		r.retry.Stop()
	}
	if p := r.state().process; p != nil {
		how(p)
		r.change(func(s *runnerState) { s.process, s.looping = nil, false })
	}
}

func (r *runner) start() error {
	state := r.state()
	if r.closed || state.held || r.isElsewhere() || state.process != nil && !state.process.ended() {
		return nil
	}
	p, err := r.spawn(state.blocked)
	waits := errors.Is(err, errWaits)
	r.change(func(s *runnerState) { s.waits = waits })
	if waits {
		r.change(func(s *runnerState) { s.process, s.lastCrash = nil, err.Error() })
		return nil
	}
	if err != nil {
		r.crashed(err.Error(), 0)
		return err
	}
	r.change(func(s *runnerState) { s.process = p })
	// A retirement that came during the start found no process to tell.
	r.tellRetired()
	go r.mind(p)
	return nil
}

func (r *runner) mind(p *process) {
	cause := p.cause()
	r.acting.Lock()
	defer r.acting.Unlock()
	switch {
	case r.state().process != p:
	case p.isHandingOver.Load():
		r.log.Info(cause)
		_ = r.start() // A failure is logged, and tried again.
	default:
		r.crashed(cause, time.Since(p.started))
	}
}

func (r *runner) crashed(cause string, ran time.Duration) {
	r.delay = nextDelay(r.delay, ran)
	r.change(func(s *runnerState) {
		s.process = nil
		s.crashes, s.lastCrash, s.looping = s.crashes+1, cause, r.delay == longestDelay
	})
	r.log.Error("the node is down", "cause", cause, "retry_in", r.delay)
	if r.retry != nil {
		r.retry.Stop()
	}
	r.retry = time.AfterFunc(r.delay, r.retryNow)
}

// retryNow starts a node that is down, unless it is held.
func (r *runner) retryNow() {
	r.acting.Lock()
	defer r.acting.Unlock()
	_ = r.start() // A failure is logged, and tried again.
}

func nextDelay(last, ran time.Duration) time.Duration {
	if ran >= steadyRun {
		return firstDelay
	}
	return min(cmp.Or(2*last, firstDelay), longestDelay)
}
