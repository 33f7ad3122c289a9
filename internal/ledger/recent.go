package ledger

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// recentTxs knows of each transaction of the last MaxTxLifetime whether it succeeded.
//
// It indexes savedByTime, which is under the state root. The state holds a block's ids in a few
// large values, which cost one pass of the hash where a leaf for each would cost as much as the
// payments themselves.
//
// Ids are grouped by their expiry. A block's transactions mostly expire together, so it looks in a
// few small maps, where one large map would miss the processor's cache for each.
type recentTxs map[chain.Time]outcomes

type outcomes map[chain.TxID]bool

func groupOf(id chain.TxID) chain.Time { return id.Expiry() / chain.Time(chain.Second) }

func (r recentTxs) outcomeOf(id chain.TxID) (succeeded, saved bool) {
	succeeded, saved = r[groupOf(id)][id]
	return succeeded, saved
}

type savedTx struct {
	ID        chain.TxID
	Succeeded bool
}

type savedKey struct {
	Time chain.Time
	Part uint8
}

var savedByTime = app.NewMap[savedKey, []savedTx]("saved")

// savedPerPart keeps a value well under app.MaxValueBytes.
const savedPerPart = 4096

func loadRecent(view *app.View) recentTxs {
	recent := recentTxs{}
	for _, part := range savedByTime.All(view) {
		recent.apply(part, nil)
	}
	return recent
}

func (r recentTxs) apply(saved, forgotten []savedTx) {
	for _, tx := range forgotten {
		group := groupOf(tx.ID)
		if delete(r[group], tx.ID); len(r[group]) == 0 {
			delete(r, group)
		}
	}
	for _, tx := range saved {
		group := groupOf(tx.ID)
		if r[group] == nil {
			r[group] = outcomes{}
		}
		r[group][tx.ID] = tx.Succeeded
	}
}

var oldestSaved = app.NewCell[chain.Time]("oldest-saved")

// remember stores a block's ids, and drops those that have expired whatever their expiry was.
func remember(c *app.Context, saved []savedTx) (forgotten []savedTx) {
	key := savedKey{Time: c.Time}
	for part := range slices.Chunk(saved, savedPerPart) {
		savedByTime.Set(c, key, part)
		key.Part++
	}
	// The cell spares most blocks of a quiet ledger from decoding a value only to keep it.
	if oldestSaved.Get(c).Add(chain.MaxTxLifetime) >= c.Time {
		return nil
	}
	oldest := c.Time
	for key, part := range savedByTime.All(c) {
		if key.Time.Add(chain.MaxTxLifetime) >= c.Time {
			oldest = key.Time
			break
		}
		forgotten = append(forgotten, part...)
		savedByTime.Delete(c, key)
	}
	oldestSaved.Set(c, oldest)
	return forgotten
}
