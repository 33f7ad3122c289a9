package provider_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/rewards"
)

// newEarning is newLarge with the fees of 13 ledgers shared out in every block.
func newEarning(b *testing.B) *large {
	tree, f := largeFounding(b, largeDelegators, 21*chain.Day)
	draft := tree.Draft()
	run := app.NewRun(draft)
	c := run.Context(app.Namespace, app.Moment{Rules: chain.NewestRules})
	const fees = 1 << 40
	require.NoError(b, app.Fund(draft, chain.FeePool, fees))
	for asset := range chain.Asset(13) {
		if asset != chain.ProviderID {
			run.Receive(c, chain.Transfer{Asset: asset, To: chain.FeePool, Amount: fees}, func(int64) error { return nil })
		}
		rewards.Receive(c, asset, fees, 1_000_000*chain.Second, chain.Second)
	}
	draft.Commit()
	return startOn(b, tree, f)
}

// Two ledgers with a million delegations take turns at the same work, so that both meet the same machine.
func BenchmarkWhatRewardsAddToABlock(b *testing.B) {
	ledgers := map[string]*large{"without": newLarge(b, 21*chain.Day), "with": newEarning(b)}
	compare := func(name string, work func(*large, *rand.Rand)) {
		b.Run(name, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				for _, l := range ledgers {
					work(l, rand.New(rand.NewPCG(seed, 2)))
				}
			}
			b.ReportMetric(0, "ns/op")
			for variant, l := range ledgers {
				slices.Sort(l.timings)
				b.ReportMetric(float64(l.timings[len(l.timings)/2])/float64(time.Millisecond), "ms-"+variant)
				l.timings = nil
			}
		})
	}
	compare("idle", func(l *large, _ *rand.Rand) { l.block(nil) })
	compare("one change for each validator", func(l *large, rng *rand.Rand) {
		txs, first := make([]*chain.Tx, largeValidators-1), largeCrowd+rng.IntN(largeDelegators/2)
		for i := range txs {
			txs[i] = l.tx(first+i, delegate(validatorOf(first+i), 1))
		}
		l.block(txs)
	})
	compare("5000 stake changes", (*large).storm)
	compare("5000 payments", (*large).pay)
	compare("a slash of 100000", func(l *large, _ *rand.Rand) {
		if _, seated := l.machine.Head().NextSigners.ByName("v0"); seated {
			l.block(nil, l.doubleSign())
			for range provider.SlashDelay - 1 {
				l.block(nil)
			}
			l.timings = nil
			l.runUntilMoved(chain.EventBurn, (largeCrowd*10_000+1000)/20)
		}
	})
}

func BenchmarkABlockOf1000Claims(b *testing.B) {
	l, first := newEarning(b), 0
	for b.Loop() {
		txs := make([]*chain.Tx, 1000)
		for i := range txs {
			txs[i] = l.tx((first+i)%largeDelegators, claim())
		}
		l.block(nil)
		l.timings = l.timings[:len(l.timings)-1]
		l.block(txs)
		first += len(txs)
	}
	l.report()
}
