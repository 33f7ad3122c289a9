package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
)

// holdAnswer pays for a message until its caller has taken it.
func (c *call) holdAnswer(message any) (cost int, _ error) {
	size, copies, price := proto.Size(message.(proto.Message)), answerCopies, answerByteTime
	if c.json {
		copies, price = jsonAnswerCopies, jsonByteTime
	}
	c.charge(time.Duration(size) * price)
	// The largest block must stay readable, also as JSON.
	cost = min(copies*size, memoryBudget/2)
	return cost, c.hold(cost)
}

// meter is an interceptor that makes every answer pay for its memory, and cuts off a stream whose
// client does not take a message.
type meter struct{}

func (meter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		callOf(ctx).keepOnlyDecoded()
		response, err := next(ctx, request)
		if err == nil {
			_, err = callOf(ctx).holdAnswer(response.Any())
		}
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(&outgoing{response.Any(), callOf(ctx)}), nil
	}
}

func (meter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (meter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		c := callOf(ctx)
		c.rest()
		// The end of the stream is a message too.
		defer c.writeWithin(slowAfter)
		return next(ctx, &meteredStream{StreamingHandlerConn: stream, call: c})
	}
}

type meteredStream struct {
	connect.StreamingHandlerConn
	call *call
}

// Receive calls Connect only once a whole message is here. Connect would wait with a buffer from its
// pool in hand, which may be the largest that any earlier request needed.
func (s *meteredStream) Receive(message any) error {
	if s.call.requests == nil {
		err := s.StreamingHandlerConn.Receive(message)
		// Connect asks for a second message, to make sure that there is none.
		if s.call.unread.Len() == 0 {
			s.call.keepOnlyDecoded()
		}
		return err
	}
	if err := s.call.requests.next(); err != nil {
		return err
	}
	if !s.call.awaitTurn() {
		return unfinished(context.Canceled)
	}
	return s.StreamingHandlerConn.Receive(message)
}

func (s *meteredStream) Send(message any) error {
	// News of transactions never waits. The requests that it answers have had their turn.
	if _, isNews := message.(*harborv1.Progress); !isNews && !s.call.awaitTurn() {
		return context.Canceled
	}
	cost, err := s.call.holdAnswer(message)
	if err != nil {
		return err
	}
	defer s.call.release(cost)
	defer s.call.watchWrite()()
	return s.StreamingHandlerConn.Send(&outgoing{message, s.call})
}

// An awaitingWriter lets the budgets know for how long a caller has not taken its answer.
type awaitingWriter struct {
	http.ResponseWriter
	call *call
}

func (w awaitingWriter) Write(data []byte) (int, error) {
	defer w.call.caller.Await()()
	return w.ResponseWriter.Write(w.call.restore(data))
}

// Flush fails only if the client has gone, and the next write reports that.
func (w awaitingWriter) Flush() {
	defer w.call.caller.Await()()
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}
