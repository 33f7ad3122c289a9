// Package fields reads and writes the encoding of package codec by hand, for the two packers of
// transactions: the block log's and the peer links'. They copy most fields without decoding them.
package fields

import (
	"encoding/binary"

	"harbor/chain"
)

// A Cursor reads Data from At on. After a failure it yields zeros, so callers check once, at the end.
type Cursor struct {
	Data   []byte
	At     int
	failed bool
}

// Failed reports whether something could not be read, or a requirement did not hold.
func (c *Cursor) Failed() bool { return c.failed }

// Done reports whether all the data was read, and no more.
func (c *Cursor) Done() bool { return !c.failed && c.At == len(c.Data) }

// Require fails unless a condition holds.
func (c *Cursor) Require(holds bool) {
	if !holds {
		c.failed, c.At = true, len(c.Data)
	}
}

// zeros stands in for a missing value of a fixed size, of which a signature is the longest.
var zeros chain.Signature

// Take reads so many bytes.
func (c *Cursor) Take(size int) []byte {
	if size > len(c.Data)-c.At {
		c.Require(false)
		return zeros[:min(size, len(zeros))]
	}
	c.At += size
	return c.Data[c.At-size : c.At]
}

// Number reads a number.
func (c *Cursor) Number() uint64 {
	if c.At < len(c.Data) && c.Data[c.At] < 0x80 {
		c.At++
		return uint64(c.Data[c.At-1])
	}
	number, size := binary.Uvarint(c.Data[c.At:])
	// Only the shortest form is written back as it was.
	if size <= 0 || c.Data[c.At+size-1] == 0 {
		c.Require(false)
		return 0
	}
	c.At += size
	return number
}

// Below reads a number that must be under limit.
func (c *Cursor) Below(limit int) int {
	number := c.Number()
	if number >= uint64(limit) {
		c.Require(false)
		return 0
	}
	return int(number)
}

// Count reads the length of a list, each of whose elements takes a byte at least.
func (c *Cursor) Count() int { return c.Below(len(c.Data) - c.At) }

// Bytes reads a length and that many bytes.
func (c *Cursor) Bytes() []byte { return c.Take(c.Count()) }

// AppendNumber writes what Below and Count read.
func AppendNumber(out []byte, number int) []byte { return binary.AppendUvarint(out, uint64(number)) }

// AppendBytes writes what Bytes reads.
func AppendBytes(out, data []byte) []byte { return append(AppendNumber(out, len(data)), data...) }
