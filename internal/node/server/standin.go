package server

import "google.golang.org/protobuf/proto"

// Connect puts the buffer of every answer in a sync.Pool. That keeps one for each processor, where no
// other can take it and no budget counts it. So Connect is never given a large answer's bytes. It frames
// a stand-in of the same length, and the call's writer sends the real bytes in its place.

const (
	// largeAnswerBytes is the size from which an answer stays out of the pool.
	largeAnswerBytes = 64 << 10
	// mostPooledBytes is the largest buffer that Connect keeps.
	mostPooledBytes = 8 << 20
)

// standIn is too large for the pool. Nothing reads or writes it, so it takes no memory.
var standIn [mostPooledBytes + 1]byte

// An outgoing is a message on its way to a codec, which knows nothing else of the call.
type outgoing struct {
	message any
	call    *call
}

// encode returns what Connect is to frame for a value, which may be an *outgoing.
func encode(value any, marshal func(proto.Message) ([]byte, error)) ([]byte, error) {
	out, isOutgoing := value.(*outgoing)
	if !isOutgoing {
		return marshal(value.(proto.Message))
	}
	encoded, err := marshal(out.message.(proto.Message))
	if err != nil || len(encoded) < largeAnswerBytes || len(encoded) > mostPooledBytes {
		return encoded, err
	}
	out.call.withheld = encoded
	return standIn[:len(encoded)], nil
}

// restore returns the bytes to send for those that Connect writes.
func (c *call) restore(written []byte) []byte {
	if len(written) > 0 && &written[0] == &standIn[0] {
		written, c.withheld = c.withheld, nil
	}
	return written
}
