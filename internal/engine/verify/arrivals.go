package verify

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/mempool"
)

func (v *Verifier) checkArrivals(batch []*Arrival, sieve Sieve) {
	for _, a := range batch {
		sieve.Origin, sieve.IsFirst = a.Origin, a.Origin == mempool.AdoptedFromOutside
		a.Candidates = v.Screen(a.Raw, sieve, a.Pool, a.Owner, a.Backlog)
		a.Forged = slices.ContainsFunc(a.Candidates, func(c Candidate) bool { return c.Tx == nil || errors.Is(c.Err, ErrSignature) })
	}
	// A client that retries has its transaction forwarded by several nodes at once, and only the first
	// is checked. If that came with a forgery, the others are checked after all.
	groups, repeats := firsts(batch)
	v.markForged(batch, groups)
	clear(groups)
	for _, r := range repeats {
		r.Copy = !r.first.Forged
		if !r.Copy && !batch[r.arrival].Forged {
			groups[r.arrival] = append(groups[r.arrival], r.Tx)
		}
	}
	v.markForged(batch, groups)
}

func (v *Verifier) markForged(batch []*Arrival, groups [][]*chain.Tx) {
	for i := range groups {
		groups[i] = v.unknown(groups[i])
	}
	for _, bad := range v.blame(groups) {
		batch[bad].Forged = true
	}
}

// A repeat is a candidate whose very bytes came earlier in the batch, for the same pool.
type repeat struct {
	*Candidate
	arrival int
	first   *Arrival
}

// firsts returns the transactions that stand in each arrival, apart from the repeats.
func firsts(batch []*Arrival) (groups [][]*chain.Tx, repeats []repeat) {
	type sighting struct{ arrival, candidate int32 }
	// A part of the id will do, since to miss a repeat only costs its check.
	seen, groups := make(map[uint64]sighting, txsIn(batch)), make([][]*chain.Tx, len(batch))
	for i, a := range batch {
		groups[i] = make([]*chain.Tx, 0, len(a.Candidates))
		for j := range a.Candidates {
			c := &a.Candidates[j]
			if a.Forged || !c.Stands() {
				continue
			}
			key := binary.LittleEndian.Uint64(c.Tx.ID[8:])
			at, isSeen := seen[key]
			if first := batch[at.arrival]; isSeen && first.Pool == a.Pool && bytes.Equal(first.Candidates[at.candidate].Tx.Raw, c.Tx.Raw) {
				repeats = append(repeats, repeat{c, i, first})
			} else {
				seen[key], groups[i] = sighting{int32(i), int32(j)}, append(groups[i], c.Tx)
			}
		}
	}
	return groups, repeats
}

func txsIn(batch []*Arrival) (txs int) {
	for _, a := range batch {
		txs += len(a.Raw)
	}
	return txs
}
