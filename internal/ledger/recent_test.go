package ledger

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// The state is what every node agrees on, so the index must know exactly what a restart would load.
func TestTheReplayGuardKnowsExactlyTheIDsThatTheStateHolds(t *testing.T) {
	random, draft := rand.New(rand.NewPCG(1, 2)), state.New().Draft()
	// Places wrap around on the way.
	recent := recentTxs{first: math.MaxUint32 - 20*savedPerPart + 1}
	var all []chain.TxID
	now := chain.Time(1_000_000)
	for height := range 150 {
		// Whole seconds make some blocks exactly a lifetime old, and a long pause forgets all.
		now = now.Add([]chain.Duration{1, chain.Second, 20 * chain.Second, chain.MaxTxLifetime}[min(random.IntN(4), random.IntN(4))])
		c, block := app.NewRun(draft).Context(namespace, app.Moment{Time: now}), recent.spare()
		forgetExpired(c)
		for range random.IntN(3)*random.IntN(100) + height/149*(savedPerPart+1) {
			expiry := now.Add(chain.Duration(random.IntN(13)) * chain.MaxTxLifetime / 12)
			id := chain.TxIDOf(chain.Hash{}, []byte{byte(len(all)), byte(len(all) >> 8)}, expiry)
			if random.IntN(4) == 0 {
				// Ids with one hash must stay apart.
				clear(id[8:16])
			}
			if isFull := block.add(savedTx{id, random.IntN(2) == 0}); isFull {
				block.store(c, draft)
			}
			_, saved := block.outcomeOf(&id)
			require.True(t, saved)
			all = append(all, id)
		}
		block.store(c, draft)
		recent.commit(block, now)

		stored, restarted := map[chain.TxID]bool{}, loadRecent(draft)
		for key, part := range savedByTime.All(c) {
			require.GreaterOrEqual(t, key.Time.Add(chain.MaxTxLifetime), now)
			for _, tx := range part {
				stored[tx.ID] = tx.Succeeded
			}
		}
		for _, id := range all {
			wantSuccess, want := stored[id]
			for _, guard := range []*recentTxs{&recent, &restarted} {
				if succeeded, saved := guard.outcomeOf(&id); saved != want || succeeded != wantSuccess {
					t.Fatalf("at %v, %v is saved: %v, and succeeded: %v", now, id, saved, succeeded)
				}
			}
		}
		require.Equal(t, len(stored), recent.count)
		require.Len(t, recent.groups, len(restarted.groups))
	}
}
