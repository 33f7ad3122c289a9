package app

// EntryOverhead is what an entry of the state costs in memory besides its key and value, roughly.
const EntryOverhead = 64

// EntrySize is how many bytes an entry counts for in the size of a ledger's state. A value counts as
// at least the longest amount, so that no change of a balance is growth.
func EntrySize(keyBytes, valueBytes int) int64 {
	return int64(EntryOverhead + keyBytes + max(valueBytes, 8))
}

// Growth returns by how many bytes the run has changed the size of the state so far.
func (r *Run) Growth() int64 { return r.growth }
