package lead

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/spread"
)

// A leader is called only when something arrives or its alarm rings, so it must never leave that unset.
func TestWhateverArrivesABlockIsOpenedOnceAndEndsOnTimeWithinItsLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, most.Milliseconds()).Draw(t, name)) * time.Millisecond
		}
		p, pool, made := pace.New(), mempool.New(64<<20, 0), uint32(0)
		p.SetInterval(100*time.Millisecond + duration("interval", 10*time.Second))
		m := Moment{Due: duration("due", p.Period()), Checking: rapid.Bool().Draw(t, "checking"), Scarce: rapid.Bool().Draw(t, "scarce")}
		m.OpenFrom = duration("open from", m.Due)
		leader, raw := New(p, 0, 0), make([]byte, chain.MaxTxBytes)
		var now, sentAt, arrivesAt time.Duration
		var parts, bytes, openings int
		for !leader.Ended() {
			if now >= arrivesAt {
				size := rapid.IntRange(100, len(raw)).Draw(t, "size")
				for range rapid.IntRange(0, 100).Draw(t, "count") {
					tx := &chain.Tx{Raw: raw[:size]}
					made++
					binary.BigEndian.PutUint32(tx.ID[:], made)
					_ = pool.Add(&mempool.Entry{Tx: tx}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }})
				}
				arrivesAt = now + 10*time.Millisecond + duration("gap", time.Second)
			}
			alarm := pace.NewAlarm(now)
			cut, due := leader.Next(pool, m, &alarm)
			if !due {
				require.Greater(t, alarm.At, now)
				require.NotEqual(t, pace.Never, alarm.At)
				now = min(alarm.At, arrivesAt)
				continue
			}
			if cut.Opens {
				require.GreaterOrEqual(t, now, m.OpenFrom)
				openings++
			}
			require.False(t, m.Scarce && openings == 0 && len(cut.Entries) > 0)
			require.LessOrEqual(t, now-sentAt, p.Beat())
			parts, bytes, sentAt = parts+1, bytes+mempool.BytesOf(cut.Entries), now
			require.LessOrEqual(t, parts, spread.MaxParts)
		}
		require.Equal(t, 1, openings)
		require.LessOrEqual(t, bytes, p.BlockBytes(0))
		require.GreaterOrEqual(t, now, m.Due)
		require.LessOrEqual(t, now, m.Due+graceForChecks)
	})
}
