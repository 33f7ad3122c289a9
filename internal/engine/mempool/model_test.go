package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A block is in the ledger a moment before the pool is swept, and may hold any transaction, whatever the pool makes of it.
func TestAPoolStaysWholeWhateverBlocksSaveBetweenItsSweeps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, all := newBench(0), []*Entry{nil}
		b.parked.capacity = 16 * minWeight
		for range 30 {
			all = append(all, b.entry(rapid.ByteMax(5).Draw(t, "owner"), rapid.SampledFrom(all).Draw(t, "after")))
		}
		anyEntry := rapid.SampledFrom(all[1:])
		var queue Queue
		var added []*Entry
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				model := anyEntry.Draw(t, "entry")
				e := &Entry{Tx: model.Tx, Owner: model.Owner, Backlog: rapid.Bool().Draw(t, "backlog")}
				_ = b.add(e) // The counts below hold for a refusal too.
				added = append(added, e)
			},
			"save": func(t *rapid.T) { b.saved[anyEntry.Draw(t, "entry").ID] = true },
			"sweep": func(t *rapid.T) {
				dropped := anyEntry.Draw(t, "dropped").ID
				b.Sweep(b.final(), func(e *Entry) bool { return e.ID != dropped }, func(*Entry, bool) {})
				queue.PutBack(nil)
			},
			"take": func(t *rapid.T) {
				queue.Fill(b.Pool)
				before, room := queue.Bytes(), rapid.IntRange(0, 1000).Draw(t, "room")
				taken := append(queue.Fresh.Take(room), queue.Backlog.Take(room)...)
				require.Equal(t, before, queue.Bytes()+BytesOf(taken))
			},
			"": func(t *rapid.T) {
				count, held := 0, map[Owner]int{}
				for _, e := range added {
					if e.IsReady() || e.IsParked() {
						require.Same(t, e, b.byID.Get(&e.ID))
						count++
					}
					if e.IsReady() {
						held[e.Owner] += weight(e.Tx)
					}
				}
				require.Equal(t, count, b.Len())
				for _, e := range all[1:] {
					require.Equal(t, held[e.Owner], b.heldBy(&Entry{Owner: e.Owner}))
				}
			},
		})
	})
}
