package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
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

// A frameReader puts messages together from their pieces. A message never states its size, so the pieces wait in borrowed
// pages, and the memory for them is at most a page more than what has arrived. Each message is then allocated once, to fit.
type frameReader struct {
	source     io.Reader
	maxMessage int
	header     [headerBytes + clockBytes]byte
	partial    [laneCount]unfinished
	// held is the memory of the unfinished messages, for other goroutines to read.
	held atomic.Int64
}

type page [maxPieceBytes]byte

var pages = sync.Pool{New: func() any { return new(page) }}

// An unfinished message fills its pages but for the last.
type unfinished struct {
	pages []*page
	size  int
}

func (u *unfinished) read(source io.Reader, size int) error {
	for size > 0 {
		used := u.size % len(page{})
		if used == 0 {
			u.pages = append(u.pages, pages.Get().(*page))
		}
		count, err := io.ReadFull(source, u.pages[len(u.pages)-1][used:min(used+size, len(page{}))])
		if err != nil {
			return err
		}
		u.size, size = u.size+count, size-count
	}
	return nil
}

// finish reads the last piece, and returns the message.
func (u *unfinished) finish(source io.Reader, size int) ([]byte, error) {
	if u.size == 0 {
		message := make([]byte, size)
		_, err := io.ReadFull(source, message)
		return message, err
	}
	// The piece comes first, or a peer that stalled within it would hold the memory twice.
	if err := u.read(source, size); err != nil {
		return nil, err
	}
	message := make([]byte, u.size)
	for i, p := range u.pages {
		copy(message[i*len(p):], p[:])
		pages.Put(p)
	}
	*u = unfinished{}
	return message, nil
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
	if partial.size+size > r.maxMessage {
		return frame{}, fmt.Errorf("%w: a message of over %d bytes", errGarbage, r.maxMessage)
	}
	var err error
	if isLast {
		f.message, err = partial.finish(r.source, size)
	} else {
		err = partial.read(r.source, size)
	}
	r.held.Store(int64((len(r.partial[urgent].pages) + len(r.partial[bulk].pages)) * len(page{})))
	return f, err
}
