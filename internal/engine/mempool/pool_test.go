package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

const (
	testCapacity = 1000 * minWeight
	now, expiry  = chain.Time(1000), chain.Time(61_000)
)

// A bench is a pool and the ledger that it follows.
type bench struct {
	*Pool
	time  chain.Time
	saved map[chain.TxID]bool
	made  uint32
}

func newBench(floor int) *bench {
	return &bench{Pool: New(testCapacity, floor), time: now, saved: map[chain.TxID]bool{}}
}

func (b *bench) final() Ledger {
	return Ledger{Time: b.time, Saved: func(id chain.TxID) bool { return b.saved[id] }}
}

func (b *bench) Holds(tx *chain.Tx) bool {
	held := []bool{false}
	b.FindHeld([]*chain.Tx{tx}, held)
	return held[0]
}

var signer = ledgertest.Key("alice")

// entry returns a new entry, which follows after unless that is nil.
func (b *bench) entry(owner byte, after *Entry) *Entry { return b.expiring(owner, after, expiry) }

func (b *bench) expiring(owner byte, after *Entry, at chain.Time) *Entry {
	b.made++
	body := chain.TxBody{Guard: chain.Guard{Expiry: at, Salt: b.made}, Operations: []chain.Operation{{Kind: "pay"}}}
	if after != nil {
		body.After = &after.ID
	}
	tx, err := chain.SignTx(chain.Hash{}, signer, body)
	if err != nil {
		panic(err)
	}
	return &Entry{Tx: tx, Owner: Owner{owner}}
}

func (b *bench) add(e *Entry) error { return b.Add(e, b.final()) }

func (b *bench) flood(owner byte, after *Entry) (taken int) {
	for b.add(b.entry(owner, after)) == nil {
		taken++
	}
	return taken
}

func (b *bench) sweep() { b.Sweep(b.final(), func(*Entry) bool { return true }, func(*Entry, bool) {}) }

func (b *bench) readyOnes() []*Entry {
	ready, _ := b.Since(0)
	return slices.Clone(ready)
}

func TestHeavySendersLeaveRoomForOthers(t *testing.T) {
	b := newBench(0)
	require.Equal(t, 500, b.flood(1, nil))
	require.Equal(t, 250, b.flood(2, nil))
	require.NoError(t, b.add(b.entry(3, nil)))
	resent := &Entry{Tx: b.readyOnes()[0].Tx, Owner: Owner{1}}
	require.NoError(t, b.add(resent), "a resend is harmless even past the sender's share")
	require.False(t, resent.IsReady() || resent.IsParked())
	require.Equal(t, 751, b.Len())

	b.time = expiry
	b.sweep()
	require.Zero(t, b.Len()+b.Bytes())
	require.Empty(t, b.ready.byOwner)
}

func TestEveryOwnerHasItsFloorHoweverFullThePoolIs(t *testing.T) {
	b := newBench(10 * minWeight)
	for owner := range byte(20) {
		require.GreaterOrEqual(t, b.flood(owner, nil), 10)
	}
}

func TestACopyWithAnotherSignatureIsNotTakenForTheCheckedOne(t *testing.T) {
	b := newBench(0)
	genuine := b.entry(1, nil)
	forged := *genuine.Tx
	forged.Raw = slices.Clone(forged.Raw)
	forged.Raw[len(forged.Raw)-1]++
	require.False(t, b.Holds(genuine.Tx))
	require.NoError(t, b.add(genuine))
	require.True(t, b.Holds(genuine.Tx))
	require.True(t, b.Has(forged.ID))
	require.False(t, b.Holds(&forged))
}

func TestWhatIsParkedTakesNoRoomFromWhatIsReadyAndLittleFromOtherSenders(t *testing.T) {
	b := newBench(0)
	never, first := b.entry(1, nil), b.entry(2, nil)
	second := b.entry(2, first)
	require.NoError(t, b.add(second))
	require.Positive(t, b.flood(1, never))
	require.True(t, second.IsParked())
	require.Empty(t, b.readyOnes())

	for owner := range byte(50) {
		b.flood(10+owner, never)
		require.LessOrEqual(t, b.Bytes(), testCapacity/4)
		require.LessOrEqual(t, len(b.waiting[never.ID]), b.Len())
	}
	require.Equal(t, 500, b.flood(3, nil))
}

func TestAChainGoesWithAHeadThatExpiresButNotWithOneThatIsSaved(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		b := newBench(0)
		head := b.expiring(1, nil, now+1)
		second := b.entry(1, head)
		third := b.entry(2, second)
		for _, e := range []*Entry{head, second, third} {
			require.NoError(t, b.add(e))
		}
		b.time, b.saved[head.ID] = now+1, isSaved
		if b.sweep(); isSaved {
			require.Equal(t, []*Entry{second, third}, b.readyOnes())
			continue
		}
		require.Zero(t, b.Len())
		require.ErrorIs(t, b.add(b.entry(1, third)), ErrOrphan)
		b.time = expiry
		b.sweep()
		require.Empty(t, b.orphans)
	}
}

func TestAnEntryMayFollowOneThatIsSavedAndStillParked(t *testing.T) {
	b, queue := newBench(0), new(Queue)
	first := b.entry(1, nil)
	second := b.entry(1, first)
	third := b.entry(1, second)
	require.NoError(t, b.add(second))
	b.saved[first.ID], b.saved[second.ID] = true, true
	require.NoError(t, b.add(third))
	queue.Fill(b.Pool)
	require.Equal(t, []*Entry{third}, queue.Fresh.Take(testCapacity))
}

func TestInAFullBlockSendersTakeTurnsAndShortLanesGoWhole(t *testing.T) {
	b, queue := newBench(0), new(Queue)
	b.flood(1, nil)
	light := []*Entry{b.entry(2, nil), b.entry(2, nil), b.entry(3, nil)}
	for _, e := range light {
		require.NoError(t, b.add(e))
	}
	queue.Fill(b.Pool)
	taken := queue.Fresh.Take(5 * len(light[0].Raw))
	require.Len(t, taken, 5)
	require.Subset(t, taken, light)

	queue.PutBack(taken)
	taken = queue.Fresh.Take(testCapacity)
	require.Len(t, taken, b.Len())
	require.Subset(t, taken[:5], light, "a block may also run out of work")
	require.Zero(t, queue.Bytes())
}

// However chains arrive, are saved elsewhere or are dropped, a reader gets each entry once and after its
// predecessor, and the pool's counts stay true.
func TestAQueueGivesChainsInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, all := newBench(0), []*Entry{nil}
		for range rapid.IntRange(1, 40).Draw(t, "count") {
			all = append(all, b.entry(rapid.ByteMax(3).Draw(t, "owner"), rapid.SampledFrom(all).Draw(t, "after")))
		}
		var queue Queue
		take := func(room int) {
			queue.Fill(b.Pool)
			for _, e := range append(queue.Fresh.Take(room), queue.Backlog.Take(room)...) {
				require.False(t, b.saved[e.ID])
				require.True(t, e.After == nil || b.saved[*e.After])
				b.saved[e.ID] = true
			}
		}
		for _, e := range rapid.Permutation(all[1:]).Draw(t, "order") {
			e.Backlog, e.Arrived = rapid.Bool().Draw(t, "backlog"), time.Duration(rapid.IntRange(0, 9).Draw(t, "arrived"))
			require.NoError(t, b.add(e))
			switch rapid.IntRange(0, 3).Draw(t, "then") {
			case 0:
				take(rapid.IntRange(0, 1000).Draw(t, "room"))
			case 1:
				b.sweep()
			case 2:
				b.sweep()
				queue.Fill(b.Pool)
				b.Age(time.Duration(rapid.IntRange(0, 9).Draw(t, "before")))
				queue.PutBack(nil)
			}
		}
		take(testCapacity)
		require.Len(t, b.saved, len(all)-1)
		b.sweep()
		require.Zero(t, b.Len()+b.Bytes()+len(b.waiting)+len(b.parked.byOwner)+len(b.ready.byOwner)+b.byClass.fresh+b.byClass.backlog)
	})
}

func TestAnAllowanceKeepsRoomForEachClassAndForANewcomer(t *testing.T) {
	for _, backlogFirst := range []bool{false, true} {
		b, owner := newBench(0), byte(0)
		size := len(b.entry(0, nil).Raw)
		b.Allow(Limits{Bytes: 20 * size, Backlog: 20 * size})
		fill := func(backlog bool, nextOwner byte) (count int) {
			for ; ; count++ {
				owner += nextOwner
				e := b.entry(owner, nil)
				if e.Backlog = backlog; b.add(e) != nil {
					return count
				}
			}
		}
		alone := fill(backlogFirst, 0)
		require.Greater(t, alone, 10, "one sender may use most of it")
		require.Less(t, alone, 20)
		require.Equal(t, 20-alone, fill(backlogFirst, 1))
		require.Equal(t, map[bool]int{false: 20, true: 15}[backlogFirst], fill(!backlogFirst, 1))
	}
}
