// Package shorthash computes SHA-256 faster than the library alone, above all for many short messages together.
package shorthash

import (
	"crypto/sha256"
	"encoding/binary"
)

// MaxBytes is the longest message, which with its padding fills mostBlocks of SHA-256's blocks.
const MaxBytes = mostBlocks*sha256.BlockSize - paddingBytes

// mostBlocks is what the result of a payment takes.
const mostBlocks = 3

// The padding is at least one marker byte, and the message's length in eight.
const paddingBytes = 1 + 8

// A Message is some bytes with SHA-256's padding in place. It needs a Reset before its first use.
type Message struct {
	padded [mostBlocks * sha256.BlockSize]byte
	// Digest is set by SumAll.
	Digest [sha256.Size]byte
	size   int
}

// Reset makes the message so many zeros, at most MaxBytes, and returns them for the caller to fill.
func (m *Message) Reset(size int) []byte {
	m.size = size
	for block := range m.blocks() {
		*(*[sha256.BlockSize]byte)(m.padded[block*sha256.BlockSize:]) = [sha256.BlockSize]byte{}
	}
	m.padded[size] = 0x80
	binary.BigEndian.PutUint64(m.padded[m.blocks()*sha256.BlockSize-8:], uint64(8*size))
	return m.Bytes()
}

// Bytes returns the message, which the caller may change.
func (m *Message) Bytes() []byte { return m.padded[:m.size:m.size] }

func (m *Message) blocks() int { return 1 + (m.size+paddingBytes-1)/sha256.BlockSize }

// SumAll hashes each message.
func SumAll(messages []Message) {
	if !pairsUsable() {
		sumEach(messages)
		return
	}
	// The messages of a pair have the same number of blocks.
	var single [mostBlocks]*Message
	for i := range messages {
		m := &messages[i]
		if other := &single[m.blocks()-1]; *other == nil {
			*other = m
		} else {
			sumPair(*other, m)
			*other = nil
		}
	}
	for _, m := range single {
		if m != nil {
			sumPair(m, m)
		}
	}
}
