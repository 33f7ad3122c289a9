package console

import (
	"bytes"
	"io"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxLogBacklog is the bytes that may wait for a reader that has stopped reading.
	maxLogBacklog = 1 << 20
	maxLogLines   = 4096
	// logPatience is how long a line may hold up its writer, which is once for each stall of the reader.
	logPatience = 100 * time.Millisecond
)

// Log returns standard error for a process that must outlive whatever reads its log. If the reader
// goes away or stalls, lines are lost and the process runs on.
func (c *Console) Log() io.Writer {
	signal.Ignore(syscall.SIGPIPE)
	c.Err = newLogWriter(c.Err)
	return c.Err
}

type logWriter struct {
	mu      sync.Mutex
	lines   chan logLine
	backlog atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter(out io.Writer) *logWriter {
	w := &logWriter{lines: make(chan logLine, maxLogLines)}
	go func() {
		for line := range w.lines {
			_, _ = out.Write(line.text) // There is nowhere to report it.
			w.backlog.Add(-int64(len(line.text)))
			close(line.written)
		}
	}()
	return w
}

// Write waits for the line while the reader keeps up, so that a process's last words come before its exit.
func (w *logWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	size, ahead := int64(len(text)), w.backlog.Load()
	if ahead+size > maxLogBacklog || len(w.lines) == maxLogLines {
		return len(text), nil
	}
	line := logLine{bytes.Clone(text), make(chan struct{})}
	w.backlog.Add(size)
	if w.lines <- line; ahead == 0 {
		select {
		case <-line.written:
		case <-time.After(logPatience):
		}
	}
	return len(text), nil
}
