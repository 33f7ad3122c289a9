package ledger

import (
	"encoding/binary"
	"math/rand/v2"

	"harbor/chain"
	"harbor/internal/storage/hashtable"
)

type savedTx struct {
	ID        chain.TxID
	Succeeded bool
}

// hashFactor is secret, since a sender can try salts until an id has any few bits that it likes.
var hashFactor = rand.Uint64() | 1

func hashOf(id *chain.TxID) uint32 {
	return uint32(binary.LittleEndian.Uint64(id[8:])*hashFactor>>32) | 1
}

// blockIDs are the ids that one block saves.
type blockIDs struct {
	table hashtable.Table
	// stored are the parts that have gone to the state, and open is the next.
	stored []savedPart
	open   []savedTx
}

func (b *blockIDs) outcomeOf(id *chain.TxID) (succeeded, saved bool) {
	for place := range b.table.Candidates(hashOf(id)) {
		var found *chain.TxID
		if part, at := int(place/savedPerPart), int(place%savedPerPart); part < len(b.stored) {
			found, succeeded = b.stored[part].at(at)
		} else {
			found, succeeded = &b.open[at].ID, b.open[at].Succeeded
		}
		if *found == *id {
			return succeeded, true
		}
	}
	return false, false
}

// add takes a transaction that is not there, and reports whether the open part is now full.
func (b *blockIDs) add(tx savedTx) (isFull bool) {
	b.table.Add(hashOf(&tx.ID), uint32(b.table.Len()))
	b.open = append(b.open, tx)
	return len(b.open) == savedPerPart
}

func (b *blockIDs) empty() {
	b.table.Empty()
	clear(b.stored)
	b.stored, b.open = b.stored[:0], b.open[:0]
}
