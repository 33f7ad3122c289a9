package ledger

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// recentTxs maps the id of each transaction of the last MaxTxLifetime to whether it succeeded.
//
// It indexes savedByTime, which is under the state root. The state holds a block's ids in a few
// large values, which cost one pass of the hash where a leaf for each would cost as much as the
// payments themselves.
type recentTxs map[chain.TxID]bool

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
		delete(r, tx.ID)
	}
	for _, tx := range saved {
		r[tx.ID] = tx.Succeeded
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
