package peer

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"harbor/internal/sockopt"
)

// kernelUnsentBytes bounds what the kernel holds and has not begun to send. By default that is
// megabytes of bulk, which no urgent message could overtake.
const kernelUnsentBytes = 128 << 10

// A buffer holds a batch, with room for what TLS adds to it. Links borrow one for each write.
type buffer [batchBytes + 1024]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// A socket is the connection as TLS sees it. During the handshake it is plain TCP. Once open, Write
// only gathers records, and flush sends them with one system call. So a write through TLS never
// waits, and never fails halfway in a manner that TLS cannot resume.
type socket struct {
	*net.TCPConn
	raw      syscall.RawConn
	counters *counters
	isOpen   bool
	// greetedAt is when the connection was made, and then when the handshake last read from it.
	greetedAt atomic.Pointer[time.Time]
	// onRead hears of each read of an open socket, and may wait.
	onRead func(count int)

	// The callbacks of raw, made once, and their arguments and results. This spares an allocation a call.
	tryRead, tryFlush func(fd uintptr) (done bool)
	reading           struct {
		into  []byte
		count int
		err   error
	}
	flushing struct {
		wait bool
		err  error
	}

	// mu is needed because TLS also writes from inside Read, to send an alert or answer a key update.
	mu     sync.Mutex
	buffer *buffer
	unsent []byte // the tail of what is in buffer
	// unanswered dates a stall.
	unanswered unanswered
}

func newSocket(conn *net.TCPConn, counters *counters) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = sockopt.Set(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelUnsentBytes)
	if err != nil {
		return nil, fmt.Errorf("limiting the socket's unsent bytes: %w", err)
	}
	s := &socket{TCPConn: conn, raw: raw, counters: counters}
	s.tryRead, s.tryFlush = s.readFrom, s.flushTo
	s.noteGreeting()
	return s, nil
}

func (s *socket) noteGreeting() {
	now := time.Now()
	s.greetedAt.Store(&now)
}

// open ends the handshake. It is called before any other goroutine reads or writes.
func (s *socket) open(onRead func(count int)) { s.isOpen, s.onRead = true, onRead }

// interrupt fails every read and flush, present and future. Unlike Close, it does not wait for them.
func (s *socket) interrupt() {
	_ = s.SetDeadline(time.Unix(1, 0)) // fails only if the socket is closed, which does as well
}

func (s *socket) Read(into []byte) (int, error) {
	if !s.isOpen {
		defer s.noteGreeting()
		return s.TCPConn.Read(into)
	}
	s.reading.into = into
	if err := s.raw.Read(s.tryRead); err != nil {
		return 0, err
	}
	if s.reading.err != nil {
		return 0, s.reading.err
	}
	if s.reading.count == 0 {
		return 0, io.EOF
	}
	s.counters.bytesReceived.Add(uint64(s.reading.count))
	s.onRead(s.reading.count)
	return s.reading.count, nil
}

func (s *socket) readFrom(fd uintptr) (done bool) {
	s.reading.count, s.reading.err = sockopt.ReadNow(fd, s.reading.into)
	return !errors.Is(s.reading.err, syscall.EAGAIN)
}

func (s *socket) Write(records []byte) (int, error) {
	if !s.isOpen {
		return s.TCPConn.Write(records)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buffer == nil {
		s.buffer = buffers.Get().(*buffer)
		s.unsent = s.buffer[:0]
	}
	if len(records) > cap(s.unsent)-len(s.unsent) {
		return 0, errOverflow
	}
	s.unsent = append(s.unsent, records...)
	return len(records), nil
}

func (s *socket) hasUnsent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0
}

// flush sends all that Write gathered or, without wait, as much as the kernel takes at once.
func (s *socket) flush(wait bool) error {
	s.flushing.wait, s.flushing.err = wait, nil
	if err := s.raw.Write(s.tryFlush); err != nil {
		return err
	}
	return s.flushing.err
}

func (s *socket) flushTo(fd uintptr) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) > 0 {
		count, err := sockopt.WriteNow(fd, s.unsent)
		if errors.Is(err, syscall.EAGAIN) {
			return !s.flushing.wait
		}
		if err != nil {
			s.flushing.err = err
			return true
		}
		s.counters.bytesSent.Add(uint64(count))
		s.unsent = s.unsent[count:]
	}
	if s.buffer != nil {
		buffers.Put(s.buffer)
		s.buffer, s.unsent = nil, nil
	}
	return true
}
