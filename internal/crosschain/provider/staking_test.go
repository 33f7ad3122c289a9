package provider_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/ledger/ledgertest"
)

func TestEveryChangeOfStakeIsAnEvent(t *testing.T) {
	w := newWorld(t)
	sent := w.Provider.Send("alice", delegate("v1", 100), redelegate("v1", "v2", 60), undelegate("v2", 10))
	w.Step()
	alice := ledgertest.Address("alice")
	require.Equal(t, []chain.Event{
		{Kind: chain.EventTransfer, From: alice, To: provider.StakePool, Amount: 100},
		{Kind: provider.EventDelegate, From: alice, Amount: 100, Subject: "v1"},
		{Kind: provider.EventRedelegateFrom, From: alice, Amount: 60, Subject: "v1"},
		{Kind: provider.EventRedelegateTo, From: alice, Amount: 60, Subject: "v2"},
		{Kind: provider.EventUndelegate, From: alice, Amount: 10, Subject: "v2"},
	}, sent.Events)
}

func TestRedelegatedStakeCannotMoveAgainUntilTheHorizonPassesIt(t *testing.T) {
	w := newWorld(t, delegation("alice", "v1", 100), delegation("alice", "v2", 30))
	moved := w.Do("alice", redelegate("v1", "v2", 100))
	w.requireFails(provider.ErrStillMoving, "alice", redelegate("v2", "v3", 31))
	w.Do("alice", redelegate("v2", "v3", 30))
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon == moved-1 && w.height() == moved+99 })
	w.requireFails(provider.ErrStillMoving, "alice", redelegate("v2", "v1", 1))
	w.Do("alice", redelegate("v2", "v1", 100))
}

func TestOpenEntriesAreCappedUntilTheHorizonPassesSome(t *testing.T) {
	w := newWorld(t, consumers(), stakes(1000), setting("unbonding_period", "10m"))
	for range stake.MaxEntries - 1 {
		w.Do("v0", undelegate("v0", 1))
	}
	w.requireFails(provider.ErrTooManyEntries, "v0", undelegate("v0", 1))
	require.Len(t, w.stake("v0").Withdrawals, stake.MaxEntries-1)
	w.Do("alice", delegate("v0", 1))
	w.RunUntil(2*chain.Minute, func() bool { return w.overview().Horizon > 0 })
	w.Do("v0", undelegate("v0", 1))
}

func TestAnyNumberOfChangesInOneBlockCountsAsOneEntry(t *testing.T) {
	w := newWorld(t)
	for range stake.MaxEntries {
		w.Provider.Send("alice", delegate("v1", 3), undelegate("v1", 1), redelegate("v1", "v2", 1))
	}
	w.Step()
	require.EqualValues(t, stake.MaxEntries, w.bonded("alice", "v2"))
	require.Len(t, w.stake("alice").Withdrawals, 1)
	require.Len(t, w.updates(0), 1)
}

func TestTheSmallestAndLargestAmountsConserveSupplyAndOthersAreRefused(t *testing.T) {
	const rest = 3*ledgertest.Funds + 8*ledgertest.Funds + 7100
	const largest = chain.MaxAmount - rest
	w := newWorld(t, delegation("whale", "v1", largest))
	require.Equal(t, chain.MaxAmount, w.overview().Supply)
	for _, amount := range []uint64{0, chain.MaxAmount + 1, math.MaxUint64} {
		for _, operation := range []chain.Operation{delegate("v1", amount), undelegate("v1", amount), redelegate("v1", "v2", amount), w.register("alice", "w", amount)} {
			_, err := provider.Application.Operation(operation.Kind).Decode(operation.Body)
			require.ErrorContains(t, err, "amount")
		}
	}
	w.requireFails(app.ErrInsufficientFunds, "alice", delegate("v1", chain.MaxAmount))
	w.requireFails(provider.ErrInsufficientStake, "whale", undelegate("v1", chain.MaxAmount))
	w.requireFails(provider.ErrInsufficientStake, "whale", undelegate("v1", largest), undelegate("v1", largest))
	w.requireFails(app.ErrNotFound, "alice", delegate("nobody", 1))
	w.Do("alice", delegate("v1", 1))
	w.follow()
	evidence := w.doubleSign("v1", "quill")
	w.Do("whale", undelegate("v1", largest/3), redelegate("v1", "v2", largest/3))
	w.punish(evidence)
	require.Equal(t, (largest+1001)/20, w.onlyPenalty("v1").Burned)
}

// Whatever a user signs, it is refused, fails or succeeds; it never panics or unbalances the books.
func FuzzAnyOperationKeepsTheBooks(f *testing.F) {
	seed := &world{Network: ledgertest.New(f, ledgertest.Config{Consumers: []string{"quill"}})}
	for _, operation := range []chain.Operation{
		delegate("v1", 5), undelegate("v0", 5), redelegate("v0", "v1", 5), seed.register("v0", "w", 5), unjail("v0"),
		seed.rotate("v0", ledgertest.Key("fresh")), provider.Launch.With(seed.NewLedger("new")),
		provider.Leave.With(provider.ValidatorName{Validator: "v0"}), provider.Approve.With(provider.Approval{Validator: "v0", Ledger: 1}),
		provider.Update.With(provider.Addresses{Validator: "v0", Address: "a:1"}),
		provider.Vote.With(provider.Ballot{Validator: "v0", Motion: change("block_interval", "10ms", "retire_after", "1ms")}),
		provider.Vote.With(provider.Ballot{Validator: "v0", Motion: retire(seed.Consumer("quill"))}),
	} {
		f.Add(operation.Kind, []byte(operation.Body))
	}
	f.Fuzz(func(t *testing.T, kind string, body []byte) {
		operation := provider.Application.Operation(kind)
		if operation == nil || kind == "pay" {
			return
		}
		if _, err := operation.Decode(body); err != nil {
			return
		}
		// v0 is a quorum by itself, so whatever it votes for is carried out.
		w := &world{ledgertest.New(t, ledgertest.Config{Stakes: []uint64{9000, 1000}, Consumers: []string{"quill"}}), t}
		supply := w.overview().Supply
		require.NotEqual(t, app.FailureCode(app.ErrPanic), w.Attempt("v0", chain.Operation{Kind: kind, Body: body}))
		w.checkBooks(supply)
	})
}
