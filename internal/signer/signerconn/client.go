package signerconn

import (
	"context"
	"fmt"
	"io"
	"net"

	"harbor/codec"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
)

// A Client is the node's end of a connection: a signer.Session, or a shift.Line.
type Client struct {
	frames  *framer
	free    chan uint8
	replies [slots]chan []byte
	// alive ends with the session, and its cause says why.
	alive context.Context
	end   context.CancelCauseFunc
}

// NewClient takes over a connection at whose other end Serve or ServeShifts runs.
func NewClient(conn io.ReadWriteCloser) *Client {
	c := &Client{frames: newFramer(conn), free: make(chan uint8, slots)}
	for slot := range uint8(slots) {
		c.free <- slot
		c.replies[slot] = make(chan []byte, 1)
	}
	c.alive, c.end = context.WithCancelCause(context.Background())
	context.AfterFunc(c.alive, func() { _ = conn.Close() }) // The session's own cause says more.
	go func() { c.end(c.receiveAll()) }()
	return c
}

func (c *Client) receiveAll() error {
	for {
		switch in, err := c.frames.read(); {
		case err != nil:
			return fmt.Errorf("the connection to the signer has ended: %w", err)
		case in.kind == kindFailure:
			return fmt.Errorf("the signer has failed: %.2000s", in.body)
		case in.kind != kindReply || len(c.replies[in.slot]) > 0:
			return fmt.Errorf("%w: the signer sent what was not asked for", errGarbage)
		default:
			c.replies[in.slot] <- in.body
		}
	}
}

// Do sends a request to Serve, and waits for its reply or for the end of the session.
func (c *Client) Do(request *signer.Request) (*signer.Reply, error) {
	body := codec.Encode(request)
	if len(body) > maxBodyBytes {
		return tooLarge(body), nil
	}
	return exchange[signer.Reply](c, body)
}

// Call is Do for a connection at whose other end ServeShifts runs.
func (c *Client) Call(call *shift.Call) (*shift.Answer, error) {
	body := codec.Encode(call)
	if len(body) > maxBodyBytes {
		return &shift.Answer{Shift: call.Shift, Reply: tooLarge(body)}, nil
	}
	return exchange[shift.Answer](c, body)
}

func tooLarge(body []byte) *signer.Reply {
	detail := fmt.Sprintf("the request has %d bytes, of at most %d", len(body), maxBodyBytes)
	return &signer.Reply{Refusal: &signer.Refusal{Cause: signer.Malformed, Detail: detail}}
}

func exchange[Reply any](c *Client, request []byte) (*Reply, error) {
	out := frame{kind: kindRequest, body: request}
	select {
	case out.slot = <-c.free:
	case <-c.Done():
		return nil, c.Err()
	}
	// A connection that cannot be written fails its reader too, which may first find the signer's reason.
	_ = c.frames.write(out)
	select {
	case body := <-c.replies[out.slot]:
		c.free <- out.slot
		reply := new(Reply)
		if err := codec.DecodeInto(body, reply); err != nil {
			c.end(fmt.Errorf("the signer's reply cannot be read: %w", err))
			return nil, c.Err()
		}
		return reply, nil
	case <-c.Done():
		return nil, c.Err()
	}
}

// Done is closed once the session has ended.
func (c *Client) Done() <-chan struct{} { return c.alive.Done() }

// Err returns why the session has ended, or nil.
func (c *Client) Err() error { return context.Cause(c.alive) }

// Close ends the session, and fails the calls that wait.
func (c *Client) Close() error {
	c.end(net.ErrClosed)
	return nil
}
