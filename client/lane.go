package client

import (
	"context"
	"errors"
	"net"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/sleep"
)

const (
	// batchGap is the least time between two requests to a node. A lone transaction leaves at once,
	// and a flood shares requests.
	batchGap = 4 * time.Millisecond
	// behindAfter is how far a node's newest block may trail the newest that any node has proven.
	behindAfter = 2500 * chain.Millisecond
)

var errBehind = errors.New("it is behind the other nodes")

// A lane is a Sender's stream to one node. The Sender's lock guards its fields.
type lane struct {
	index int
	node  *node
	wake  sleep.Bell
	// open is whether the stream is running or being opened.
	open bool
	// fault is why the node is not used now, and probed is when it was last tried.
	fault  error
	probed time.Time
	// heard is when the node last answered.
	heard time.Time
	// flights are those that rely on this node.
	flights map[*flight]struct{}
	// queued is the next request, and unanswered those that were sent, oldest first.
	queued     request
	unanswered []request
}

// A request with no flights asks whether the node works.
type request struct {
	since   time.Time
	flights []*flight
}

type pipeline = connect.BidiStreamForClientSimple[harborv1.WatchRequest, harborv1.Progress]

// waitingSince returns the age of the oldest request without an answer.
func (l *lane) waitingSince() (since time.Time, waiting bool) {
	if len(l.unanswered) > 0 {
		return l.unanswered[0].since, true
	}
	return l.queued.since, !l.queued.since.IsZero()
}

// enqueue adds a flight, or nil for a probe, to a lane's next request.
func (s *Sender) enqueue(lane *lane, f *flight, now time.Time) {
	if lane.queued.since.IsZero() {
		lane.queued.since = now
	}
	if f != nil {
		lane.queued.flights = append(lane.queued.flights, f)
	}
	lane.wake.Ring()
	if !lane.open {
		lane.open = true
		s.running.Go(func() { s.closed(lane, s.stream(lane)) })
	}
}

// stream runs a lane until it breaks, and says why it did.
func (s *Sender) stream(lane *lane) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stream, err := lane.node.service().Pipeline(ctx)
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
			err = s.read(ctx, lane, progress)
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
	_, waiting := lane.waitingSince()
	if dial, ok := errors.AsType[*net.OpError](err); ok && dial.Op == "dial" {
		for _, unsent := range lane.unanswered {
			for _, f := range unsent.flights {
				f.written--
			}
		}
	}
	lane.open, lane.queued, lane.unanswered = false, request{}, nil
	// A node closes a stream that has been idle for long, and that is no fault.
	if waiting || len(lane.flights) > 0 {
		s.bench(lane, err, time.Now())
	}
}

func (s *Sender) write(ctx context.Context, lane *lane, stream *pipeline) {
	for {
		message, more := s.nextRequest(lane)
		if message != nil && (stream.Send(message) != nil || !more && !sleep.For(ctx, batchGap)) {
			return
		}
		if message == nil {
			select {
			case <-lane.wake:
			case <-ctx.Done():
				return
			}
		}
	}
}

// nextRequest takes as much of the queue as one request may hold.
func (s *Sender) nextRequest(lane *lane) (message *harborv1.WatchRequest, more bool) {
	s.mu.Lock()
	defer s.unlock()
	if lane.queued.since.IsZero() {
		return nil, false
	}
	message = new(harborv1.WatchRequest)
	sent, rest := request{since: lane.queued.since}, lane.queued.flights
	for size := 0; len(rest) > 0 && len(sent.flights) < api.MaxBatch && size < api.MaxRequestBytes/2; rest = rest[1:] {
		if f := rest[0]; f.lane == lane {
			sent.flights, message.Transactions = append(sent.flights, f), append(message.Transactions, f.tx.Raw)
			size += len(f.tx.Raw)
			f.written++
		}
	}
	lane.unanswered = append(lane.unanswered, sent)
	if lane.queued.flights = rest; len(rest) == 0 {
		lane.queued = request{}
	}
	return message, len(rest) > 0
}

// read handles one message. An error means that the node lied, and ends its stream.
func (s *Sender) read(ctx context.Context, lane *lane, progress *harborv1.Progress) error {
	var receipts []*Receipt
	for _, group := range progress.Receipts {
		header, err := s.ledger.believe(ctx, lane.node, group.Block)
		if err != nil {
			return err
		}
		for _, result := range group.Results {
			receipt, err := s.ledger.believeResult(header, result)
			if err != nil {
				return err
			}
			receipts = append(receipts, receipt)
		}
		s.ledger.preferred.Store(int64(lane.index))
	}
	s.mu.Lock()
	defer s.unlock()
	for _, receipt := range receipts {
		if f := s.flights[receipt.ID]; f != nil {
			s.finish(f, receipt, nil)
		}
	}
	if progress.AnswersRequest {
		return s.answered(lane, progress, time.Now())
	}
	return nil
}

// answered handles the answer to a lane's oldest request.
func (s *Sender) answered(lane *lane, progress *harborv1.Progress, now time.Time) error {
	if len(lane.unanswered) == 0 {
		return errors.New("it answered a request that was not made")
	}
	flights, refusals := lane.unanswered[0].flights, progress.Refusals
	lane.unanswered, lane.fault, lane.heard = lane.unanswered[1:], nil, now
	for index, f := range flights {
		if len(refusals) == 0 || int(refusals[0].Index) != index {
			f.accepted = true
			continue
		}
		if f.written--; s.isLive(f) && f.lane == lane {
			s.refused(f, lane, &Refusal{refusals[0].Code, refusals[0].Detail}, now)
		}
		refusals = refusals[1:]
	}
	if newest := s.ledger.seen.newest.Load(); newest != nil && newest.Header.Time.Since(chain.Time(progress.TimeMs)) > behindAfter && s.hasOtherThan(lane) {
		s.bench(lane, errBehind, now)
	}
	return nil
}
