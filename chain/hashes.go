package chain

import (
	"harbor/internal/shorthash"
)

const hashBatchSize = 16

// A hashBatch computes several SHA-256 digests together, which is faster for short messages.
type hashBatch struct {
	short [hashBatchSize]shorthash.Message
	// A message that is too long for the batch is hashed at once.
	long   [hashBatchSize]Hash
	isLong [hashBatchSize]bool
}

// put makes the message at a place a prefix and then content.
func (b *hashBatch) put(place int, prefix, content []byte) {
	size := len(prefix) + len(content)
	if b.isLong[place] = size > shorthash.MaxBytes; b.isLong[place] {
		b.long[place] = shorthash.Sum(append(append(make([]byte, 0, 512), prefix...), content...))
		b.short[place].Reset(0)
		return
	}
	message := b.short[place].Reset(size)
	copy(message[copy(message, prefix):], content)
}

// putPair is put for a short prefix and two hashes.
func (b *hashBatch) putPair(place int, prefix []byte, left, right *Hash) {
	b.isLong[place] = false
	message := b.short[place].Reset(len(prefix) + 2*len(left))
	message = message[copy(message, prefix):]
	*(*Hash)(message), *(*Hash)(message[len(left):]) = *left, *right
}

// sum hashes the messages at the first places.
func (b *hashBatch) sum(places int) { shorthash.SumAll(b.short[:places]) }

func (b *hashBatch) digest(place int) Hash {
	if b.isLong[place] {
		return b.long[place]
	}
	return b.short[place].Digest
}
