package state

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"harbor/app"
	"harbor/chain"
)

// MaxProofBytes bounds a proof. It is about twice what a query that uses all of app.QueryWork needs.
const MaxProofBytes = 32 << 20

// ErrBadProof is wrapped by every refusal of a proof's bytes.
var ErrBadProof = errors.New("the proof of state is not valid")

// A proof lists the nodes of a pruned trie, each branch before its left and then its right subtree.
// A node starts with one of these tags.
const (
	// tagPruned is followed by the hash of a subtree that is left out.
	tagPruned = iota
	// tagBranch is followed by its position in two bytes.
	tagBranch
	// tagEntry is followed by the key's length in one byte, the key, the value's length as LEB128,
	// and the value.
	tagEntry
	// tagWithheld is followed by the key's length, the key, and the digest of its large value.
	tagWithheld
)

func (p *pages) appendPruned(out []byte, node ref) []byte {
	hash := p.hashOf(node)
	return append(append(out, tagPruned), hash[:]...)
}

func appendBranch(out []byte, at position) []byte {
	return binary.BigEndian.AppendUint16(append(out, tagBranch), uint16(at))
}

const branchProofBytes = 3

func entryProofBytes(keyBytes, valueBytes int) int {
	return 2 + keyBytes + (bits.Len(uint(valueBytes|1))+6)/7 + valueBytes
}

// appendLeaf withholds a large value unless it is needed. The leaf may be the stub of one that is not.
func (p *pages) appendLeaf(out []byte, node ref, needed bool) []byte {
	leaf := p.leaf(node)
	key := leaf.key()
	switch {
	case leaf.isStub():
		return appendWithheld(out, key, leaf.digest())
	case leaf.isLarge() && !needed:
		return appendWithheld(out, key, &p.blobs[leaf.blob()].digest)
	}
	value := p.value(leaf)
	out = append(append(out, tagEntry, byte(len(key))), key...)
	return append(binary.AppendUvarint(out, uint64(len(value))), value...)
}

func appendWithheld(out, key []byte, digest *chain.Hash) []byte {
	return append(append(append(out, tagWithheld, byte(len(key))), key...), digest[:]...)
}

// A proofReader reads a proof one node at a time. Its slices point into the proof.
type proofReader struct {
	rest []byte
	tag  byte
	at   position
	key  []byte
	// content is a value, a digest or a subtree's hash, as tag says.
	content []byte
}

func (r *proofReader) take(size int) (taken []byte, ok bool) {
	if size > len(r.rest) {
		return nil, false
	}
	taken, r.rest = r.rest[:size:size], r.rest[size:]
	return taken, true
}

// next reads one node. It returns false at the end, and at bytes that are no node.
func (r *proofReader) next() (ok bool) {
	if len(r.rest) < 2 {
		return false
	}
	r.tag, r.rest = r.rest[0], r.rest[1:]
	switch r.tag {
	case tagPruned:
		r.content, ok = r.take(sha256.Size)
	case tagBranch:
		if r.content, ok = r.take(2); ok {
			r.at = position(binary.BigEndian.Uint16(r.content))
		}
	case tagEntry:
		ok = r.readKey() && r.readValue()
	case tagWithheld:
		if ok = r.readKey(); ok {
			r.content, ok = r.take(sha256.Size)
		}
	}
	return ok
}

func (r *proofReader) readKey() (ok bool) {
	size := int(r.rest[0])
	r.rest = r.rest[1:]
	r.key, ok = r.take(size)
	return ok && size <= app.MaxKeyBytes
}

func (r *proofReader) readValue() (ok bool) {
	size, width := binary.Uvarint(r.rest)
	if width <= 0 || size > app.MaxValueBytes || width > 1 && r.rest[width-1] == 0 {
		return false
	}
	r.rest = r.rest[width:]
	r.content, ok = r.take(int(size))
	return ok
}

// hashSubtree reads one subtree, whose branches must be at lowest or above. Positions rise on the
// way down, which bounds the depth.
func (r *proofReader) hashSubtree(lowest position) (hash chain.Hash, ok bool) {
	if !r.next() {
		return hash, false
	}
	switch {
	case r.tag == tagPruned:
		return chain.Hash(r.content), true
	case r.tag == tagWithheld:
		return hashEntry(hashedLargeEntry, r.key, r.content), true
	case r.tag == tagEntry:
		return hashValue(r.key, r.content), true
	case r.at < lowest || r.at >= endPosition:
		return hash, false
	}
	at := r.at
	left, ok := r.hashSubtree(at + 1)
	if !ok {
		return hash, false
	}
	right, ok := r.hashSubtree(at + 1)
	return hashBranch(at, &left, &right), ok
}

// checkProof makes sure that proof is the trie of root with some parts left out. It allocates
// nothing, so a forgery costs no memory.
func checkProof(root chain.Hash, proof []byte) error {
	if len(proof) > MaxProofBytes {
		return fmt.Errorf("%w: it has %d bytes, over the limit of %d", ErrBadProof, len(proof), MaxProofBytes)
	}
	r, hash, ok := proofReader{rest: proof}, emptyRoot, true
	if len(proof) > 0 {
		hash, ok = r.hashSubtree(0)
	}
	switch {
	case !ok || len(r.rest) > 0:
		return fmt.Errorf("%w: it is malformed near byte %d", ErrBadProof, len(proof)-len(r.rest))
	case hash != root:
		return fmt.Errorf("%w: it belongs to the state %v, not %v", ErrBadProof, hash, root)
	}
	return nil
}
