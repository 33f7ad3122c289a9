package ledger

import (
	"bytes"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// A keyCounter is a block's draft, as the application of a large state sees it. It bounds the block's reads of the disk.
//
// Which keys are in memory differs from node to node, so it counts every key once, as if none were.
type keyCounter struct {
	draft *state.Draft
	used  *chain.BlockUse
	// isOn says that the application is running. The ledger's own rules bound their reads themselves.
	isOn bool
	seen keySet
	// hinted counts the keys that have been fetched ahead.
	hinted int
}

// A blockStore is a draft or a keyCounter.
type blockStore interface {
	app.Store
	Prefetch(keys [][]byte)
	Warm(keys [][]byte)
}

// store returns what the block runs on. A small state pays nothing for the counting.
func (x *execution) store() blockStore {
	if x.head.Rules < chain.ProvenRules || x.room.Size < chain.LargeStateBytes {
		return x.draft
	}
	if x.keys.draft == nil {
		x.keys = keyCounter{draft: x.draft, used: &x.used, seen: x.spareKeys}
		x.spareKeys = keySet{}
	}
	return &x.keys
}

func (k *keyCounter) count(key []byte) {
	if k.isOn && k.seen.add(key) {
		k.used.Keys++
	}
}

// releaseKeys hands the counter's memory to the next block.
func (x *execution) releaseKeys() {
	x.keys.seen.empty()
	x.spareKeys, x.keys.seen = x.keys.seen, keySet{}
}

func (k *keyCounter) Get(key []byte) ([]byte, bool) {
	k.count(key)
	return k.draft.Get(key)
}

func (k *keyCounter) Seek(prefix, from []byte) (key, value []byte, found bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	k.count(from)
	return k.draft.Seek(prefix, from)
}

func (k *keyCounter) Set(key, value, old []byte) ([]byte, bool) {
	k.count(key)
	return k.draft.Set(key, value, old)
}

func (k *keyCounter) Delete(key, old []byte) ([]byte, bool) {
	k.count(key)
	return k.draft.Delete(key, old)
}

// Prefetch cannot be counted, since a hint must change no result. But it can be left undone, once a block has asked
// for far more than it may touch.
func (k *keyCounter) Prefetch(keys [][]byte) {
	keys = keys[:min(len(keys), max(2*k.used.MostKeys()-k.hinted, 0))]
	k.hinted += len(keys)
	k.draft.Prefetch(keys)
}

func (k *keyCounter) Warm(keys [][]byte) {
	k.draft.Warm(keys)
	k.seen.prefetch(keys)
}
