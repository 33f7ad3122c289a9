package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"harbor/chain"
)

const (
	// secondDialDelay is the head start of the side that dials first. It is short because a restarted
	// node's peers are deep in their back-off, so all its links depend on its own dials.
	secondDialDelay = 25 * time.Millisecond
	// A dial waits for a connection that claims to come from its target: for arrivalWait, and as long as a handshake takes on that path.
	arrivalWait = 2 * time.Second
	// maxYields is how often in a row a dial gives way to another connection. That one may be
	// hanging on an old address, or be a lie.
	maxYields = 3

	firstBackOff  = 50 * time.Millisecond
	backOffGrowth = 3
	maxBackOff    = 2 * time.Second
	// steadyAfter is how long a link must have lasted for its loss to start the back-off afresh.
	steadyAfter = 5 * time.Second
)

// A target is a Target and how dialling it has gone. It has a goroutine only while it lacks a link.
type target struct {
	Target
	ctx    context.Context // ends when the target is no longer wanted
	cancel context.CancelFunc

	// Guarded by Mesh.mu.
	pursued   bool // a goroutine is at work on it
	connected bool // its handshake is in flight
	reached   ID   // who last answered at the address

	// Used by that goroutine alone.
	lastTry time.Time
	backOff time.Duration
	yields  int
	// silences counts the handshakes in a row that have run out of time.
	silences int
	// lag is that of the last connection's path.
	lag time.Duration
}

// Want replaces the processes to stay linked to. A target is served by any link, inbound too, with
// a process that holds its key or that answered at its address. A target with one of this process's
// own keys is dialled like any other, so a twin that answers there is reported through Linked.
func (m *Mesh) Want(targets []Target) {
	wanted := setOf(targets)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.targets {
		if !wanted[t.Target] {
			t.cancel()
			delete(m.targets, t.Target)
		}
	}
	for want := range wanted {
		if m.targets[want] == nil && want.Address != "" {
			t := &target{Target: want}
			t.ctx, t.cancel = context.WithCancel(m.ctx)
			m.targets[want] = t
		}
	}
	m.roster.want(wanted)
	m.dialMissing()
}

// dialMissing sets a goroutine to work on each target that lacks a link. The caller holds m.mu.
func (m *Mesh) dialMissing() {
	for _, t := range m.targets {
		if !t.pursued && m.lacks(t) {
			t.pursued = true
			m.workers.Go(func() { m.pursue(t) })
		}
	}
}

func (m *Mesh) lacks(t *target) bool {
	r := m.roster
	return t.ctx.Err() == nil && t.reached != m.self.id && !r.blocked[t.Key] &&
		r.links[t.reached] == nil && len(r.byKey[t.Key]) == 0
}

// pursue dials a target until it has a link or is no longer wanted.
func (m *Mesh) pursue(t *target) {
	if time.Since(t.lastTry) > steadyAfter {
		t.backOff, t.yields, t.lag = 0, 0, 0
	}
	if m.mayBeDialledBy(t) && !dialsFirst(keyTag(m.self.keys), tagOf(t.Key)) {
		pause(t.ctx, secondDialDelay, nil)
	}
	for m.keepsPursuing(t) {
		pause(t.ctx, t.backOff-rand.N(t.backOff/2+1), nil)
		m.mu.Lock()
		a := m.arrivalFrom(t)
		m.mu.Unlock()
		if a != nil {
			pause(t.ctx, arrivalWait+2*t.lag, a.done)
		}
		if !m.keepsPursuing(t) {
			return
		}
		began := time.Now()
		err := m.dial(t)
		if err != nil {
			m.log.report("peer not reached", err, "address", t.Address)
		}
		t.lastTry = time.Now()
		t.backOff = min(max(t.backOff*backOffGrowth, firstBackOff), maxBackOff)
		// A try that went unanswered has been a wait in itself.
		if t.lastTry.Sub(began) >= longestLag {
			t.backOff = maxBackOff / 4
		}
		if errors.Is(err, syscall.ECONNREFUSED) && m.mayBeDialledBy(t) {
			t.backOff = max(t.backOff, m.restWhileDown())
		}
	}
}

// restWhileDown is the back-off for a process that is not running. It will dial by itself when it starts, so all
// who wait for it together need not try more often than one would at first.
func (m *Mesh) restWhileDown() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return firstBackOff * time.Duration(len(m.targets))
}

// keepsPursuing reports whether t still lacks a link. If not, its goroutine must return at once.
func (m *Mesh) keepsPursuing(t *target) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.pursued = m.lacks(t)
	return t.pursued
}

// mayBeDialledBy reports whether the target might be dialling this process too.
func (m *Mesh) mayBeDialledBy(t *target) bool {
	return m.listener != nil && len(m.self.keys) > 0 && t.Key != chain.PublicKey{} && !slices.Contains(m.self.keys, t.Key)
}

// arrivalFrom returns a handshake that the target seems to have begun, or nil. The caller holds m.mu.
func (m *Mesh) arrivalFrom(t *target) *arrival {
	for _, a := range m.arrivals {
		if a.key == tagOf(t.Key) && m.mayBeDialledBy(t) {
			return a
		}
	}
	return nil
}

func (m *Mesh) dial(t *target) error {
	conn, addresses, err := m.connect(t)
	if err != nil {
		return err
	}
	if raw, err := conn.SyscallConn(); err == nil {
		t.lag = lagOf(raw)
	}
	insists := t.yields >= maxYields || !m.mayBeDialledBy(t)
	t.yields++
	// Under the lock, either this sees the target's knock or answerKnock sees this connection.
	m.mu.Lock()
	proceeds := m.lacks(t) && (insists || m.arrivalFrom(t) == nil)
	t.connected = proceeds
	m.mu.Unlock()
	if !proceeds {
		return errors.Join(errDuplicate, conn.Close())
	}

	config := m.self.tls.Clone()
	config.ServerName = knock{tagOf(m.self.id), keyTag(m.self.keys), insists}.serverName()
	// Nothing takes the provider's ports.
	if ledger := m.config.Domain.Ledger; ledger != chain.ProviderID {
		config.NextProtos = append(slices.Clip(config.NextProtos), addressTo(ledger))
	}
	// A name may also stand for a standby host, so at first none of its addresses gets the whole time.
	patience := m.timing.handshake
	if t.silences < addresses-1 {
		patience = m.timing.connect
	}
	id, err := m.handshake(t.ctx, conn, config, t.Address, patience+t.lag)
	if err == nil {
		t.yields, t.silences = 0, 0
	} else if errors.Is(err, errMute) {
		t.silences++
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t.connected, t.reached = false, id
	return err
}

// pause waits for a duration, unless the context ends or sooner closes first.
func pause(ctx context.Context, duration time.Duration, sooner <-chan struct{}) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	case <-sooner:
	}
}
