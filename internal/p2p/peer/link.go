package peer

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/budget"
)

const (
	// strangerAllowanceBytes is what each stranger may hold unchecked. Above it, all of them share
	// room for strangerMessageSizes of the largest messages.
	strangerAllowanceBytes = 256 << 10
	strangerMessageSizes   = 4
)

// A link is a connection to a process of this ledger.
type link struct {
	// These do not change once the link runs.
	mesh    *Mesh
	id      ID
	keys    []chain.PublicKey
	dialled string // the address, or empty if the peer dialled
	source  netip.Prefix
	socket  *socket
	secure  *tls.Conn
	greeted time.Time     // when our hello was sent
	gone    chan struct{} // closed after Unlinked

	frames   frameReader
	meter    meter
	caller   *budget.Caller // its name among the strangers
	pulse    pulse
	clock    atomic.Pointer[reading]
	stranger atomic.Bool
	// readAt is how long after greeted the newest bytes of an unfinished message came, or 0.
	readAt atomic.Int64
	// hoardsSince is when its unfinished messages grew past strangerAllowanceBytes, or nil.
	hoardsSince atomic.Pointer[time.Time]
	// pause is how long the reader rests after the message that it is handling.
	pause atomic.Int64

	mu     sync.Mutex
	outbox outbox
	// writing says that some goroutine has taken on emptying the outbox. Only that one writes.
	writing bool
	ended   error
}

func newLink(m *Mesh, socket *socket, secure *tls.Conn, dialled string) *link {
	return &link{
		mesh: m, dialled: dialled, source: sourceOf(socket.RemoteAddr()), socket: socket, secure: secure,
		greeted: time.Now(), gone: make(chan struct{}),
		frames: frameReader{source: secure, maxMessage: m.config.MaxMessage},
		meter:  meter{spare: firstWaste, at: time.Now()}, caller: budget.NewCaller(socket.RemoteAddr().String(), socket.interrupt),
		writing: true, // the handshake's, until serve takes over
	}
}

func (l *link) holdsAny(keys map[chain.PublicKey]bool) bool {
	return slices.ContainsFunc(l.keys, func(key chain.PublicKey) bool { return keys[key] })
}

// end makes the link's reader stop and wind it up. The first cause is kept.
func (l *link) end(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended == nil {
		l.ended, l.outbox = cause, outbox{}
		l.caller.Cut()
	}
}

func (l *link) cause() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended
}

func (l *link) queued() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outbox.bytes()
}

// held is the memory that the link's messages take, in both directions. That of an ended link is as
// good as free.
func (l *link) held() int {
	if l.cause() != nil {
		return 0
	}
	return l.queued() + int(l.frames.held.Load())
}

func (l *link) limitIfStranger() {
	if l.stranger.Load() && l.held() > strangerAllowanceBytes {
		l.mesh.mu.Lock()
		defer l.mesh.mu.Unlock()
		l.mesh.roster.trimStrangers(strangerMessageSizes * l.mesh.config.MaxMessage)
	}
}

func (l *link) send(lane lane, message []byte) {
	limit := l.mesh.config.MaxMessage
	if len(message) > limit {
		l.end(fmt.Errorf("%w: %d bytes, of at most %d", errOversized, len(message), limit))
		return
	}
	// Shards go one way. If each were followed by a ping and its answer, messages would triple.
	// So do the handler's answers, and whoever asked has just shown itself alive.
	if lane == urgent && !l.pulse.handling.Load() {
		l.pulse.expectAnswer()
	}
	l.post(func(o *outbox) bool { return o.push(lane, message, limit) })
	l.limitIfStranger()
}

func (l *link) ping() {
	number := l.pulse.ask(time.Now(), l.hasSetClock())
	l.post(func(o *outbox) bool {
		o.pushControl(kindPing, number)
		return true
	})
}

func (l *link) pong(number uint16) {
	l.post(func(o *outbox) bool {
		o.pushControl(kindPong, number)
		o.clock = l.mesh.config.Clock()
		return true
	})
}

// post puts something in the outbox, and writes it unless another goroutine is writing.
func (l *link) post(push func(*outbox) (fits bool)) {
	l.mu.Lock()
	fits := l.ended == nil && push(&l.outbox)
	isWriter := fits && !l.writing
	l.writing = l.writing || fits
	l.mu.Unlock()
	if !fits {
		l.end(errOverflow)
	} else if isWriter {
		l.writeSome()
	}
}

// writeSome writes one batch as far as the socket takes it at once, which is nearly always all
// there is. Whatever remains is left to a goroutine that can wait.
func (l *link) writeSome() {
	if l.writeBatch(false) {
		go func() {
			for more := true; more; {
				more = l.writeBatch(true)
			}
		}()
	}
}

// writeBatch reports whether more is left to write. If not, the caller has ceased to be the writer.
func (l *link) writeBatch(wait bool) (more bool) {
	var err error
	if !l.socket.hasUnsent() {
		err = l.sealBatch()
	}
	if err == nil {
		err = l.socket.flush(wait)
	}
	if err != nil {
		l.end(err)
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = l.socket.hasUnsent() || !l.outbox.isEmpty()
	return l.writing
}

// sealBatch moves a batch from the outbox through TLS into the socket's buffer.
func (l *link) sealBatch() error {
	buffer := buffers.Get().(*buffer)
	defer buffers.Put(buffer)
	l.mu.Lock()
	batch, completed := l.outbox.take(buffer[:0])
	l.mu.Unlock()
	l.mesh.counters.messagesSent.Add(uint64(completed))
	_, err := l.secure.Write(batch)
	return err
}

func (l *link) onRead(count int) {
	l.setReadAt(max(time.Since(l.greeted), 1))
	l.payForRead(count)
}

// receiveAll reads until the link ends, and returns why it did.
func (l *link) receiveAll(handler Handler) error {
	defer l.setReadAt(0)
	for {
		f, err := l.frames.next()
		if err == nil {
			err = l.cause() // TLS may hold more frames after the socket is interrupted
		}
		if err != nil {
			return err
		}
		l.pulse.hear()
		l.noteUnfinished()
		switch {
		case f.kind == kindPing:
			l.pong(f.number)
			if f.number&clockWasSet != 0 {
				l.doubtClock()
			}
		case f.kind == kindPong:
			if roundTrip, isTrue := l.pulse.answer(f.number, time.Now()); isTrue {
				l.clock.Store(l.clock.Load().next(l.mesh.config.Clock(), f.clock, roundTrip, l.pulse.roundTrip()))
			}
		case f.message == nil:
			l.limitIfStranger()
		default:
			l.mesh.counters.messagesReceived.Add(1)
			l.pulse.handling.Store(true)
			err = l.hand(handler, f.message)
			l.pulse.handling.Store(false)
			if err != nil {
				return fmt.Errorf("%w: %w", errGarbage, err)
			}
			l.rest(time.Duration(l.pause.Swap(0)))
		}
		l.payForFrame(f)
	}
}

// hand gives the handler a message. Strangers take turns: however many of them send costly messages,
// a validator's vote waits behind one at most.
func (l *link) hand(handler Handler, message []byte) error {
	if l.stranger.Load() {
		l.mesh.strangersTurn.Lock()
		defer l.mesh.strangersTurn.Unlock()
	}
	return handler.Receive(l.id, message)
}
