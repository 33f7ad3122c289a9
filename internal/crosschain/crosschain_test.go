package crosschain

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random histories")
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many random histories to run")
)

const defaultSeeds = 12

func TestRandomHistoriesAgreeWithTheModel(t *testing.T) {
	var mutex sync.Mutex
	seen := tally{}
	t.Run("seed", func(t *testing.T) {
		for i := range *seeds {
			t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, *firstSeed+i)
				w.run(300)
				w.heal()
				w.settle()
				for _, e := range w.model.launched() {
					e.ledger.Replay(func(height uint64) bool { return height%97 == 0 })
				}
				mutex.Lock()
				defer mutex.Unlock()
				for what, count := range w.model.seen {
					seen[what] += count
				}
			})
		}
	})
	t.Log(seen)
	if *seeds < defaultSeeds || t.Failed() {
		return
	}
	for _, what := range []string{
		"payout", "failed redelegate", "launches", provider.StateRetired, "hand-overs", "old packets",
		"penalty for double_sign", "penalty for downtime", "onset of an outage", "evidence by outbox", "heavier evidence", "graver offence", "late evidence",
		"further offence", "peaks at different heights", "evidence of a retired ledger",
		"fees paid from credit", "fees shared", "fees of a consumer", "reward claimed", "failed claim", "set-commission",
		"charge on unbonding stake", "charge on bonded stake that was redelegated", "charge on unbonding stake that was redelegated",
		"blocks under rules 1", "blocks under rules 2", "blocks under rules 3", "pay account_has_no_key", "harbor-send account_has_no_key",
		"delivered ", "returned unwanted", "returned destination_not_running", "returned account_has_no_key", "returned destination_on_first_rules",
		"lapses", "launch under a retired name", "launch stale_succession", "name lost", "takeover under the old name", "takeover under a new name",
		"tracked in_flight", "tracked returned", "tracked never left", "deposits", "reader follows a takeover", "reader past a takeover",
		"end by closings", "end by vote", "end by takeover", "closing of a paid set", "launch ledger_ended",
	} {
		require.Positive(t, seen[what], "no history had any %s", what)
	}
}

func TestAHundredReplaysGiveOneRootWithAndWithoutSnapshots(t *testing.T) {
	w := newWorld(t, 1)
	w.run(15)
	for range 4 {
		w.offend()
	}
	w.run(25)
	require.NotEmpty(t, w.model.stake.Penalties())
	random := rand.New(rand.NewPCG(1, 1))
	for replay := range 100 {
		for _, l := range []*ledgertest.Ledger{w.Provider, w.Consumers[replay%len(w.Consumers)]} {
			l.Replay(func(uint64) bool { return replay%2 == 1 && random.IntN(10) == 0 })
		}
	}
}

func TestStateDoesNotGrowWithTime(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Stakes: []uint64{1000}, Consumers: []string{"quill"}})
	operations := []*app.Operation[provider.StakeChange]{provider.Delegate, provider.Undelegate}
	// The provider drops history by pages of 64 blocks, so sizes repeat with that period.
	entriesAfter := func(blocks int) (onProvider, onConsumer int) {
		for i := range blocks {
			n.Do("alice", operations[i%2].With(provider.StakeChange{Validator: "v0", Amount: 5}))
		}
		onProvider, _ = n.Provider.StateSize("")
		onConsumer, _ = n.Consumers[0].StateSize("")
		return onProvider, onConsumer
	}
	providerEarly, consumerEarly := entriesAfter(4 * 64)
	providerLate, consumerLate := entriesAfter(12 * 64)
	require.Equal(t, providerEarly, providerLate)
	require.Equal(t, consumerEarly, consumerLate)
}

// Consensus keeps one validator from stamping a block far ahead. This shows what the rules would
// still hold if a quorum's clocks all jumped.
func TestAJumpOfAYearMaturesRetiresAndReleasesNothingAtOnce(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel", "brightwater"}})
	n.Do("v1", provider.Undelegate.With(provider.StakeChange{Validator: "v1", Amount: 100}))
	n.Now = n.Now.Add(365 * chain.Day)
	n.Run(50 * chain.Second)
	require.Equal(t, uint64(ledgertest.Funds), n.Provider.Balance("v1"))
	for _, l := range n.Consumers {
		require.Zero(t, l.Head().MaturedThrough)
		require.False(t, l.Head().Retiring)
	}
	n.RunUntil(50*chain.Second+1, func() bool { return n.Provider.Balance("v1") == ledgertest.Funds+100 })
}
