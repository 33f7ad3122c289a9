package ledger

import (
	"encoding/binary"
	"sync"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/state"
)

// The state holds a block's ids in a few large values, which cost one pass of the hash where a leaf for each would cost as
// much as the payments themselves.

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

// savedPrefix begins the keys of savedByTime in the state.
const savedPrefix = state.RecentIDsPrefix

// A savedPart is a value of savedByTime, in the very bytes that the state holds.
type savedPart struct {
	time    chain.Time
	entries []byte
}

const savedTxBytes = len(chain.TxID{}) + 1

func partOf(time chain.Time, value []byte) savedPart {
	_, countBytes := binary.Uvarint(value)
	return savedPart{time, state.Keep(value)[countBytes:]}
}

func (p savedPart) len() int { return len(p.entries) / savedTxBytes }

func (p savedPart) at(place int) (id *chain.TxID, succeeded bool) {
	entry := p.entries[place*savedTxBytes:][:savedTxBytes]
	return (*chain.TxID)(entry), entry[savedTxBytes-1] != 0
}

func loadRecent(reader app.Reader) (recent recentTxs) {
	for from := []byte(savedPrefix); ; {
		key, value, found := reader.Seek([]byte(savedPrefix), from)
		if !found {
			return recent
		}
		recent.add(partOf(chain.Time(binary.BigEndian.Uint64(key[len(savedPrefix):])), value))
		from = append(append(from[:0], key...), 0)
	}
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

// store writes the open part, if it has any ids, through a context of the draft.
func (b *blockIDs) store(c *app.Context, draft *state.Draft) {
	if len(b.open) == 0 {
		return
	}
	key := savedKey{c.Time, uint8(len(b.stored))}
	savedByTime.Set(c, key, b.open)
	value, _ := draft.Get(append(binary.BigEndian.AppendUint64([]byte(savedPrefix), uint64(key.Time)), key.Part))
	b.stored, b.open = append(b.stored, partOf(c.Time, value)), b.open[:0]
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
