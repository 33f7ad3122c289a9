package remotesigner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"harbor/internal/signer/shift"
	"harbor/internal/signer/signerconn"
)

// refusedFor is the pause after a refusal, which takes a handshake to hear.
const refusedFor = time.Second

// A Line carries one node's calls to the signer, for the one ledger that its supervisor has chosen. It never fails.
// Without a connection the node has no shift, and each beat tries for a new one.
type Line struct {
	client *Client
	offer  Offer

	// dialling is held throughout a dial, and guards dialAt.
	dialling sync.Mutex
	dialAt   time.Time

	mu   sync.Mutex
	conn *signerconn.Client
	// trouble is why there is no conn.
	trouble error
	last    shift.Answer
}

// Line connects at its first beat.
func (c *Client) Line(offer Offer) *Line {
	return &Line{client: c, offer: offer, trouble: errors.New("the signer has not been called yet")}
}

// Call implements shift.Line.
func (l *Line) Call(call *shift.Call) (*shift.Answer, error) {
	patience := workWithin
	if call.Request == nil {
		patience = answerWithin
	}
	if call.Beat != nil {
		l.connect()
	}
	answer, err := l.forward(call, patience)
	if err != nil {
		answer = &shift.Answer{Trouble: fmt.Sprintf("%.500s", err)}
	}
	if call.Beat != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.last = *answer
	}
	return answer, nil
}

// Last returns the answer to the newest beat.
func (l *Line) Last() shift.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Close ends the node's shift. No call may be under way, or follow.
func (l *Line) Close() {
	if conn, _ := l.current(); conn != nil {
		l.drop(conn, io.ErrClosedPipe)
	}
}

func (l *Line) current() (*signerconn.Client, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn, l.trouble
}

func (l *Line) connect() {
	l.dialling.Lock()
	defer l.dialling.Unlock()
	if conn, _ := l.current(); conn != nil || time.Now().Before(l.dialAt) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	response, err := l.client.post(ctx, ShiftsPath, l.offer) //nolint:bodyclose // The body is the connection, which drop closes.
	if errors.Is(err, ErrRefused) {
		l.dialAt = time.Now().Add(refusedFor)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trouble = err; err == nil {
		l.conn = signerconn.NewClient(response.Body.(io.ReadWriteCloser))
	}
}

func (l *Line) forward(call *shift.Call, patience time.Duration) (*shift.Answer, error) {
	conn, err := l.current()
	if err != nil {
		return nil, err
	}
	silence := time.AfterFunc(patience, func() {
		l.drop(conn, fmt.Errorf("the signer at %s has not answered for %v", l.client.hostPort, patience))
	})
	defer silence.Stop()
	answer, err := conn.Call(call)
	if err != nil {
		l.drop(conn, err)
		_, firstCause := l.current()
		return nil, cmp.Or(firstCause, err)
	}
	return answer, nil
}

func (l *Line) drop(conn *signerconn.Client, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = conn.Close() // It never fails.
	if l.conn == conn {
		l.conn, l.trouble = nil, cause
	}
}
