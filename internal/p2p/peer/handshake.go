package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// verdicts are the answers to a hello, each sent as its index. The first accepts.
var verdicts = []error{nil, errDuplicate, errCrowded, errBlocked, errDropped, errClosed}

// handshake turns a connection into a link, or closes it. dialled is empty for an inbound one. The
// other side's ID is returned once it is known to be a process of this ledger, also if the connection is then refused.
func (m *Mesh) handshake(ctx context.Context, conn *net.TCPConn, config *tls.Config, dialled string, patience time.Duration) (ID, error) {
	socket, err := newSocket(conn, &m.counters)
	if err != nil {
		return ID{}, errors.Join(err, conn.Close())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	spare := context.AfterFunc(ctx, func() { _ = conn.Close() })
	m.workers.Go(func() {
		awaitStandstill(ctx, socket, patience)
		cancel(errMute)
	})

	l, err := m.greet(socket, config, dialled)
	if dialled != "" {
		m.noteGreeting(dialled, err)
	}
	if err != nil {
		_ = conn.Close() // err says more
		return ID{}, cmp.Or(context.Cause(ctx), err)
	}
	if err = m.agree(ctx, l); err != nil {
		_ = conn.Close()
		return l.id, cmp.Or(context.Cause(ctx), err)
	}
	spare() // if it comes too late, the link ends at its first read
	l.socket.open(l.onRead)
	m.workers.Go(func() { m.serve(l) })
	return l.id, nil
}

// mostSpans bounds a handshake that keeps moving.
const mostSpans = 6

// awaitStandstill returns once nothing has come from a peer or its machine for a span, or for as long as the path needs.
// A handshake that is merely slow goes on, since to begin again would add to the queue that it waits in. Bytes in
// flight are no sign of that: they stay so throughout a cut, and TCP repeats them ever more seldom.
func awaitStandstill(ctx context.Context, s *socket, span time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, mostSpans*span)
	defer cancel()
	for left := span; left > 0 && ctx.Err() == nil; {
		pause(ctx, left, nil)
		left = max(span, lagOf(s.raw)) - min(time.Since(*s.greetedAt.Load()), sinceAcknowledged(s.raw))
	}
}

// greet runs TLS and exchanges hellos.
func (m *Mesh) greet(socket *socket, config *tls.Config, dialled string) (_ *link, err error) {
	side := tls.Server
	if dialled != "" {
		side = tls.Client
	}
	secure := side(socket, config)
	if err := secure.Handshake(); err != nil {
		return nil, explainHandshake(err)
	}
	m.counters.handshakes.Add(1)
	l := newLink(m, socket, secure, dialled)
	if l.id, err = provenID(secure); err != nil {
		return nil, err
	}
	if _, err := secure.Write(m.self.hello); err != nil {
		return nil, err
	}
	if l.keys, err = readHello(secure, m.config.Domain, l.id); err != nil {
		return nil, err
	}
	return l, nil
}

// agree exchanges verdicts, and returns nil if the link is now in the roster. The lower ID hears the
// other's verdict first and keeps the first connection that both accept. The higher follows it.
func (m *Mesh) agree(ctx context.Context, l *link) error {
	switch bytes.Compare(m.self.id[:], l.id[:]) {
	case 0:
		return errSelf
	case -1:
		if err := l.hearVerdict(l.greeted); err != nil {
			return err
		}
		return l.sayVerdict(m.admit(l))
	}
	m.mu.Lock()
	_, refusal := m.roster.admit(l)
	m.mu.Unlock()
	asked := time.Now()
	if err := l.sayVerdict(refusal); err != nil {
		return err
	}
	if err := l.hearVerdict(asked); err != nil {
		return err
	}
	// The lower ID accepts a connection only when it has no other, so an earlier one is dead.
	if earlier := m.link(l.id); earlier != nil {
		earlier.end(errDuplicate)
		select {
		case <-earlier.gone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return m.admit(l)
}

func (m *Mesh) admit(l *link) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return errClosed
	}
	return m.roster.add(l)
}

// sayVerdict sends a refusal, or nil to accept, and returns it.
func (l *link) sayVerdict(refusal error) error {
	for index, verdict := range verdicts {
		if verdict == refusal { //nolint:errorlint // refusals are never wrapped
			_, _ = l.secure.Write([]byte{byte(index)}) // a broken connection fails the next read too
		}
	}
	return refusal
}

// hearVerdict also takes the link's first round trip: a verdict answers what this side said last.
func (l *link) hearVerdict(asked time.Time) error {
	var index [1]byte
	if _, err := io.ReadFull(l.secure, index[:]); err != nil {
		return err
	}
	l.pulse.record(time.Since(asked))
	if int(index[0]) >= len(verdicts) {
		return fmt.Errorf("%w: verdict %d", errGarbage, index[0])
	}
	if refusal := verdicts[index[0]]; refusal != nil {
		return fmt.Errorf("the other side refused, saying: %w", refusal)
	}
	return nil
}
