package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/sleep"
)

const (
	// AnyNode leaves the choice of entry node to the Sender.
	AnyNode = -1
	// DefaultMaxPending is the default of SenderOptions.MaxPending.
	DefaultMaxPending = 1 << 20

	// tickEvery is how often a Sender looks at its nodes, and reviewEvery at all of its transactions.
	tickEvery   = 25 * time.Millisecond
	reviewEvery = 100 * time.Millisecond
	// restPerFlight stretches both for a long backlog. Going through it holds up sending and receipts,
	// and at a fixed rate would soon leave them no time at all.
	restPerFlight = 4 * time.Microsecond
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
	// Unchecked reports a success without the proof that no takeover has undone it. That saves a block or two for transactions
	// that this process has not just signed. Turn it on only if you call Ledger.CheckKept yourself. See journal/bugs/sender-calls-undone-payment-saved.md.
	Unchecked bool
	// NoProofs verifies each receipt as always, but may leave out its Proof, so that it convinces nobody else. That saves a fifth
	// of what a fast load allocates. Turn it on if you keep no receipts. See journal/a-cheap-load.md.
	NoProofs bool
}

// A Sender has many transactions in flight, over one stream to each entry node. It sends the same
// bytes through another node when one fails, until each is saved or expired. It is safe for concurrent use.
type Sender struct {
	ledger  *Ledger
	options SenderOptions
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// lanes begins with one for each node of the roster.
	roster  *nodes.Roster
	lanes   []*lane
	flights map[chain.TxID]*flight
	// sent counts the calls of Send, to keep their order.
	sent uint64
	routing
	chains
	settling bool
	lead     clockLead
	// calmUntil is a time before which a review would find nothing to do. Under a load that is saved in time, that spares most.
	calmUntil time.Time
	// unconfirmed are the successes that await the ledger's fate.
	unconfirmed []conclusion
	// ended holds outcomes until mu is released, because a callback may call Send.
	ended []func()
}

// NewSender returns a sender, which the caller closes.
func (l *Ledger) NewSender(options SenderOptions) *Sender {
	options.MaxPending = cmp.Or(options.MaxPending, DefaultMaxPending)
	s := &Sender{ledger: l, options: options, flights: map[chain.TxID]*flight{}, chains: newChains()}
	s.waiting = flightSet{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.followMoves()
	s.running.Go(s.watch)
	return s
}

// Send starts a transaction on its way through an entry node, which is an index into Ledger.Nodes
// or AnyNode, and returns at once. Unless it returns an error, done is called exactly once with what
// Ledger.Send would return. done holds up other outcomes while it runs, and must not call Close.
// A transaction whose predecessor is still in flight goes through the same node, behind it.
func (s *Sender) Send(tx *chain.Tx, entry int, done func(*Receipt, error)) error {
	if err := s.ledger.checkUsable(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.unlock()
	return s.start(Sending{tx, entry, done}, time.Now())
}

// A Sending is the arguments of one Send.
type Sending struct {
	Tx    *chain.Tx
	Entry int
	Done  func(*Receipt, error)
}

// SendAll is Send for many transactions, in order. An error that Send would return goes to Done. It
// waits for the Sender once, so it keeps up with tens of thousands a second on a busy machine too.
func (s *Sender) SendAll(all []Sending) {
	unusable := s.ledger.checkUsable()
	s.mu.Lock()
	defer s.unlock()
	now := time.Now()
	for _, one := range all {
		err := unusable
		if err == nil {
			err = s.start(one, now)
		}
		if err != nil {
			s.ended = append(s.ended, func() { one.Done(nil, err) })
		}
	}
}

func (s *Sender) start(one Sending, now time.Time) error {
	if one.Entry < 0 {
		one.Entry = s.ledger.pool.Preferred()
	}
	switch {
	case s.ctx.Err() != nil:
		return ErrClosed
	case one.Tx.Ledger != s.ledger.domain.Ledger:
		// Its absence here would pass for proof that it was never saved.
		return fmt.Errorf("the transaction was signed for ledger %d, not for %v; send it there, opened by that id, which also tells whether it was saved",
			one.Tx.Ledger, s.ledger)
	case len(s.flights)+len(s.unconfirmed) >= s.options.MaxPending:
		return ErrBusy
	case s.flights[one.Tx.ID] != nil:
		return ErrDuplicate
	}
	s.sent++
	f := &flight{tx: one.Tx, done: one.Done, order: s.sent, entry: s.lanes[one.Entry%len(s.lanes)], started: now}
	f.holds = f.firstHold[:0]
	s.flights[one.Tx.ID] = f
	s.reviewBy(one.Tx.ID.Expiry().Std(), now)
	s.launch(f)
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

func (s *Sender) isLive(f *flight) bool { return !f.hasEnded }

func (s *Sender) finish(f *flight, receipt *Receipt, err error) {
	s.ground(f)
	delete(s.flights, f.tx.ID)
	f.hasEnded = true
	s.unlink(f)
	if receipt != nil && receipt.Succeeded() && !s.options.Unchecked {
		s.confirm(conclusion{flight: f, receipt: receipt})
		return
	}
	s.ended = append(s.ended, func() { f.done(receipt.withMemoOf(f.tx), s.ledger.unlessForeign(f.tx, err)) })
}

// unlessForeign withholds a final no from a transaction that may be saved on another network. Only its
// signature tells that, which costs too much to check for each that is sent.
func (l *Ledger) unlessForeign(tx *chain.Tx, outcome error) error {
	if !errors.Is(outcome, ErrExpired) && !errors.Is(outcome, ErrVoid) && !errors.Is(outcome, ErrAfterFailed) {
		return outcome
	}
	own, err := chain.ParseTx(l.domain.Network, tx.Raw)
	if err != nil || own.ID != tx.ID || len(chain.VerifyTxs([]*chain.Tx{own})) > 0 {
		return &Undecided{tx.ID, errors.New("it was altered or signed for another network")}
	}
	return outcome
}

// watch keeps the sender's time until it closes.
func (s *Sender) watch() {
	var reviewed, dispatched time.Time
	var excused bool
	for asleep := time.Now(); sleep.For(s.ctx, tickEvery); asleep = time.Now() {
		s.mu.Lock()
		now := time.Now()
		s.followMoves()
		// If this process was held up, its streams get a tick to read what came meanwhile.
		heldUp := now.Sub(asleep) > 3*tickEvery
		if heldUp {
			s.discount(now.Sub(asleep) - tickEvery)
		}
		if excused = !excused && heldUp; !excused {
			s.judgeLanes(now)
		}
		if !now.Before(s.calmUntil) && now.Sub(reviewed) >= max(reviewEvery, time.Duration(len(s.flights))*restPerFlight) {
			s.review(now)
			reviewed = time.Now()
		}
		if now.Sub(dispatched) >= time.Duration(len(s.waiting))*restPerFlight {
			s.dispatch(now)
			dispatched = time.Now()
		}
		s.unlock()
	}
}

// review moves on what has waited too long.
func (s *Sender) review(now time.Time) {
	var overdue []chain.TxID
	var late []*flight
	// Nothing that is sent from now on, or given to another node, can be late any sooner.
	s.calmUntil = now.Add(min(neglectedAfter, s.ledger.client.options.Patience))
	for id, f := range s.flights {
		s.reviewFor(f, id, now)
		switch {
		case !s.options.Persist && !f.accepted && now.Sub(f.started) > s.ledger.client.options.Patience && s.troubleOf(f) != nil:
			s.giveUp(f)
			continue
		case s.lead.hasLapsed(id, now):
		case f.lane != nil && now.After(f.due) && !f.isInBacklog(now) && s.predecessorOf(f) == nil:
			late = append(late, f)
		}
		if f.lapsed != nil || isOverdue(id, now) {
			overdue = append(overdue, id)
		}
	}
	s.copyNeglected(late, now)
	if len(overdue) == 0 {
		s.lead = clockLead{}
	} else if !s.settling {
		s.settling = true
		s.running.Go(func() { s.settle(overdue) })
	}
}

// reviewBy ends the calm at a time, which may be of the wall clock.
func (s *Sender) reviewBy(at, now time.Time) {
	if at.Before(s.calmUntil) {
		s.calmUntil = now.Add(at.Sub(now))
	}
}

// reviewFor ends the calm when a review may first have to act on a flight.
func (s *Sender) reviewFor(f *flight, id chain.TxID, now time.Time) {
	s.reviewBy(id.Expiry().Std(), now)
	if f.lapsed != nil {
		s.reviewBy(now, now)
	}
	if f.lane != nil {
		s.reviewBy(f.due, now)
	}
	if !s.options.Persist && !f.accepted {
		s.reviewBy(f.started.Add(s.ledger.client.options.Patience), now)
	}
}

func isOverdue(id chain.TxID, now time.Time) bool { return now.After(id.Expiry().Std()) }

// settle proves what became of transactions that are past their expiry by the local clock, or by a node's word.
func (s *Sender) settle(ids []chain.TxID) {
	settled, err := s.ledger.settle(s.ctx, ids, s.ledger.quickRetirement)
	_, ended := errors.AsType[*Retired](err)
	now := time.Now()
	s.mu.Lock()
	if newest := s.ledger.verifier.LastSeen(); err == nil && newest != nil {
		s.lead.observe(newest.Header.Time, now)
	}
	var concluded []conclusion
	for _, id := range ids {
		f := s.flights[id]
		verdict, final := settled[id]
		switch {
		case f == nil:
		case verdict.absence != nil && f.lapsed != nil && !isOverdue(id, now):
			// The refusal names the clock that is wrong.
			concluded = append(concluded, conclusion{f, nil, fmt.Errorf("%.400s: %w", f.lapsed.Detail, verdict.absence)})
		case final:
			concluded = append(concluded, conclusion{f, verdict.receipt, verdict.absence})
		case ended || min(now.Sub(f.started), s.lead.since(id.Expiry(), now)) > s.ledger.client.options.Patience:
			concluded = append(concluded, conclusion{f, nil, &Undecided{id, cmp.Or(err, orTheClock(errNoBlocks))}})
		}
	}
	s.conclude(concluded, now)
	s.unlock()
	sleep.For(s.ctx, settleEvery)
	s.mu.Lock()
	defer s.unlock()
	s.settling = false
}

var errNoBlocks = errors.New("the ledger has made no block since the transaction's expiry")
