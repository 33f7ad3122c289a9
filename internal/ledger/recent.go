package ledger

import (
	"sync"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/state"
)

// recentTxs knows of each transaction of the last MaxTxLifetime whether it succeeded.
//
// It indexes savedByTime, which is under the state root. The state holds a block's ids in a few
// large values, which cost one pass of the hash where a leaf for each would cost as much as the
// payments themselves.
//
// Ids are grouped by their expiry. A block's transactions mostly expire together, so it looks in a
// few small tables, where one large table would miss the processor's cache for each. An id is forgotten
// by its time alone, and its memory goes with the last of its group.
type recentTxs struct {
	groups map[chain.Time]*savedTxs
	// since is the time of the oldest block that is remembered.
	since chain.Time
	// emptied holds tables to use again. Only the goroutine that runs blocks touches it.
	emptied []*savedTxs
}

// mostEmptied is enough for a block and for the groups that it opens.
const mostEmptied = 4

func groupOf(id *chain.TxID) chain.Time { return id.Expiry() / chain.Time(chain.Second) }

func (r *recentTxs) outcomeOf(id *chain.TxID) (succeeded, saved bool) {
	return r.outcomeSince(id, r.since)
}

func (r *recentTxs) outcomeSince(id *chain.TxID, since chain.Time) (succeeded, saved bool) {
	if group := r.groups[groupOf(id)]; group != nil {
		return group.outcomeOf(id, since)
	}
	return false, false
}

// findSaved first reads, for all, the slot and then the entry that a search will most likely end at. The result means nothing.
//
//go:noinline
func (r *recentTxs) findSaved(txs []*chain.Tx, saved []bool) (sum uint64) {
	groups, slots := make([]*savedTxs, 0, 64), make([]uint64, 0, 64)
	for i, tx := range txs {
		if i > 0 && groupOf(&tx.ID) == groupOf(&txs[i-1].ID) {
			groups = append(groups, groups[i-1])
		} else {
			groups = append(groups, r.groups[groupOf(&tx.ID)])
		}
	}
	for i, tx := range txs {
		slots = append(slots, groups[i].prefetch(&tx.ID))
	}
	for i, slot := range slots {
		if slot != 0 {
			sum += uint64(groups[i].txs[uint32(slot)-1].ID[0])
		}
	}
	for i, tx := range txs {
		saved[i] = false
		if slots[i] != 0 {
			_, saved[i] = groups[i].outcomeOf(&tx.ID, r.since)
		}
	}
	return sum
}

// spare returns an empty table.
func (r *recentTxs) spare() *savedTxs {
	last := len(r.emptied) - 1
	if last < 0 {
		return new(savedTxs)
	}
	table := r.emptied[last]
	r.emptied[last], r.emptied = nil, r.emptied[:last]
	return table
}

func (r *recentTxs) recycle(table *savedTxs) {
	if len(r.emptied) < mostEmptied {
		table.empty()
		r.emptied = append(r.emptied, table)
	}
}

// commit takes over the table of a block that is final.
func (r *recentTxs) commit(block *savedTxs, time chain.Time) {
	r.since = rememberedSince(time)
	r.add(block.txs, time)
	for key, group := range r.groups {
		if group.blocks[len(group.blocks)-1].time < r.since {
			delete(r.groups, key)
			r.recycle(group)
		}
	}
	r.recycle(block)
}

func (r *recentTxs) add(txs []savedTx, time chain.Time) {
	var group *savedTxs
	for i := range txs {
		if key := groupOf(&txs[i].ID); i == 0 || key != groupOf(&txs[i-1].ID) {
			group = r.open(key)
		}
		group.add(txs[i], time)
	}
}

func (r *recentTxs) open(key chain.Time) *savedTxs {
	if r.groups == nil {
		r.groups = map[chain.Time]*savedTxs{}
	}
	if r.groups[key] == nil {
		r.groups[key] = r.spare()
	}
	return r.groups[key]
}

// rememberedSince returns the time before which every block's transactions have expired by now.
func rememberedSince(now chain.Time) chain.Time {
	return now - min(now, chain.Time(chain.MaxTxLifetime))
}

type savedKey struct {
	Time chain.Time
	Part uint8
}

var (
	savedByTime = app.NewMap[savedKey, []savedTx]("saved")
	oldestSaved = app.NewCell[chain.Time]("oldest-saved")
)

// savedPerPart keeps a value well under app.MaxValueBytes.
const savedPerPart = 4096

// This fails to compile if a block could have more parts than a key can number.
const _ = uint8(2*chain.MaxBlockTxs/savedPerPart - 1)

func loadRecent(view *app.View) (recent recentTxs) {
	for key, part := range savedByTime.All(view) {
		recent.add(part, key.Time)
	}
	return recent
}

// RecentIDs returns a state with just the entries that hold ids, as a head's state has them under some rules.
// block returns the header and the encoded results of a height, or nil, and body its encoded body.
func RecentIDs(head *chain.Header, rules uint32, block func(height uint64) (*chain.Header, [][]byte), body func(height uint64) []byte) *state.Tree {
	tree := state.New()
	for height := head.Height; height > 0; height-- {
		header, results := block(height)
		if header == nil || header.Time < rememberedSince(head.Time) {
			break
		}
		var txs []savedTx
		decodeBody := sync.OnceValues(func() (*chain.Body, error) { return chain.DecodeBody(body(height)) })
		for i, encoded := range results[:len(results)-1] {
			// What comes of a wrong result fails its page's hash.
			result, _ := codec.DecodeShared[chain.Result](encoded)
			txs = append(txs, savedTx{result.Tx, result.Failure == ""})
			if result.Failure != "" || !mayHaveNamesakes(rules, result.Tx.Expiry()) {
				continue
			}
			if held, err := decodeBody(); err == nil && i < len(held.Txs) {
				if tx, err := chain.ParseTx(head.Network, held.Txs[i]); err == nil {
					namesake, _ := namesakeID(head.Network, rules, tx)
					txs = append(txs, savedTx{namesake, true})
				}
			}
		}
		draft := tree.Draft()
		c := app.NewRun(draft).Context(namespace, app.Moment{Time: header.Time})
		for part := 0; part*savedPerPart < len(txs); part++ {
			savedByTime.Set(c, savedKey{header.Time, uint8(part)}, txs[part*savedPerPart:min((part+1)*savedPerPart, len(txs))])
		}
		draft.Commit()
	}
	return tree
}

// storeLastPart writes to the state the part of a block's ids that has the newest.
func (s *savedTxs) storeLastPart(c *app.Context) {
	part := (len(s.txs) - 1) / savedPerPart
	savedByTime.Set(c, savedKey{c.Time, uint8(part)}, s.txs[part*savedPerPart:])
}

// forgetExpired drops from the state the ids that have expired whatever their expiry was.
func forgetExpired(c *app.Context) {
	since, oldest := rememberedSince(c.Time), c.Time
	if oldestSaved.Get(c) >= since {
		return
	}
	for key := range savedByTime.Keys(c) {
		if key.Time >= since {
			oldest = key.Time
			break
		}
		savedByTime.Delete(c, key)
	}
	oldestSaved.Set(c, oldest)
}
