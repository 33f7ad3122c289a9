package shorthash

import (
	"crypto/sha256"
	"encoding"
	"hash"
	"sync"
)

// A compressor has the library hash a message that is already padded, and reads the digest from the
// hash's saved state. Sum256 would copy and pad it again, which takes half as long as the hashing.
type compressor struct {
	hash  hash.Hash
	saver encoding.BinaryAppender
	saved []byte
}

// digestAt is where a saved state has the digest, after a mark.
const digestAt = 4

var compressors = sync.Pool{New: func() any {
	h := sha256.New()
	return &compressor{hash: h, saver: h.(encoding.BinaryAppender)}
}}

// stateHoldsDigest guards against a library that saves its state in another form, which would make every hash wrong.
var stateHoldsDigest = sync.OnceValue(func() bool {
	var probe [1]Message
	probe[0].Reset(MaxBytes)
	compressEach(probe[:])
	return probe[0].Digest == sha256.Sum256(probe[0].Bytes())
})

func sumEach(messages []Message) {
	if stateHoldsDigest() {
		compressEach(messages)
		return
	}
	for i := range messages {
		messages[i].Digest = sha256.Sum256(messages[i].Bytes())
	}
}

func compressEach(messages []Message) {
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	for i := range messages {
		m := &messages[i]
		c.hash.Reset()
		c.hash.Write(m.padded[:m.blocks()*sha256.BlockSize])
		c.saved, _ = c.saver.AppendBinary(c.saved[:0]) // it cannot fail
		m.Digest = [sha256.Size]byte(c.saved[digestAt:])
	}
}
