package state

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/shorthash"
)

// The first byte of what is hashed. The tree of a block's results uses 0 and 1.
const (
	hashedBranch     = 2
	hashedSmallEntry = 3
	hashedLargeEntry = 4
)

// maxSmallValue is the longest value that its leaf holds and hashes directly. A longer one is
// hashed through its digest, so that a proof can show its key without it.
const maxSmallValue = 256

// emptyRoot is the root of a tree without entries.
var emptyRoot chain.Hash = shorthash.Sum(nil)

// A branchInput is what a branch's hash covers: its kind, its position and its children's hashes.
type branchInput [3 + 2*sha256.Size]byte

func (b *branchInput) setPosition(at position) {
	b[0] = hashedBranch
	binary.BigEndian.PutUint16(b[1:], uint16(at))
}

func (b *branchInput) child(side int) *chain.Hash { return (*chain.Hash)(b[3+side*sha256.Size:]) }

func hashBranch(at position, left, right *chain.Hash) chain.Hash {
	var input branchInput
	input.setPosition(at)
	*input.child(0), *input.child(1) = *left, *right
	return shorthash.Sum(input[:])
}

// entryInputHead is how much of what an entry's hash covers comes before its key.
const entryInputHead = 2

func appendEntryInput(out []byte, kind byte, key, content []byte) []byte {
	return append(append(append(out, kind, byte(len(key))), key...), content...)
}

// hashEntry hashes a key with its small value, or with the digest of its large one.
func hashEntry(kind byte, key, content []byte) chain.Hash {
	var input [entryInputHead + app.MaxKeyBytes + maxSmallValue]byte
	return shorthash.Sum(appendEntryInput(input[:0], kind, key, content))
}

// hashValue hashes a key with its whole value, of either size.
func hashValue(key, value []byte) chain.Hash {
	if len(value) <= maxSmallValue {
		return hashEntry(hashedSmallEntry, key, value)
	}
	digest := shorthash.Sum(value)
	return hashEntry(hashedLargeEntry, key, digest[:])
}

// hashOf returns the hash of a leaf, or of a branch that is not stale. Leaves do not store theirs,
// which would double their size to save one hash in ten.
func (p *pages) hashOf(node ref) chain.Hash {
	if node.isBranch() {
		return *p.branchHash(node)
	}
	if node == none {
		return emptyRoot
	}
	if stub := p.stubAt(node); stub != nil {
		return stub.stubHash()
	}
	return hashEntry(p.hashedParts(p.leaf(node)))
}

func (p *pages) hashedParts(l leaf) (kind byte, key, content []byte) {
	if l.isLarge() {
		return hashedLargeEntry, l.key(), p.blobs[l.blob()].digest[:]
	}
	return hashedSmallEntry, l.key(), l.content()
}
