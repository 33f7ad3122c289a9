// Package history is the record of what a load sent and what it was told, which the audit holds
// against the ledgers later.
//
// A file is a magic line and then frames, each a four-byte length and one encoded Batch. Files
// joined end to end are a history too, so the shares of a load on many hosts merge with cat.
package history

import "harbor/chain"

// A Key is the first half of a transaction's id: its expiry and 80 bits of its digest. That tells
// apart the transactions of one millisecond, and halves the size of a history.
type Key [16]byte

// KeyOf shortens an id.
func KeyOf(id chain.TxID) Key { return Key(id[:len(Key{})]) }

// An Outcome is the last thing that the load learned of a transaction.
type Outcome uint8

// The outcomes. Succeeded and Failed come with a verified receipt.
const (
	// Unanswered means that the load ended first. The transaction may yet be saved.
	Unanswered Outcome = iota
	Succeeded
	Failed
	// Expired means that a node said that no block can ever hold the transaction.
	Expired
	// Refused means that a node turned the transaction away for good.
	Refused
)

// Saved reports whether the transaction got a receipt.
func (o Outcome) Saved() bool { return o == Succeeded || o == Failed }

// A Tx is one transaction of the load.
type Tx struct {
	Key     Key
	Outcome Outcome
	// Height and Index are where its receipt placed it.
	Height uint64
	Index  uint32
}

// A Block is a certified header that the load was shown.
type Block struct {
	Height uint64
	Hash   chain.Hash
}

// A Read is one balance that the load asked for, naming the highest height that it had seen.
type Read struct {
	Account   chain.Address
	MinHeight uint64
	Height    uint64
	Balance   uint64
}

// A Batch is a run of records of one ledger.
type Batch struct {
	chain.Domain
	// Seed is that of the load that made the records.
	Seed   uint64
	Txs    []Tx    `max:"4096"`
	Blocks []Block `max:"4096"`
	Reads  []Read  `max:"4096"`
}

const batchRecords = 4096

func (b *Batch) size() int { return len(b.Txs) + len(b.Blocks) + len(b.Reads) }
