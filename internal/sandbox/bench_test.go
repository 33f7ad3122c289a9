package sandbox

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/toolchain"
)

// BenchmarkItems runs a block of 1,200 transactions whose checks the node has not seen. In "mixed" they are those of
// harbor-lab's load. In "chained" each depends on the one before it. Choose the number of cores with -cpu.
func BenchmarkItems(b *testing.B) {
	code, err := os.ReadFile(*moduleFile)
	if *moduleFile == "" {
		code, err = toolchain.Build(context.Background(), "testdata/items")
	}
	require.NoError(b, err)
	module, err := Load(code, Options{})
	require.NoError(b, err)
	for _, mix := range []string{"mixed", "chained"} {
		b.Run(mix+"/native", func(b *testing.B) { timeItems(b, items.Application, mix == "chained") })
		b.Run(mix+"/module", func(b *testing.B) { timeItems(b, module.Application, mix == "chained") })
	}
}

func timeItems(b *testing.B, a *app.Application, isChained bool) {
	const stories = 200
	n, l := found(b, a)
	_, follower := found(b, a)
	mint := func(id items.ID) {
		l.Send("alice", items.Mint.With(items.Minting{Item: id, Attributes: items.Attributes{{Name: "rarity", Value: "common"}}}))
	}
	offer := func(id items.ID) items.Offer { return items.Offer{Item: id, Price: uint64(id%100 + 1)} }
	lastBlock := func() *chain.Block { return &chain.Block{Header: l.Last().Header, Body: l.Last().Body.Encode()} }
	for id := range items.ID(4 * stories) {
		if mint(id + 1); id%4 == 2 {
			l.Send("alice", items.Sell.With(offer(id+1)))
		}
	}
	n.Step()
	first, err := follower.Machine().Execute(lastBlock())
	require.NoError(b, err)
	follower.Machine().Commit(first)
	for story := range items.ID(stories) {
		fresh := 1_000_000 + story
		ids := [4]items.ID{4*story + 1, 4*story + 2, 4*story + 3, 4*story + 4}
		if isChained {
			ids = [4]items.ID{fresh, fresh, fresh, fresh}
		}
		l.Send("carol", payments.Pay.With(payments.Payment{To: chain.Address{1, byte(story)}, Amount: uint64(story) + 1}))
		mint(fresh)
		l.Send("alice", items.Give.With(items.Gift{Item: ids[0], To: ledgertest.Address("alice")}))
		l.Send("alice", items.Sell.With(offer(ids[1])))
		l.Send("bob", items.Buy.With(offer(ids[2])))
		l.Send(map[bool]string{false: "alice", true: "bob"}[isChained], items.Burn.With(items.Choice{Item: ids[3]}))
	}
	n.Step()
	block, txs := lastBlock(), float64(len(l.Last().Body.Txs))
	for _, result := range l.Last().Results {
		require.Empty(b, result.Failure, fmt.Sprint(result))
	}
	began, work := processorTime(b), uint64(0)
	for b.Loop() {
		if own, isModules := a.Operations[0].(*operation); isModules {
			own.check.recent = recentChecks{}
		}
		executed, err := follower.Machine().Execute(block)
		require.NoError(b, err)
		work = executed.Work()
		executed.Discard()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N)/txs, "µs/tx")
	b.ReportMetric((processorTime(b)-began).Seconds()*1e6/float64(b.N)/txs, "cpu-µs/tx")
	b.ReportMetric(float64(work)/txs, "work/tx")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
