package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/sleep"
)

const (
	// AnyNode leaves the choice of entry node to the Sender.
	AnyNode = -1
	// DefaultMaxPending is the default of SenderOptions.MaxPending.
	DefaultMaxPending = 1 << 20

	// reviewEvery is how often a Sender looks for silent nodes and overdue transactions.
	reviewEvery = 100 * time.Millisecond
	// settleEvery spaces the attempts to prove what became of transactions past their expiry.
	settleEvery = time.Second
)

// The errors of Sender.Send.
var (
	ErrBusy      = errors.New("too many transactions await an outcome; wait for some")
	ErrDuplicate = errors.New("this sender is already sending that transaction")
	ErrClosed    = errors.New("the sender is closed")
)

// SenderOptions adjust a Sender.
type SenderOptions struct {
	// Persist keeps trying until the expiry through full pools, a halt, or an outage of every node.
	// Without it, those are reported as soon as they are clear.
	Persist bool
	// MaxPending bounds the transactions that await an outcome.
	MaxPending int
	// Refused, if set, sees every refusal that any node gives, also one that is tried again.
	Refused func(*Refusal)
}

// A Sender has many transactions in flight, over one stream to each entry node. It sends the same
// bytes through other nodes until each is saved or expired. It is safe for concurrent use.
type Sender struct {
	ledger  *Ledger
	options SenderOptions
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	lanes    []*lane
	flights  map[chain.TxID]*flight
	settling bool
	// ended holds outcomes until mu is released, because a callback may call Send.
	ended []func()
}

// A flight is a transaction that awaits its outcome.
type flight struct {
	tx   *chain.Tx
	done func(*Receipt, error)
	// lane carries it now, and is nil while it waits for one. next is where the search for one starts.
	lane *lane
	next int
	// due is when it goes to another node, and tries is how often it has.
	due     time.Time
	tries   int
	started time.Time
	// written counts the nodes that may have got it and have not refused it. accepted means that one
	// said that it has it.
	written  int
	accepted bool
	refuser  *lane
	// trouble is the last reason for its delay.
	trouble error
}

// NewSender returns a sender, which the caller closes.
func (l *Ledger) NewSender(options SenderOptions) *Sender {
	options.MaxPending = cmp.Or(options.MaxPending, DefaultMaxPending)
	s := &Sender{ledger: l, options: options, flights: map[chain.TxID]*flight{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for i, n := range l.nodes {
		s.lanes = append(s.lanes, &lane{index: i, node: n, flights: map[*flight]struct{}{}, wake: sleep.NewBell()})
	}
	s.running.Go(func() {
		for sleep.For(s.ctx, reviewEvery) {
			s.review(time.Now())
		}
	})
	return s
}

// Send starts a transaction on its way through an entry node, which is an index into Ledger.Nodes
// or AnyNode, and returns at once. Unless it returns an error, done is called exactly once with what
// Ledger.Send would return. done holds up other outcomes while it runs, and must not call Close.
func (s *Sender) Send(tx *chain.Tx, entry int, done func(*Receipt, error)) error {
	if err := s.ledger.checkUsable(); err != nil {
		return err
	}
	if entry < 0 {
		entry = int(s.ledger.preferred.Load())
	}
	s.mu.Lock()
	defer s.unlock()
	switch {
	case s.ctx.Err() != nil:
		return ErrClosed
	case len(s.flights) >= s.options.MaxPending:
		return ErrBusy
	case s.flights[tx.ID] != nil:
		return ErrDuplicate
	}
	f := &flight{tx: tx, done: done, next: entry % len(s.lanes), started: time.Now()}
	s.flights[tx.ID] = f
	s.route(f, f.started)
	return nil
}

// Close ends the streams. Each transaction without an outcome gets an *Undecided.
func (s *Sender) Close() {
	s.mu.Lock()
	s.cancel()
	for _, f := range s.flights {
		s.finish(f, nil, &Undecided{f.tx.ID, ErrClosed})
	}
	s.unlock()
	s.running.Wait()
}

// unlock releases mu and then reports the outcomes that were reached under it.
func (s *Sender) unlock() {
	ended := s.ended
	s.ended = nil
	s.mu.Unlock()
	for _, report := range ended {
		report()
	}
}

func (s *Sender) isLive(f *flight) bool { return s.flights[f.tx.ID] == f }

func (s *Sender) finish(f *flight, receipt *Receipt, err error) {
	f.leaveLane()
	delete(s.flights, f.tx.ID)
	s.ended = append(s.ended, func() { f.done(receipt, err) })
}

func (f *flight) leaveLane() {
	if f.lane != nil {
		delete(f.lane.flights, f)
		f.lane = nil
	}
}

// review moves on what has waited too long.
func (s *Sender) review(now time.Time) {
	s.mu.Lock()
	defer s.unlock()
	for _, lane := range s.lanes {
		// A node that works through a backlog is not silent, and moving its flights would add to the load.
		if since, waiting := lane.waitingSince(); waiting && lane.fault == nil && min(now.Sub(since), now.Sub(lane.heard)) > answerWithin {
			s.bench(lane, errSilent, now)
		}
	}
	var overdue []chain.TxID
	var outage bool
	for id, f := range s.flights {
		switch {
		case !s.options.Persist && !f.accepted && now.Sub(f.started) > s.ledger.client.options.Patience && f.trouble != nil:
			s.giveUp(f)
		case isOverdue(id, now):
			overdue = append(overdue, id)
		case now.After(f.due) && !outage:
			// In an outage, one flight's search probes every node on behalf of all that persist.
			outage = !s.route(f, now) && s.options.Persist
		}
	}
	if len(overdue) > 0 && !s.settling {
		s.settling = true
		s.running.Go(func() { s.settle(overdue) })
	}
}

func isOverdue(id chain.TxID, now time.Time) bool { return now.After(id.Expiry().Std()) }

// settle proves what became of transactions that are past their expiry by the local clock.
func (s *Sender) settle(ids []chain.TxID) {
	settled, err := s.ledger.settle(s.ctx, ids)
	_, ended := errors.AsType[*Retired](err)
	now := time.Now()
	s.mu.Lock()
	for _, id := range ids {
		f := s.flights[id]
		receipt, final := settled[id]
		switch {
		case f == nil:
		case receipt != nil:
			s.finish(f, receipt, nil)
		case final:
			s.finish(f, nil, ErrExpired)
		case ended || min(now.Sub(f.started), now.Sub(id.Expiry().Std())) > s.ledger.client.options.Patience:
			s.finish(f, nil, &Undecided{id, cmp.Or(err, errNoBlocks)})
		}
	}
	s.unlock()
	sleep.For(s.ctx, settleEvery)
	s.mu.Lock()
	defer s.unlock()
	s.settling = false
}

var errNoBlocks = errors.New("the ledger has made no block since the transaction's expiry")
