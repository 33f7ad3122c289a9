package ledger

import (
	"bytes"
	"slices"

	"harbor/internal/fields"
	"harbor/internal/storage/hashtable"
)

// A keySet holds keys of the state without an allocation for each. The zero value is empty.
type keySet struct {
	// table gives where in keys each begins, with its length.
	table hashtable.Table
	keys  []byte
	// last is the key that was last asked for. A write mostly follows a read of its key.
	last []byte
	// fetched only keeps the compiler from dropping the reads that it adds up.
	fetched uint64
}

// add reports whether a key is new. It takes keys of any length, since a read of one that is too long counts too.
func (s *keySet) add(key []byte) (isNew bool) {
	if s.table.Len() > 0 && bytes.Equal(key, s.last) {
		return false
	}
	hash := hashtable.Hash(key)
	for place := range s.table.Candidates(hash) {
		if held := (&fields.Cursor{Data: s.keys, At: int(place)}).Bytes(); bytes.Equal(held, key) {
			s.last = held
			return false
		}
	}
	s.table.Add(hash, uint32(len(s.keys)))
	s.keys = fields.AppendBytes(s.keys, key)
	s.last = s.keys[len(s.keys)-len(key):]
	return true
}

func (s *keySet) prefetch(keys [][]byte) {
	var hashes [2 * lookAheadTxs]uint32
	for batch := range slices.Chunk(keys, len(hashes)) {
		for i, key := range batch {
			hashes[i] = hashtable.Hash(key)
		}
		for _, hash := range hashes[:len(batch)] {
			s.fetched += s.table.Prefetch(hash)
		}
	}
}

func (s *keySet) empty() {
	if len(s.keys) < cap(s.keys)/8 {
		s.keys = nil
	}
	s.table.Empty()
	s.keys, s.last = s.keys[:0], nil
}
