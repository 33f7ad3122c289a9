package ledger

import (
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/hashtable"
)

// recentTxs knows of each transaction of the last MaxTxLifetime whether it succeeded.
//
// It indexes savedByTime, which is under the state root, and shares that one's bytes. So an id takes its 33 bytes once, and
// about 14 more here.
//
// Ids are grouped by their expiry. A block's transactions mostly expire together, so it looks in a
// few small tables, where one large table would miss the processor's cache for each. An id is forgotten
// by its time alone, and its slot goes with the last of its group.
type recentTxs struct {
	// parts are in order of time. first is the place of their first id. Each takes savedPerPart places, which wrap around.
	parts  []savedPart
	first  uint32
	groups map[chain.Time]*idGroup
	count  int

	// These are kept to be used again. Only the goroutine that runs blocks touches them.
	spareTables []hashtable.Table
	spareBlock  *blockIDs
	// fetched only keeps the compiler from dropping the reads that it adds up.
	fetched uint64
}

type idGroup struct {
	hashtable.Table
	// newest is the time of the last block that added to it.
	newest chain.Time
}

// mostSpareTables is enough for the groups that a block opens.
const mostSpareTables = 3

func groupOf(id *chain.TxID) chain.Time { return id.Expiry() / chain.Time(chain.Second) }

// rememberedSince returns the time before which every block's transactions have expired by now.
func rememberedSince(now chain.Time) chain.Time {
	return now - min(now, chain.Time(chain.MaxTxLifetime))
}

func (r *recentTxs) outcomeOf(id *chain.TxID) (succeeded, saved bool) { return r.outcomeSince(id, 0) }

// outcomeSince looks for a transaction that was saved at since or later.
func (r *recentTxs) outcomeSince(id *chain.TxID, since chain.Time) (succeeded, saved bool) {
	return r.outcomeIn(r.groups[groupOf(id)], id, since)
}

func (r *recentTxs) outcomeIn(group *idGroup, id *chain.TxID, since chain.Time) (succeeded, saved bool) {
	if group == nil {
		return false, false
	}
	for place := range group.Candidates(hashOf(id)) {
		part := int((place - r.first) / savedPerPart)
		if part >= len(r.parts) || r.parts[part].time < since {
			continue
		}
		if found, succeeded := r.parts[part].at(int(place % savedPerPart)); *found == *id {
			return succeeded, true
		}
	}
	return false, false
}

// findSaved first reads, for all, the slot and then the entry that a search will most likely end at. The result means nothing.
//
//go:noinline
func (r *recentTxs) findSaved(txs []*chain.Tx, saved []bool) (sum uint64) {
	groups, slots := make([]*idGroup, 0, 64), make([]uint64, 0, 64)
	for i, tx := range txs {
		if i > 0 && groupOf(&tx.ID) == groupOf(&txs[i-1].ID) {
			groups = append(groups, groups[i-1])
		} else {
			groups = append(groups, r.groups[groupOf(&tx.ID)])
		}
	}
	for i, tx := range txs {
		if groups[i] != nil {
			slots = append(slots, groups[i].Prefetch(hashOf(&tx.ID)))
		}
	}
	for _, slot := range slots {
		if part := int((uint32(slot) - r.first) / savedPerPart); slot != 0 && part < len(r.parts) {
			id, _ := r.parts[part].at(int(slot % savedPerPart))
			sum += uint64(id[0])
		}
	}
	for i, tx := range txs {
		_, saved[i] = r.outcomeIn(groups[i], &tx.ID, 0)
	}
	return sum
}

func (r *recentTxs) prefetch(id *chain.TxID) uint64 {
	if group := r.groups[groupOf(id)]; group != nil {
		return group.Prefetch(hashOf(id))
	}
	return 0
}

// spare returns the empty ids of a new block.
func (r *recentTxs) spare() *blockIDs {
	block := r.spareBlock
	if r.spareBlock = nil; block == nil {
		return new(blockIDs)
	}
	return block
}

// commit takes over the ids of a block that is final.
func (r *recentTxs) commit(block *blockIDs, time chain.Time) {
	r.forgetBefore(rememberedSince(time))
	for _, part := range block.stored {
		r.add(part)
	}
	block.empty()
	r.spareBlock = block
}

func (r *recentTxs) forgetBefore(since chain.Time) {
	old := 0
	for old < len(r.parts) && r.parts[old].time < since {
		r.count -= r.parts[old].len()
		old++
	}
	clear(r.parts[:old])
	r.parts, r.first = r.parts[old:], r.first+uint32(old*savedPerPart)
	maps.DeleteFunc(r.groups, func(_ chain.Time, group *idGroup) bool {
		if group.newest < since && len(r.spareTables) < mostSpareTables {
			group.Empty()
			r.spareTables = append(r.spareTables, group.Table)
		}
		return group.newest < since
	})
}

func (r *recentTxs) add(part savedPart) {
	first := r.first + uint32(len(r.parts)*savedPerPart)
	r.parts, r.count = append(r.parts, part), r.count+part.len()
	var groups [lookAheadTxs]*idGroup
	var group *idGroup
	var key chain.Time
	for from := 0; from < part.len(); from += len(groups) {
		count := min(len(groups), part.len()-from)
		for i := range count {
			id, _ := part.at(from + i)
			if next := groupOf(id); group == nil || next != key {
				key, group = next, r.open(next, part.time)
			}
			groups[i], r.fetched = group, r.fetched+group.Prefetch(hashOf(id))
		}
		for i := range count {
			id, _ := part.at(from + i)
			groups[i].Add(hashOf(id), first+uint32(from+i))
		}
	}
}

// open returns a group for a block of some time to add to.
func (r *recentTxs) open(key, time chain.Time) *idGroup {
	if r.groups == nil {
		r.groups = map[chain.Time]*idGroup{}
	}
	group := r.groups[key]
	if group == nil {
		group = new(idGroup)
		if r.groups[key] = group; len(r.spareTables) > 0 {
			group.Table = r.spareTables[0]
			r.spareTables = slices.Delete(r.spareTables, 0, 1)
		}
	}
	group.newest = time
	return group
}
