package app

import "bytes"

// EntryOverhead is what an entry of the state costs in memory besides its key and value, roughly.
const EntryOverhead = 64

// EntrySize is how many bytes an entry counts for in the size of a ledger's state. A value counts as
// at least the longest amount, so that no change of a balance is growth.
func EntrySize(keyBytes, valueBytes int) int64 {
	return int64(EntryOverhead + keyBytes + max(valueBytes, 8))
}

// IsCounted reports whether an entry counts in that size. The copy of a confirmed transfer does not: it stays for as
// long as the ledger is idle, and the exit bounds how many there are. It is for programs that run applications.
func IsCounted(key []byte) bool {
	return !bytes.HasPrefix(key, []byte(BankNamespace+retainedName+"/"))
}

// Growth returns by how many bytes the run has changed the size of the state so far.
func (r *Run) Growth() int64 { return r.growth }
