package server

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"harbor/api"
)

const (
	// windowBytes is what HTTP/2 buffers for a connection whose calls do not read.
	windowBytes = 1 << 20
	// maxQueuedRequests bounds the messages of a stream that wait for its handler. So does windowBytes.
	maxQueuedRequests = 256
)

// read appends from a request's body to data, until it ends or data has most bytes. Memory is paid
// for as bytes arrive, not as they are announced, and stays paid for: requestCopies times the capacity.
func (c *call) read(body io.Reader, data []byte, most int) ([]byte, error) {
	defer c.caller.Await()()
	for len(data) < most {
		if len(data) == cap(data) {
			size := min(max(2*cap(data), 1<<10), most)
			if err := c.hold(requestCopies * (size - cap(data))); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, size), data...)
		}
		count, err := body.Read(data[len(data):cap(data)])
		if data = data[:len(data)+count]; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, unfinished(err)
		}
	}
	return data, nil
}

func unfinished(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return refuse(connect.CodeDeadlineExceeded, "the request did not arrive in time")
	}
	return refuse(connect.CodeCanceled, "the request broke off: %w", err)
}

func tooLarge(limit int) error {
	return refuse(connect.CodeResourceExhausted, "the request is over the limit of %d bytes", limit)
}

// readRequest reads the whole body of a call that takes one request.
func (c *call) readRequest(body io.Reader, limit int) (io.Reader, error) {
	data, err := c.read(body, nil, api.PrefixBytes+limit+1)
	if len(data) > api.PrefixBytes+limit {
		c.release(requestCopies * cap(data))
		defer c.caller.Await()()
		// Many clients read no answer before they have sent all. The deadline bounds this.
		_, _ = io.Copy(io.Discard, body)
		return nil, tooLarge(limit)
	}
	c.request = data
	c.unread.Reset(data)
	return &c.unread, err
}

// keepOnlyDecoded frees the copies of a single request, which Connect has decoded by now.
func (c *call) keepOnlyDecoded() {
	c.release(requestCopies*cap(c.request) - decodedCopies*len(c.request))
	c.request = nil
	c.unread.Reset(nil)
}

// A requestStream reads a stream's messages as they arrive, so that those which wait for the handler
// are paid for. Left unread, they would lie in HTTP/2's buffers, where nobody counts them.
type requestStream struct {
	call  *call
	queue chan []byte
	room  *semaphore.Weighted
	// err is why queue was closed, or nil if the stream simply ended.
	err error
	// Reader has the message that the handler is at, which costs paid.
	bytes.Reader
	paid int
}

// streamRequests starts to read a body. stop must be called before the call ends.
func (c *call) streamRequests(ctx context.Context, body io.Reader, limit int) (_ io.Reader, stop func()) {
	s := &requestStream{call: c, queue: make(chan []byte, maxQueuedRequests), room: semaphore.NewWeighted(windowBytes)}
	c.requests = s
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(s.queue)
		defer close(ended)
		tracked, done := connectionOf(ctx).track(body)
		defer done()
		// A buffer asks for more than one message, and so learns when there is no more.
		buffered := bufio.NewReader(tracked)
		for s.err == nil {
			var message []byte
			if message, s.err = s.readMessage(buffered, limit); message == nil {
				return
			}
			s.err = s.enqueue(ctx, message)
		}
	}()
	return s, func() {
		cancel()
		select {
		case <-ended:
		default:
			// Only a read that is under way is broken off, since that spoils a connection of HTTP/1.
			c.stopReading()
			<-ended
		}
	}
}

// readMessage returns a message with its prefix, or nil at the stream's end.
func (s *requestStream) readMessage(body io.Reader, limit int) ([]byte, error) {
	if err := s.call.hold(requestCopies * api.PrefixBytes); err != nil {
		return nil, err
	}
	prefix := make([]byte, api.PrefixBytes)
	if _, err := io.ReadFull(body, prefix); errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, unfinished(err)
	}
	size := int(binary.BigEndian.Uint32(prefix[1:]))
	switch {
	case prefix[0] != 0:
		return nil, refuse(connect.CodeInvalidArgument, "a message has the flags %#x; send it plain, without compression", prefix[0])
	case size > limit:
		return nil, tooLarge(limit)
	}
	message, err := s.call.read(body, prefix, api.PrefixBytes+size)
	if err == nil && len(message) < api.PrefixBytes+size {
		return nil, refuse(connect.CodeInvalidArgument, "the stream ends in the middle of a message")
	}
	return message, err
}

func roomFor(message []byte) int64 {
	return int64(min(max(len(message), windowBytes/maxQueuedRequests), windowBytes))
}

func (s *requestStream) enqueue(ctx context.Context, message []byte) error {
	if !s.room.TryAcquire(roomFor(message)) {
		// While this waits for the handler, the client can fill HTTP/2's buffer.
		if err := s.call.hold(windowCopies * windowBytes); err != nil {
			return err
		}
		defer s.call.release(windowCopies * windowBytes)
		if err := s.room.Acquire(ctx, roomFor(message)); err != nil {
			return err
		}
	}
	s.queue <- message
	return nil
}

// next is done with the last message, and waits until Read has another or the stream's end.
func (s *requestStream) next() error {
	s.call.release(s.paid)
	s.Reset(nil)
	message, open := <-s.queue
	if s.paid = requestCopies * cap(message); !open {
		return s.err
	}
	s.room.Release(roomFor(message))
	s.Reset(message)
	return nil
}
