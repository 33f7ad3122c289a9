package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
)

// holdAnswer pays for a message until its caller has taken it.
func (c *call) holdAnswer(message any) (cost int, _ error) {
	size := proto.Size(message.(proto.Message))
	copies, price := c.answerPrices()
	c.charge(time.Duration(size) * price)
	// The largest block must stay readable, also as JSON.
	cost = min(copies*size, memoryBudget/2)
	return cost, c.hold(cost)
}

func (c *call) answerPrices() (copies int, byteTime time.Duration) {
	if c.json {
		return jsonAnswerCopies, jsonByteTime
	}
	return answerCopies, answerByteTime
}

// meter is an interceptor that makes every answer pay for its memory, and cuts off a stream whose
// client does not take a message.
type meter struct{}

func (meter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		callOf(ctx).keepOnlyDecoded()
		response, err := next(ctx, request)
		if err == nil && callOf(ctx).answered == nil {
			_, err = callOf(ctx).holdAnswer(response.Any())
		}
		if err != nil {
			return nil, shortened(err)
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
		return shortened(next(ctx, &meteredStream{StreamingHandlerConn: stream, call: c, awaitTurn: func() bool { return c.awaitTurn(ctx) }}))
	}
}

type meteredStream struct {
	connect.StreamingHandlerConn
	call      *call
	awaitTurn func() bool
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
	if !s.awaitTurn() {
		return unfinished(context.Canceled)
	}
	return s.StreamingHandlerConn.Receive(message)
}

func (s *meteredStream) Send(message any) error {
	// News of transactions never waits. The requests that it answers have had their turn.
	if _, isNews := message.(*harborv1.Progress); !isNews && !s.awaitTurn() {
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

// HTTP/2 keeps a connection's buffers at the size of the largest frame and headers that it has sent. A
// caller chooses its frames' size, and errors and redirects quote it. These limits keep that within connectionBytes.
const (
	maxFrameBytes = 16 << 10
	maxErrorBytes = 1 << 10
)

// shortened cuts an error's text, for which no call pays.
func shortened(err error) error {
	if err == nil || len(err.Error()) <= maxErrorBytes {
		return err
	}
	text := err.Error()
	if refusal, is := errors.AsType[*connect.Error](err); is {
		text = refusal.Message()
	}
	return connect.NewError(connect.CodeOf(err), errors.New(validText(text[:min(len(text), maxErrorBytes)])+"…"))
}

// An awaitingWriter lets the budgets know for how long a caller has not taken its answer.
type awaitingWriter struct {
	http.ResponseWriter
	call *call
	// hasBegun is whether the headers have been handed over.
	hasBegun bool
}

// cutHeaders also cuts the trailers, which are in the same map until the call ends.
func (w *awaitingWriter) cutHeaders() {
	for _, values := range w.Header() {
		for i, value := range values {
			if len(value) > maxErrorBytes {
				values[i] = strings.Clone(value[:maxErrorBytes])
			}
		}
	}
}

func (w *awaitingWriter) begin() {
	if !w.hasBegun {
		w.hasBegun = true
		w.cutHeaders()
	}
}

func (w *awaitingWriter) WriteHeader(status int) {
	w.begin()
	w.ResponseWriter.WriteHeader(status)
}

func (w *awaitingWriter) Write(data []byte) (written int, _ error) {
	w.begin()
	defer w.call.caller.Await()()
	for piece := range slices.Chunk(w.call.restore(data), maxFrameBytes) {
		count, err := w.ResponseWriter.Write(piece)
		if written += count; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush fails only if the client has gone, and the next write reports that.
func (w *awaitingWriter) Flush() {
	w.begin()
	defer w.call.caller.Await()()
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}
