package signerconn

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"harbor/codec"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
)

// Serve answers a node until the connection ends or the session fails, and closes the connection. When it returns, no
// call of the session is under way. A node that hangs up or dies is no error.
func Serve(conn io.ReadWriteCloser, session signer.Session) error { return serveWith(conn, session.Do) }

// ServeShifts is Serve for a signer that several hosts may share.
func ServeShifts(conn io.ReadWriteCloser, line shift.Line) error { return serveWith(conn, line.Call) }

func serveWith[Request, Reply any](conn io.ReadWriteCloser, do func(*Request) (*Reply, error)) error {
	frames := newFramer(conn)
	// The workers take turns to read, and each answers what it has read, so no request waits for a hand-over.
	var workers errgroup.Group
	for range slots {
		workers.Go(func() error {
			defer func() { _ = conn.Close() }() // Only the first worker finds it open.
			err := answerAll(frames, do)
			if err != nil {
				_ = frames.write(frame{kind: kindFailure, body: []byte(err.Error())}) // The node may have gone.
			}
			return err
		})
	}
	return workers.Wait()
}

func answerAll[Request, Reply any](frames *framer, do func(*Request) (*Reply, error)) error {
	for {
		in, err := frames.read()
		if errors.Is(err, errGarbage) {
			return err
		} else if err != nil {
			return nil //nolint:nilerr // The node has gone.
		}
		reply, err := answer(in, do)
		if err != nil {
			return err
		}
		// If the node has gone, the next read says so.
		_ = frames.write(frame{slot: in.slot, kind: kindReply, body: codec.Encode(reply)})
	}
}

func answer[Request, Reply any](in frame, do func(*Request) (*Reply, error)) (_ *Reply, err error) {
	// The host serves other ledgers too, and one node's request must not end it.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a request made it panic: %v", cause)
		}
	}()
	request := new(Request)
	if in.kind != kindRequest || codec.DecodeInto(in.body, request) != nil {
		return nil, fmt.Errorf("%w: it holds no request", errGarbage)
	}
	return do(request)
}
