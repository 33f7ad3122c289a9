package state

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor/app"
	"harbor/chain"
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
var emptyRoot chain.Hash = sha256.Sum256(nil)

func hashBranch(at position, left, right *chain.Hash) chain.Hash {
	var input [3 + 2*sha256.Size]byte
	input[0] = hashedBranch
	binary.BigEndian.PutUint16(input[1:], uint16(at))
	*(*chain.Hash)(input[3:]) = *left
	*(*chain.Hash)(input[3+sha256.Size:]) = *right
	return sha256.Sum256(input[:])
}

// hashEntry hashes a key with its small value, or with the digest of its large one.
func hashEntry(kind byte, key, content []byte) chain.Hash {
	var input [2 + app.MaxKeyBytes + maxSmallValue]byte
	return sha256.Sum256(append(append(append(input[:0], kind, byte(len(key))), key...), content...))
}

// hashValue hashes a key with its whole value, of either size.
func hashValue(key, value []byte) chain.Hash {
	if len(value) <= maxSmallValue {
		return hashEntry(hashedSmallEntry, key, value)
	}
	digest := sha256.Sum256(value)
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
	leaf := p.leaf(node)
	if leaf.isLarge() {
		return hashEntry(hashedLargeEntry, leaf.key(), p.blobs[leaf.blob()].digest[:])
	}
	return hashEntry(hashedSmallEntry, leaf.key(), leaf.content())
}

// rehash brings the hash of one branch up to date, given that its children's are.
func (p *pages) rehash(node ref) {
	branch := p.branch(node)
	left, right := p.hashOf(branch.child[0]), p.hashOf(branch.child[1])
	*p.branchHash(node), branch.stale = hashBranch(branch.at, &left, &right), false
}
