package blockstore

import (
	"encoding/binary"

	"harbor/chain"
)

// A cursor reads values in the encoding of package codec, whose reflection is too slow for every
// field of every transaction. After a failure it yields zeros, so callers check once, at the end.
type cursor struct {
	data   []byte
	at     int
	failed bool
}

// done reports whether all the data was read, and no more.
func (c *cursor) done() bool { return !c.failed && c.at == len(c.data) }

func (c *cursor) require(holds bool) {
	if !holds {
		c.failed, c.at = true, len(c.data)
	}
}

// zeros stands in for a missing value of a fixed size, of which a signature is the longest.
var zeros chain.Signature

func (c *cursor) take(size int) []byte {
	if size > len(c.data)-c.at {
		c.require(false)
		return zeros[:min(size, len(zeros))]
	}
	c.at += size
	return c.data[c.at-size : c.at]
}

func (c *cursor) number() uint64 {
	if c.at < len(c.data) && c.data[c.at] < 0x80 {
		c.at++
		return uint64(c.data[c.at-1])
	}
	number, size := binary.Uvarint(c.data[c.at:])
	// Only the shortest form is written back as it was.
	if size <= 0 || c.data[c.at+size-1] == 0 {
		c.require(false)
		return 0
	}
	c.at += size
	return number
}

// below reads a number that must be under limit.
func (c *cursor) below(limit int) int {
	number := c.number()
	if number >= uint64(limit) {
		c.require(false)
		return 0
	}
	return int(number)
}

// count reads the length of a list, each of whose elements takes a byte at least.
func (c *cursor) count() int { return c.below(len(c.data) - c.at) }

// bytes reads a length and that many bytes.
func (c *cursor) bytes() []byte { return c.take(c.count()) }

func appendNumber(out []byte, number int) []byte { return binary.AppendUvarint(out, uint64(number)) }

func appendBytes(out, data []byte) []byte { return append(appendNumber(out, len(data)), data...) }
