package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

// foundModule starts the consumers "one" and "two" with an application that passes for a module.
func foundModule(t *testing.T, rules uint32, a app.Application) (*ledgertest.Network, *ledgertest.Ledger) {
	a.Name, a.Version, a.Module = "hostile", 1, chain.Hash{1}
	n := ledgertest.New(t, ledgertest.Config{Rules: rules, Consumers: []string{"one", "two"}, Application: &a})
	n.Step()
	return n, n.Consumer("one")
}

func emitMany(c *app.Context, count int) error {
	for range count {
		c.Emit(chain.Event{Kind: "noise", Subject: strings.Repeat("s", 128)})
	}
	return nil
}

func noiseIn(block *ledgertest.Block) (count int) {
	for _, event := range block.Results[len(block.Results)-1].Events {
		if event.Kind == "noise" {
			count++
		}
	}
	return count
}

func TestAModulesTurnHasOnlyTheWorkThatFitsItsInterval(t *testing.T) {
	toil := app.NewOperation("toil", func(c *app.Context, _ uint32) error { c.Spend(app.TxWork); return nil })
	for rules, want := range map[uint32]int{chain.ProvenRules: 100, chain.GuardedRules: 75} {
		n, l := foundModule(t, rules, app.Application{Operations: []app.AnyOperation{toil}})
		for i := range uint32(100) {
			l.Send("alice", toil.With(i))
		}
		n.Step()
		require.Len(t, l.Last().Body.Txs, want)
	}
}

func TestAModulesVitalGrowthEndsAQuarterOverTheLimit(t *testing.T) {
	for _, test := range []struct {
		rules   uint32
		module  chain.Hash
		failure string
	}{{chain.GuardedRules, chain.Hash{1}, "state_full"}, {chain.ProvenRules, chain.Hash{1}, ""}, {chain.GuardedRules, chain.Hash{}, ""}} {
		p := newPairRunning(t, test.rules, chain.StateTerms{LimitMiB: 1}, &app.Application{Version: 1, Module: test.module, Operations: []app.AnyOperation{putVital}})
		for key := range uint32(2) {
			require.Empty(t, p.failureOf(putVital.With(blob{key, 600_000})))
		}
		require.Equal(t, test.failure, p.failureOf(putVital.With(blob{2, 200_000})))
		require.Empty(t, p.failureOf(putVital.With(blob{0, 0})))
	}
}

func TestAModulesEveryBlockEmitsABurstAndThenOnlyItsRation(t *testing.T) {
	for rules, want := range map[uint32][2]int{chain.ProvenRules: {60, 60}, chain.GuardedRules: {24, 28}} {
		n, l := foundModule(t, rules, app.Application{EveryBlock: func(c *app.Context) error { return emitMany(c, 1000) }})
		noisy, last := 0, 0
		for block := range 60 {
			if n.Step(); noiseIn(l.Last()) > 0 {
				noisy, last = noisy+1, block
			}
			if block == 30 {
				l.Restart()
			}
		}
		require.GreaterOrEqual(t, noisy, want[0])
		require.LessOrEqual(t, noisy, want[1])
		require.Greater(t, last, 35, "a call that failed for its events succeeds later")
	}
}

func TestArrivalsWaitOnceAModuleHasEmittedMuchAboutThem(t *testing.T) {
	send := app.NewOperation("send", func(c *app.Context, amount uint64) error {
		_, err := c.Send(c.Sender, app.Remittance{Ledger: 2, To: c.Sender, Asset: c.Currency(), Amount: amount})
		return err
	})
	for rules, want := range map[uint32]int{chain.ProvenRules: 5, chain.GuardedRules: 1} {
		n, l := foundModule(t, rules, app.Application{Operations: []app.AnyOperation{send}, OnArrival: func(c *app.Context, _ chain.Transfer) error { return emitMany(c, 900) }})
		for amount := range uint64(5) {
			l.Send("alice", send.With(1+amount))
		}
		n.Run(30 * chain.Second)
		most, all := 0, 0
		for _, block := range n.Consumer("two").Blocks {
			most, all = max(most, noiseIn(block)), all+noiseIn(block)
		}
		require.Equal(t, 900*want, most)
		require.Equal(t, 900*5, all)
	}
}

func TestAModulesEveryBlockMayPayItsMembersInEveryBlock(t *testing.T) {
	fund := chain.ReservedAddress("club/fund")
	endow := app.NewOperation("endow", func(c *app.Context, amount uint64) error { return c.Transfer(c.Sender, fund, amount) })
	n, l := foundModule(t, chain.GuardedRules, app.Application{Operations: []app.AnyOperation{endow}, EveryBlock: func(c *app.Context) error {
		for i := range 1500 {
			if err := c.Transfer(fund, chain.Address{1, byte(i), byte(i >> 8)}, 1); err != nil {
				return err
			}
		}
		return emitMany(c, 1)
	}})
	l.Send("alice", endow.With(200_000))
	n.Step()
	for block := range 80 {
		n.Step()
		require.Equal(t, 1, noiseIn(l.Last()), block)
	}
}

func TestRemovalsHaveABudgetOfTheirOwnWhichCountsTowardTheBlock(t *testing.T) {
	purge := app.NewOperation("purge", func(c *app.Context, count uint32) error {
		for key := range count {
			blobs.Delete(c, key)
		}
		return nil
	})
	p := newPairRunning(t, chain.GuardedRules, chain.StateTerms{LimitMiB: 64}, &app.Application{Version: 1, Module: chain.Hash{1}, Operations: []app.AnyOperation{putVital, purge}})
	for key := range uint32(24) {
		require.Empty(t, p.failureOf(putVital.With(blob{key, 500_000})))
	}
	require.Equal(t, "too_much_work", p.failureOf(purge.With(24)))
	require.Empty(t, p.failureOf(purge.With(16)))

	n, l := foundModule(t, chain.GuardedRules, app.Application{Operations: []app.AnyOperation{putVital, purge}})
	for key := range uint32(24) {
		l.Send("alice", putVital.With(blob{key, 500_000}))
	}
	n.Step()
	for i := range uint32(20) {
		l.Send("alice", purge.With(24+i))
	}
	n.Step()
	require.Len(t, l.Last().Body.Txs, 9)
}
