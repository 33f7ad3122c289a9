package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// slowAfter is how long a client may take to send a request, or to take one message.
const slowAfter = 20 * time.Second

// A pace sets a request's deadlines, which streams move as they go. Setting one fails only if the
// client has gone, and the next read or write reports that.
type pace struct{ control *http.ResponseController }

type paceKey struct{}

func paceOf(ctx context.Context) pace { return ctx.Value(paceKey{}).(pace) }

func (p pace) readWithin(limit time.Duration) { _ = p.control.SetReadDeadline(time.Now().Add(limit)) }

func (p pace) writeWithin(limit time.Duration) { _ = p.control.SetWriteDeadline(time.Now().Add(limit)) }

// rest lets a stream stay quiet for as long as it has nothing to send.
func (p pace) rest() { _ = p.control.SetWriteDeadline(time.Time{}) }

// streamPacer is an interceptor that cuts off a stream whose client does not take a message.
type streamPacer struct{}

func (streamPacer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (streamPacer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (streamPacer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		pace := paceOf(ctx)
		pace.rest()
		// The end of the stream is a message too.
		defer pace.writeWithin(slowAfter)
		return next(ctx, pacedStream{stream, pace})
	}
}

type pacedStream struct {
	connect.StreamingHandlerConn
	pace pace
}

func (s pacedStream) Send(message any) error {
	s.pace.writeWithin(slowAfter)
	defer s.pace.rest()
	return s.StreamingHandlerConn.Send(message)
}
