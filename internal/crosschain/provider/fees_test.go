package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// trade has one transaction a block pay its fee on a consumer, and returns how many did.
func (w *world) trade(consumer string, span chain.Duration) (paid uint64) {
	l := w.Consumer(consumer)
	for end := w.Now.Add(span); w.Now < end; {
		if w.Now.Add(chain.Second) > l.Head().LeaseEnd {
			w.Step()
			continue
		}
		sent := l.Send("carol", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
		w.Step()
		require.NotZero(w.t, sent.Height)
		paid++
	}
	return paid
}

func TestAConsumersFeesCanBeClaimedWithinAMinute(t *testing.T) {
	w := newWorld(t, stakes(1000), delegation("alice", "v0", 1000), fee(100))
	w.trade("quill", 40*chain.Second)
	w.trade("tessel", 2*chain.Second)
	w.Run(35 * chain.Second)
	require.EqualValues(t, 1800, w.earned("alice", "quill"))
	require.EqualValues(t, 2200, w.earned("v0", "quill"))
	require.EqualValues(t, 90, w.earned("alice", "tessel"))

	w.Do("alice", claim())
	account := ledgertest.Address("alice")
	require.Equal(t, []app.Holding{{Account: account, Asset: 1, Amount: 1800}, {Account: account, Asset: 2, Amount: 90}},
		ledgertest.Ask(w.Provider, app.Assets, app.AssetsRequest{Account: account}).Holdings)
	require.Zero(t, w.earned("alice", "quill"))
}

// bestBlock returns the most of quill's fees that any block so far has shared out.
func (w *world) bestBlock() (most uint64) {
	for _, block := range w.Provider.Blocks {
		for _, event := range block.Events() {
			if event.Kind == provider.EventFeesShared && event.Subject == "1" {
				most = max(most, event.Amount)
			}
		}
	}
	return most
}

func TestNoBlockIsAPayoutWorthDelegatingFor(t *testing.T) {
	const perBlock = 1000
	w := newWorld(t, stakes(1000), fee(perBlock), consumers("quill"), setting("trust_period", "20m"), setting("maturity_period", "20m"),
		setting("unbonding_period", "1h"), setting("retire_after", "1h"))
	paid := w.trade("quill", 3*chain.Minute)
	require.LessOrEqual(t, w.bestBlock(), uint64(perBlock*5/4))

	w.Consumer("quill").Cut = true
	paid += w.trade("quill", 10*chain.Minute)
	w.Consumer("quill").Cut = false
	paid += w.trade("quill", 12*chain.Minute)
	t.Log("the best block after ten minutes without relays:", w.bestBlock())
	require.LessOrEqual(t, w.bestBlock(), uint64(perBlock*3))
	w.Run(chain.Minute)
	require.Equal(t, paid*perBlock, w.earned("v0", "quill"))
}

func TestARetiringConsumerSendsItsLastFees(t *testing.T) {
	w := newWorld(t, stakes(1000), fee(100), consumers("quill"))
	w.Pass(provider.Motion{Retire: new(w.Consumer("quill").ID())})
	paid := w.trade("quill", 3*chain.Minute)
	require.Equal(t, provider.StateRetired, w.ledger("quill").State)
	require.Positive(t, paid)
	require.Equal(t, paid*100, w.earned("v0", "quill"))
	w.Do("v0", claim())
}

func TestAConsumerThatMovesBeforeTheProviderKeepsItsFeesForIt(t *testing.T) {
	w := newWorld(t, oldRules, stakes(1000), fee(100), consumers("quill"))
	w.Consumer("quill").MoveTo = chain.NewestRules
	paid := w.trade("quill", chain.Minute)
	w.Provider.MoveTo = chain.NewestRules
	w.Run(2 * chain.Minute)
	require.Equal(t, paid*100, w.earned("v0", "quill"))
}
