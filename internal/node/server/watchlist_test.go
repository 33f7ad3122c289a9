package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/sleep"
)

// The model is a map for each watcher.
func TestAWatchlistTellsEachWatcherOnceOfEachOfItsIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, watchers, model := watchlist{}, make([]*watcher, 4), make([]map[chain.TxID]claim, 4)
		renew := func(i int) { watchers[i], model[i] = &watcher{wake: sleep.NewBell()}, map[chain.TxID]claim{} }
		for i := range watchers {
			renew(i)
		}
		anyID := func() chain.TxID { return chain.TxID{9: rapid.ByteMax(11).Draw(t, "id")} }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				i, id, made := rapid.IntRange(0, 3).Draw(t, "watcher"), anyID(), claim(rapid.IntRange(1, 3).Draw(t, "claim"))
				l.add(id, watchers[i], made)
				model[i][id] = max(model[i][id], made)
			},
			"drop": func(t *rapid.T) {
				i := rapid.IntRange(0, 3).Draw(t, "watcher")
				l.drop(watchers[i])
				require.LessOrEqual(t, l.dead, l.live/4)
				renew(i)
			},
			"tell": func(t *rapid.T) {
				o := outcome{id: anyID(), status: rapid.SampledFrom([]string{"", statusDropped}).Draw(t, "status")}
				l.tell(o)
				for i, w := range watchers {
					made := model[i][o.id]
					if made == 0 || made == claimNamed && o.status == statusDropped {
						require.Empty(t, w.news)
						continue
					}
					o.wasPooled = made == claimPooled
					require.Equal(t, []outcome{o}, w.news)
					require.Len(t, w.wake, 1)
					<-w.wake
					delete(model[i], o.id)
					if w.news = nil; o.wasPooled {
						w.pooled--
					}
				}
			},
			"": func(t *rapid.T) {
				live, due := 0, map[chain.TxID]bool{}
				for i, w := range watchers {
					unpaid := 0
					for id, made := range model[i] {
						if made != claimPooled {
							unpaid++
						}
						if made != claimNamed {
							due[id] = true
						}
					}
					live += len(model[i])
					require.Len(t, model[i], w.awaited)
					require.Equal(t, unpaid, w.needed())
				}
				require.Equal(t, live, l.live)
				if rapid.IntRange(0, 9).Draw(t, "blocks") == 0 {
					require.Len(t, l.unsettled(0), len(due))
					require.LessOrEqual(t, l.byID.Used(), live)
				}
			},
		})
	})
}
