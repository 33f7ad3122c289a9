package server

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// holdUpdatesFor is long enough for a batch of transactions to be checked and answered.
	holdUpdatesFor = 5 * time.Millisecond
	maxHeldBytes   = 1 << 10
	// An HTTP/2 WINDOW_UPDATE frame has updateBytes, and starts with its length, its type and no flags.
	updateBytes, updateStart = 13, "\x00\x00\x04\x08\x00"
)

// An output holds HTTP/2's window updates back until the next write. net/http sends them in a packet
// of their own for each 4 KiB that it reads, mostly just before the answer. Other bytes that look
// like them only leave a little later.
type output struct {
	socket io.Writer

	mu    sync.Mutex
	held  []byte
	timer *time.Timer
}

func isOnlyUpdates(data []byte) bool {
	for len(data) >= updateBytes && bytes.HasPrefix(data, []byte(updateStart)) {
		data = data[updateBytes:]
	}
	return len(data) == 0
}

func (o *output) Write(data []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	fits := len(o.held)+len(data) <= maxHeldBytes
	switch {
	case fits && isOnlyUpdates(data):
		if len(o.held) == 0 {
			o.timer = time.AfterFunc(holdUpdatesFor, o.release)
		}
		o.held = append(o.held, data...)
		return len(data), nil
	case fits && len(o.held) > 0:
		o.held = append(o.held, data...)
		err := o.flush()
		unsent := min(len(o.held), len(data))
		o.held = o.held[:len(o.held)-unsent]
		return len(data) - unsent, err
	}
	if err := o.flush(); err != nil {
		return 0, err
	}
	return o.socket.Write(data)
}

func (o *output) flush() error {
	if len(o.held) == 0 {
		return nil
	}
	o.timer.Stop()
	count, err := o.socket.Write(o.held)
	o.held = o.held[:copy(o.held, o.held[count:])]
	return err
}

func (o *output) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	// What fails stays held, and the next write reports it.
	_ = o.flush()
}
