package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/sleep"
)

const (
	// batchGap is the least time between two requests to a node. A lone transaction leaves at once,
	// and a flood shares requests, each of which costs a node as much as twenty transactions.
	batchGap = 20 * time.Millisecond
	// backlogAfter is the wait from which a transaction is late anyway, and gives way to fresh ones.
	backlogAfter = 2 * time.Second
	// longestReading is how long a node is excused while the client works through one of its messages.
	longestReading = time.Second
)

var errRedial = errors.New("its connection is silent")

// A lane is a Sender's stream to one node. The Sender's lock guards its fields.
type lane struct {
	// index is its place among the lanes.
	index atomic.Int64
	node  *nodes.Node
	wake  sleep.Bell
	health
	// excusedUntil, in Unix nanoseconds, covers the time in which the client itself is not listening.
	excusedUntil atomic.Int64

	// hangUp ends the stream, and is nil without one. streams counts those that have ended, and
	// greeted is whether this one has brought a message.
	hangUp  context.CancelCauseFunc
	streams uint32
	greeted bool
	// shunsShared means that the connection which the client's calls share has gone silent.
	shunsShared bool
	window      window

	// flights are those that rely on this node.
	flights cabin
	// queued is the next request, and unanswered those that were sent, oldest first.
	queued     request
	unanswered []request
	// servedAt is when it last brought receipts, and servedOrder the earliest flight among them.
	servedAt    time.Time
	servedOrder uint64
	// retryAt ends the pause of the flights that it turned away, and roomAt is when it expects to have room.
	retryAt, roomAt time.Time
	// scoutAt is when one of its flights may next be copied while the ledger seems stalled.
	scoutAt time.Time
}

// A request with no flights asks whether the node works.
type request struct {
	since   time.Time
	flights []ticket
}

// A ticket is a flight's place in a request.
type ticket struct {
	flight *flight
	number uint32
}

type pipeline = connect.BidiStreamForClientSimple[harborv1.WatchRequest, harborv1.Progress]

// oldestRequest returns the oldest request without an answer, or nil.
func (l *lane) oldestRequest() *request {
	switch {
	case len(l.unanswered) > 0:
		return &l.unanswered[0]
	case l.queued.since.IsZero():
		return nil
	default:
		return &l.queued
	}
}

// enqueue adds a flight, or nil for a probe, to a lane's next request.
func (s *Sender) enqueue(lane *lane, f *flight, now time.Time) {
	if lane.queued.since.IsZero() {
		lane.queued.since = now
	}
	if f != nil {
		lane.queued.flights = append(lane.queued.flights, ticket{f, f.ticket})
	}
	lane.wake.Ring()
	if lane.hangUp == nil {
		ctx, hangUp := context.WithCancelCause(s.ctx)
		lane.hangUp = hangUp
		alone := lane.shunsShared
		s.running.Go(func() {
			err := s.stream(ctx, lane, alone)
			s.closed(lane, cmp.Or(context.Cause(ctx), err))
			hangUp(nil)
		})
	}
}

// stream runs a lane until it breaks, and says why it did.
func (s *Sender) stream(ctx context.Context, lane *lane, alone bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := lane.node
	if alone {
		var err error
		if n, err = s.ledger.pool.DialAlone(ctx, n.URL); err != nil {
			return err
		}
	}
	stream, err := n.Service().Pipeline(ctx)
	if err != nil {
		return err
	}
	writing := make(chan struct{})
	go func() {
		defer close(writing)
		s.write(ctx, lane, stream)
		// Closing only releases the stream. What broke it comes from Receive.
		_ = stream.CloseRequest()
	}()
	for err == nil {
		var progress *harborv1.Progress
		if progress, err = stream.Receive(); err == nil {
			lane.excusedUntil.Store(time.Now().Add(longestReading).UnixNano())
			err = s.read(ctx, lane, n, progress)
			lane.excusedUntil.Store(time.Now().Add(tickEvery).UnixNano())
		}
	}
	cancel()
	_ = stream.CloseResponse()
	<-writing
	return err
}

func (s *Sender) closed(lane *lane, err error) {
	s.mu.Lock()
	defer s.unlock()
	now, inUse := time.Now(), lane.oldestRequest() != nil || len(lane.flights) > 0
	dial, isOfSocket := errors.AsType[*net.OpError](err)
	neverLeft := isOfSocket && dial.Op == "dial"
	if neverLeft {
		for _, unsent := range lane.unanswered {
			for _, t := range unsent.flights {
				t.flight.written--
			}
		}
	}
	lane.hangUp, lane.greeted, lane.queued, lane.unanswered = nil, false, request{}, nil
	lane.streams, lane.heldUp = lane.streams+1, 0
	lane.window = lane.window.next(inUse && !neverLeft && !errors.Is(err, errRedial))
	switch {
	case s.ctx.Err() != nil:
	case errors.Is(err, errRedial):
		lane.shunsShared = true
		s.bench(lane, nodes.ErrSilent, now, now)
		s.enqueue(lane, nil, now)
	// The node behind a proxy is not known to be dead, so its flights wait.
	case inUse && nodes.IsFromProxy(err):
		s.searchAt = now
		s.bench(lane, err, now, now)
	// A node closes a stream that has been idle for long, and that is no fault.
	case inUse:
		lane.diedAt, s.searchAt = now, now
		s.bench(lane, err, now, now)
	}
}

func (s *Sender) write(ctx context.Context, lane *lane, stream *pipeline) {
	for ctx.Err() == nil {
		message, more := s.nextRequest(lane)
		if message != nil && (stream.Send(message) != nil || !more && !sleep.For(ctx, batchGap)) {
			return
		}
		if message == nil {
			select {
			case <-lane.wake:
			case <-ctx.Done():
			}
		}
	}
}

// nextRequest takes as much of the queue as one request may hold.
func (s *Sender) nextRequest(lane *lane) (message *harborv1.WatchRequest, more bool) {
	s.mu.Lock()
	defer s.unlock()
	if lane.queued.since.IsZero() || len(lane.queued.flights) > 0 && !lane.window.hasRoom() {
		return nil, false
	}
	message = new(harborv1.WatchRequest)
	if !lane.greeted {
		message.HeartbeatMs, message.Compact = uint32(heartbeat.Milliseconds()), true
	}
	sent, rest, now := request{since: lane.queued.since}, lane.queued.flights, time.Now()
	most := min(len(rest), api.MaxBatch)
	sent.flights, message.Transactions = make([]ticket, 0, most), make([][]byte, 0, most)
	for size := 0; len(rest) > 0 && len(sent.flights) < api.MaxBatch && size < api.MaxRequestBytes/2 && lane.window.hasRoom(); rest = rest[1:] {
		if f := rest[0].flight; f.ticket == rest[0].number {
			backlog := now.Sub(f.started) > backlogAfter
			if len(sent.flights) > 0 && backlog != message.Backlog {
				break
			}
			message.Backlog = backlog
			sent.flights, message.Transactions = append(sent.flights, rest[0]), append(message.Transactions, f.tx.Raw)
			size += len(f.tx.Raw)
			lane.window.carry(len(f.tx.Raw))
			f.forgetHold(lane)
			f.holds = append(f.holds, hold{lane, lane.streams})
			f.written++
		}
	}
	lane.unanswered = append(lane.unanswered, sent)
	if lane.queued.flights = rest; len(rest) == 0 {
		lane.queued = request{}
	}
	return message, len(rest) > 0
}

// read handles one message, which came from n. An error means that the node lied, and ends its stream.
func (s *Sender) read(ctx context.Context, lane *lane, n *nodes.Node, progress *harborv1.Progress) error {
	now := time.Now()
	var receipts []*Receipt
	for _, group := range progress.Receipts {
		header, err := s.ledger.verifier.Believe(ctx, n, group.Block)
		if err != nil {
			return err
		}
		believe := s.ledger.believeResults
		if s.options.NoProofs {
			believe = s.ledger.believeBareResults
		}
		believed, err := believe(header, group)
		if err != nil {
			return err
		}
		receipts = append(receipts, believed...)
		s.ledger.pool.Prefer(int(lane.index.Load()))
		s.ledger.witness(believed[len(believed)-1])
	}
	s.mu.Lock()
	defer s.unlock()
	if !lane.window.hasRoom() {
		lane.wake.Ring()
	}
	lane.window.credit(progress, len(receipts))
	s.served(lane, receipts, now)
	if progress.AnswersRequest {
		if err := s.answered(lane, progress, now); err != nil {
			return err
		}
	}
	// No word of expiry is believed, but the node has let go of these too.
	for _, text := range slices.Concat(progress.Dropped, progress.Expired, progress.Unknown) {
		var id chain.TxID
		if id.UnmarshalText([]byte(text)) == nil && s.flights[id] != nil {
			s.dropped(s.flights[id], lane, now)
		}
	}
	s.hear(lane, progress, now)
	return nil
}

// served ends the flights that a lane has brought receipts for.
func (s *Sender) served(lane *lane, receipts []*Receipt, now time.Time) {
	concluded, earliest := make([]conclusion, 0, len(receipts)), uint64(math.MaxUint64)
	for _, receipt := range receipts {
		if f := s.flights[receipt.ID]; f != nil {
			concluded, earliest = append(concluded, conclusion{f, receipt, nil}), min(earliest, f.order)
		}
	}
	if len(concluded) > 0 {
		lane.servedAt, lane.servedOrder, lane.probes, lane.redials = now, earliest, 0, 0
		s.conclude(concluded, now)
	}
}

// answered handles the answer to a lane's oldest request.
func (s *Sender) answered(lane *lane, progress *harborv1.Progress, now time.Time) error {
	if len(lane.unanswered) == 0 {
		return errors.New("it answered a request that was not made")
	}
	asked, refusals := lane.unanswered[0], progress.Refusals
	lane.unanswered, lane.height = lane.unanswered[1:], progress.Height
	// An answer that has waited through a fault says nothing of the round trip.
	if lane.fault == nil || now.Sub(asked.since) < longestLateness {
		lane.measure(now.Sub(asked.since))
	}
	for index, t := range asked.flights {
		f := t.flight
		if len(refusals) == 0 || int(refusals[0].Index) != index {
			if f.awaitsRoom() {
				s.retriesSpent = max(s.retriesSpent-retriesEarned, 0)
			}
			if f.accepted = true; f.lane == lane {
				f.claimed = progress.Height
			}
			continue
		}
		f.written--
		lane.roomAt = now.Add(min(time.Duration(refusals[0].RetryAfterMs)*time.Millisecond, neglectedAfter))
		if f.forgetHold(lane); f.lane == lane {
			s.refused(f, lane, explainRefusal(refusals[0], chain.Time(progress.TimeMs), now), now)
		}
		refusals = refusals[1:]
	}
	return nil
}
