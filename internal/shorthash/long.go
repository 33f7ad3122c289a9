package shorthash

import "crypto/sha256"

// pieceBytes bounds what one preemption can slow.
const pieceBytes = 8 << 10

// Sum is sha256.Sum256 for what a block waits for. Once a goroutine has been preempted, the library is twenty times
// as slow on Intel's processors, until something clears the upper halves of the vector registers. See journal/hashing-on-intel.md.
func Sum(message []byte) [sha256.Size]byte {
	if len(message) > pieceBytes {
		return SumAfter(nil, message)
	}
	clearUpperHalves()
	return sha256.Sum256(message)
}

// SumAfter is Sum of a short prefix and then a message.
func SumAfter(prefix, message []byte) (digest [sha256.Size]byte) {
	hash := sha256.New()
	hash.Write(prefix)
	for at := 0; at < len(message); at += pieceBytes {
		clearUpperHalves()
		hash.Write(message[at:min(at+pieceBytes, len(message))])
	}
	hash.Sum(digest[:0])
	return digest
}
