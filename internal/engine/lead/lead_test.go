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

func instant(int) time.Duration { return 0 }

// A leader is called only when something arrives or its alarm rings, so it must never leave that unset.
func TestWhateverArrivesABlockIsOpenedOnceAndEndsOnTimeWithinItsLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, most.Milliseconds()).Draw(t, name)) * time.Millisecond
		}
		p, pool, made := pace.New(), mempool.New(64<<20, 0), uint32(0)
		p.SetInterval(100*time.Millisecond + duration("interval", 10*time.Second))
		m := Moment{Due: duration("due", p.Period()), Checking: rapid.Bool().Draw(t, "checking"), Scarce: rapid.Bool().Draw(t, "scarce")}
		m.Window, m.Work = rapid.IntRange(64<<10, chain.MaxBlockTxBytes).Draw(t, "window"), instant
		m.Sending, m.Part = instant, rapid.IntRange(0, 2*largestPart).Draw(t, "part")
		m.OpenFrom = duration("open from", m.Due)
		leader, raw := New(p, 0), make([]byte, chain.MaxTxBytes)
		var now, sentAt, arrivesAt time.Duration
		var parts, bytes, openings int
		for !leader.Ended() {
			if now >= arrivesAt {
				size := rapid.IntRange(100, len(raw)).Draw(t, "size")
				backlog := rapid.Bool().Draw(t, "backlog")
				for range rapid.IntRange(0, 100).Draw(t, "count") {
					tx := &chain.Tx{Raw: raw[:size]}
					made++
					binary.BigEndian.PutUint32(tx.ID[:], made)
					_ = pool.Add(&mempool.Entry{Tx: tx, Backlog: backlog}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }})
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
		require.LessOrEqual(t, bytes, m.Window)
		require.GreaterOrEqual(t, now, m.Due)
		require.LessOrEqual(t, now, m.Due+leader.graceForChecks())
	})
}

// stream plays a block whose window is 1,000 transactions. So many wait as a backlog at its start, and so
// many fresh ones come every 10 ms. It returns how many of each it took, and the size of the last part.
func stream(backlog, freshEach int) (fresh, old, last int) {
	return streamOf(1000, 1000_000, backlog, freshEach)
}

func streamOf(size, window, backlog, freshEach int) (fresh, old, last int) {
	p, pool, made := pace.New(), mempool.New(64<<20, 0), uint32(0)
	p.SetInterval(time.Second)
	add := func(count int, backlog bool) {
		for range count {
			tx := &chain.Tx{Raw: make([]byte, size)}
			made++
			binary.BigEndian.PutUint32(tx.ID[:], made)
			_ = pool.Add(&mempool.Entry{Tx: tx, Backlog: backlog}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }})
		}
	}
	add(backlog, true)
	leader, m := New(p, 0), Moment{Due: time.Second, Window: window, Backlog: window / 4 * 3, Work: instant, Sending: instant, Part: largestPart}
	for now := 10 * time.Millisecond; !leader.Ended(); now += 10 * time.Millisecond {
		add(freshEach, false)
		alarm := pace.NewAlarm(now)
		cut, _ := leader.Next(pool, m, &alarm)
		last = len(cut.Entries)
		for _, e := range cut.Entries {
			if e.Backlog {
				old++
			} else {
				fresh++
			}
		}
	}
	return fresh, old, last
}

func TestABacklogFillsItsPartOfTheWindowAndCostsNothingFreshABlock(t *testing.T) {
	for freshEach, share := range map[int]int{0: 750, 1: 650, 3: 450, 5: 250, 8: 100} {
		fresh, old, last := stream(5000, freshEach)
		require.Equal(t, 100*freshEach, fresh)
		require.InDelta(t, share, old, 1)
		require.Less(t, last, 100, "the votes wait for the last part")
	}
}

func TestABacklogDoesNotStarve(t *testing.T) {
	fresh, old, _ := stream(5000, 50)
	require.Greater(t, fresh, 800)
	require.Greater(t, old, 100)
}

func TestABacklogOfLargeTransactionsDoesNotStarveInASmallBlock(t *testing.T) {
	fresh, old, _ := streamOf(14_000, 53_000, 5, 1)
	require.Equal(t, 2, fresh)
	require.Equal(t, 1, old)
}

func TestALeaderThatStartsLateMakesASmallerBlock(t *testing.T) {
	for left, want := range map[time.Duration]int{time.Second: 1000, 125 * time.Millisecond: 750, 0: 500} {
		p, pool := pace.New(), mempool.New(64<<20, 0)
		p.SetInterval(time.Second)
		for i := range uint32(2000) {
			tx := &chain.Tx{Raw: make([]byte, 1000)}
			binary.BigEndian.PutUint32(tx.ID[:], i)
			require.NoError(t, pool.Add(&mempool.Entry{Tx: tx}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }}))
		}
		leader := New(p, 0)
		for now := time.Duration(0); !leader.Ended(); now += 5 * time.Millisecond {
			leader.Next(pool, Moment{Due: left, Window: 1_000_000, Work: instant, Sending: instant}, new(pace.NewAlarm(now)))
		}
		require.Equal(t, 1000*want, leader.Bytes())
	}
}

func TestABlockThatIsBegunJustBeforeItIsDueIsOnePart(t *testing.T) {
	p, pool := pace.New(), mempool.New(64<<20, 0)
	p.SetInterval(250 * time.Millisecond)
	tx := &chain.Tx{Raw: make([]byte, 1000)}
	require.NoError(t, pool.Add(&mempool.Entry{Tx: tx}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }}))
	leader, m := New(p, 0), Moment{Due: 5 * time.Millisecond, Window: 1 << 20, Work: instant, Sending: instant}

	alarm := pace.NewAlarm(0)
	_, due := leader.Next(pool, m, &alarm)
	require.False(t, due)
	alarm = pace.NewAlarm(alarm.At)
	cut, _ := leader.Next(pool, m, &alarm)
	require.True(t, cut.Opens && cut.Ends)
	require.Equal(t, spread.Last, cut.Haste)
	require.Len(t, cut.Entries, 1)
}

// A crowd is so many transactions of one size and kind.
type crowd struct {
	count, size       int
	isBacklog, isCalm bool
}

const thinTurns = 80

// overThinTurns returns how many of each crowd are taken by late leaders with the least window, who all find the same crowds waiting.
func overThinTurns(t *testing.T, crowds ...crowd) []int {
	p, pool, crowdOf := pace.New(), mempool.New(64<<20, 0), map[*mempool.Entry]int{}
	p.SetInterval(time.Second)
	for i, c := range crowds {
		for range c.count {
			e := &mempool.Entry{Tx: &chain.Tx{Raw: make([]byte, c.size)}, Backlog: c.isBacklog}
			if c.isCalm {
				e.Guard.Expiry = chain.Time(0).Add(chain.Minute)
			}
			binary.BigEndian.PutUint32(e.ID[:], uint32(len(crowdOf)))
			require.NoError(t, pool.Add(e, mempool.Ledger{Saved: func(chain.TxID) bool { return false }}))
			crowdOf[e] = i
		}
	}
	taken := make([]int, len(crowds))
	for turn := range uint64(thinTurns) {
		m := Moment{Window: 2 * chain.MaxTxBytes, Backlog: 2 * chain.MaxTxBytes, Work: instant, Sending: instant, Lot: LotOf(turn)}
		cut, _ := New(p, 0).Next(pool, m, new(pace.NewAlarm(0)))
		require.True(t, cut.Ends)
		for _, e := range cut.Entries {
			taken[crowdOf[e]]++
		}
	}
	return taken
}

func TestALargeUrgentTransactionHasHalfOfThinBlocks(t *testing.T) {
	taken := overThinTurns(t, crowd{count: 100, size: 400, isCalm: true}, crowd{count: 1, size: 16_000})
	require.InDelta(t, thinTurns/2, taken[1], 2)
}

func TestABacklogOfLargeTransactionsHasAnEighthOfThinBlocks(t *testing.T) {
	for _, fresh := range []int{5, 20, 100} {
		taken := overThinTurns(t, crowd{count: fresh, size: 400}, crowd{count: 5, size: 16_000, isBacklog: true})
		require.InDelta(t, thinTurns/shares, taken[1], 1)
		require.GreaterOrEqual(t, taken[0], min(fresh, 40)*(thinTurns-taken[1]))
	}
}

func TestABacklogOfSmallTransactionsLeavesMostThinBlocksToALargeOne(t *testing.T) {
	taken := overThinTurns(t, crowd{count: 1, size: 16_000}, crowd{count: 100, size: 400, isBacklog: true})
	require.InDelta(t, thinTurns-thinTurns/shares, taken[0], 1)
	require.Equal(t, 40*(thinTurns-taken[0]), taken[1])
}

func TestALeaderNamesWhatBoundedItsBlock(t *testing.T) {
	const window = 1000_000
	for want, c := range map[string]struct {
		waiting, proven, unchecked int
		begunAt                    time.Duration
	}{
		"no more waited":               {waiting: 100},
		"the window":                   {waiting: 2000},
		"the leader's unproven uplink": {waiting: 2000, proven: window / 4},
		"time to send":                 {waiting: 2000, begunAt: time.Second},
		"time to check":                {waiting: 100, unchecked: 1000},
	} {
		p, pool := pace.New(), mempool.New(64<<20, 0)
		p.SetInterval(time.Second)
		for i := range c.waiting {
			tx := &chain.Tx{Raw: make([]byte, 1000)}
			binary.BigEndian.PutUint32(tx.ID[:], uint32(i))
			require.NoError(t, pool.Add(&mempool.Entry{Tx: tx}, mempool.Ledger{Saved: func(chain.TxID) bool { return false }}))
		}
		leader, m := New(p, c.begunAt), Moment{Due: time.Second, Window: window, Proven: c.proven, Work: instant, Sending: instant, Part: largestPart}
		for now := c.begunAt; !leader.Ended(); now += time.Millisecond {
			alarm := pace.NewAlarm(now)
			leader.Next(pool, m, &alarm)
		}
		require.Equal(t, want, leader.Bound("the window", c.unchecked))
	}
}
