package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"harbor/chain"
)

// A lane is a sequence of messages that arrive in the order sent.
type lane uint8

const (
	urgent lane = iota
	bulk
	laneCount
)

// A frame starts with its kind and a big-endian 16-bit number. A piece of a message has as its kind
// the lane, plus continued unless it is the last; the number counts the bytes that follow. A ping has
// a random number, which its pong repeats. A pong is followed by its sender's clock, as 8 big-endian bytes.
const (
	continued = 2
	kindPing  = 4
	kindPong  = 5

	headerBytes = 3
	clockBytes  = 8
	// maxPieceBytes makes a full frame fill one TLS record.
	maxPieceBytes = 16<<10 - headerBytes
)

func appendHeader(out []byte, kind byte, number uint16) []byte {
	return binary.BigEndian.AppendUint16(append(out, kind), number)
}

// A frame is a ping, a pong, or a piece that has been added to its message.
type frame struct {
	kind   byte
	number uint16
	clock  chain.Time // of a pong
	// message is set, if only to an empty slice, when a piece was its last.
	message []byte
}

// A frameReader puts messages together from their pieces. A message never states its size, so the
// memory for it is at most a piece more than twice what has arrived.
type frameReader struct {
	source     io.Reader
	maxMessage int
	header     [headerBytes + clockBytes]byte
	partial    [laneCount][]byte
	// held is the size of the unfinished messages, for other goroutines to read.
	held atomic.Int64
}

func (r *frameReader) next() (frame, error) {
	if _, err := io.ReadFull(r.source, r.header[:headerBytes]); err != nil {
		return frame{}, err
	}
	f := frame{kind: r.header[0], number: binary.BigEndian.Uint16(r.header[1:])}
	switch f.kind {
	case kindPing:
		return f, nil
	case kindPong:
		_, err := io.ReadFull(r.source, r.header[headerBytes:])
		f.clock = chain.Time(binary.BigEndian.Uint64(r.header[headerBytes:]))
		return f, err
	}
	isLast, size := f.kind&continued == 0, int(f.number)
	if f.kind > kindPong || size > maxPieceBytes || size == 0 && !isLast {
		return frame{}, fmt.Errorf("%w: a frame of kind %d and %d bytes", errGarbage, f.kind, size)
	}
	partial := &r.partial[f.kind&^continued]
	before := len(*partial)
	if before+size > r.maxMessage {
		return frame{}, fmt.Errorf("%w: a message of over %d bytes", errGarbage, r.maxMessage)
	}
	if *partial == nil || before+size > cap(*partial) {
		*partial = append(make([]byte, 0, min(2*before+size, r.maxMessage)), *partial...)
	}
	*partial = (*partial)[:before+size]
	if _, err := io.ReadFull(r.source, (*partial)[before:]); err != nil {
		return frame{}, err
	}
	if isLast {
		f.message, *partial = *partial, nil
	}
	r.held.Store(int64(cap(r.partial[urgent]) + cap(r.partial[bulk])))
	return f, nil
}
