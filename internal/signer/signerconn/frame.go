// Package signerconn carries one signer.Session or shift.Line over a connection of any kind. The host that serves the connection
// has chosen its ledger, so a request names none, and a node can reach no other.
//
// A frame is the length of its body in 4 bytes, a slot, a kind, and the body. A node has a few slots, each for one call at
// a time, and an answer comes in the slot of its request. So calls overlap, and neither end ever has a queue.
package signerconn

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// Version changes with the frames, or with the requests and replies in them. A supervisor starts only programs that have its own.
const Version = 1

const (
	slots       = 8
	headerBytes = 6
	// maxBodyBytes has room for an application's description, which is by far the largest message.
	maxBodyBytes = 4 << 20
)

type kind uint8

const (
	kindRequest kind = iota + 1
	kindReply
	// kindFailure has the text of the error that has ended the session.
	kindFailure
)

var errGarbage = errors.New("a frame is malformed")

type frame struct {
	slot uint8
	kind kind
	body []byte
}

// A framer reads and writes whole frames, from any goroutine.
type framer struct {
	conn             io.ReadWriter
	reader           *bufio.Reader
	reading, writing sync.Mutex
}

func newFramer(conn io.ReadWriter) *framer {
	conn = directly(conn)
	// A vote with the certificates of 150 validators takes one read.
	return &framer{conn: conn, reader: bufio.NewReaderSize(conn, 16<<10)}
}

func (f *framer) write(out frame) error {
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, headerBytes+len(out.body)), uint32(len(out.body)))
	raw = append(append(raw, out.slot, byte(out.kind)), out.body...)
	f.writing.Lock()
	defer f.writing.Unlock()
	_, err := f.conn.Write(raw)
	return err
}

func (f *framer) read() (frame, error) {
	f.reading.Lock()
	defer f.reading.Unlock()
	// A bad header stays unread, so that every later read fails too.
	header, err := f.reader.Peek(headerBytes)
	if err != nil {
		return frame{}, err
	}
	size, in := binary.BigEndian.Uint32(header), frame{slot: header[4], kind: kind(header[5])}
	if size > maxBodyBytes || in.slot >= slots {
		return frame{}, fmt.Errorf("%w: it has %d bytes for slot %d", errGarbage, size, in.slot)
	}
	raw := make([]byte, headerBytes+size)
	_, err = io.ReadFull(f.reader, raw)
	in.body = raw[headerBytes:]
	return in, err
}
