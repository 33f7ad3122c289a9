package intake

import (
	"slices"

	"harbor/internal/engine/mempool"
	"harbor/internal/engine/verify"
)

// Bequeath returns the clients' transactions, for the next engine in this process.
func (in *Pools) Bequeath() (waiting []verify.Candidate) {
	entries, _ := in.Clients.Since(0)
	for _, entry := range slices.Concat(entries, in.Clients.Parked()) {
		waiting = append(waiting, verify.Candidate{Tx: entry.Tx, Backlog: entry.Backlog})
	}
	return waiting
}

// Inherit answers for those of them that still stand.
func (in *Pools) Inherit(waiting []verify.Candidate) {
	if len(waiting) == 0 {
		return
	}
	sieve := in.OpenSieve()
	defer sieve.Gate.Close()
	sieve.Sift(waiting, in.Clients, SenderOf)
	in.Admit(waiting, mempool.NotAdopted, nil)
}
