// Package state holds a ledger's state as a crit-bit Merkle trie.
//
// Every leaf is one entry. Every branch has two children and names the first bit in which the keys
// below it differ, so the shape of the trie, and with it the root hash, depends on the content
// alone, and the leaves from left to right are in the order of their keys.
//
// A Tree is the committed state. A Draft reads it through a flat index from keys to leaves, and keeps
// its changes in a table of its own, so running a transaction walks no trie. When asked for the root,
// the draft links all its changes at once into copies of their paths and hashes those in
// batches, so that the processor waits for many nodes together. No committed node ever changes: that
// makes a draft cheap to discard, and lets a Version, which is a committed state, be read without a
// lock while commits go on. A draft can be built on another, so a block can run before its parent is final.
//
// A proof is the trie with every subtree that a reader did not enter replaced by its hash, and a
// Partial runs the same lookup over it that a Version runs over the whole.
//
// Nodes live in pages without pointers and refer to each other by number. The garbage collector has
// nothing to scan, and a replaced node's place is used again once no Version can reach it.
//
// A tree that Open returns lies on disk, and the trie in memory is its cache:
//
//	stub.go        a leaf can stand for a subtree that is only on disk
//	load.go        a draft replaces a stub with the path to a key
//	subtrees.go    several threads do that for many keys
//	evict.go       a draft replaces what has long been unused with stubs
//	reader.go      everybody else looks through stubs, and changes nothing
//	base.go        what a stub stands for is found, and checked against its hash
//	packer.go      entries are cut into pages
//	checkpoint.go  the pages take in the keys that were written
//	saved.go       one checkpoint stays readable, for peers to fetch
//	damage.go      pages that cannot be read are made again from a peer's chunks
//	failure.go     a read that fails stops its draft or version for good
//
// docs/storage.md specifies the hashes and the bytes of a proof.
package state
