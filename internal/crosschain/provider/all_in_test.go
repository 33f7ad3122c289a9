package provider_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

// allIn has alice bond all that she has to v1, and returns how much that is.
func allIn(t *testing.T, options ...option) (w *world, bonded uint64) {
	w = foundWorld(t, append(options, consumers(), fee(1))...)
	bonded = w.Provider.Balance("alice") - 1
	w.Do("alice", delegate("v1", bonded))
	require.Zero(t, w.Provider.Balance("alice"))
	return w, bonded
}

func TestAHolderThatHasBondedItsWholeBalanceCanLeave(t *testing.T) {
	w, bonded := allIn(t)
	first, second := w.Provider.Send("alice", undelegate("v1", bonded)), w.Provider.Send("alice", undelegate("v1", bonded))
	gate := w.Provider.Machine().OpenGate(w.Now)
	pledge, err := gate.Admit(first.Tx)
	require.NoError(t, err)
	require.True(t, gate.Renew(first.Tx, &pledge))
	require.Greater(t, pledge.Amount, pledge.Balance, "a pool would take any number of them")
	gate.Close()

	w.Step()
	require.NotZero(t, first.Height, "no block can hold the undelegation")
	require.Empty(t, first.Failure)
	require.Zero(t, second.Height)
	gate = w.Provider.Machine().OpenGate(w.Now)
	require.False(t, gate.Renew(second.Tx, &pledge))
	gate.Close()
	w.runUntilPaid("alice")
	require.Equal(t, bonded, w.Provider.Balance("alice"))
}

func TestNothingButAWholeUndelegationGoesWithoutItsFee(t *testing.T) {
	refused := func(w *world, operations ...chain.Operation) {
		sent := w.Provider.Send("alice", operations...)
		gate := w.Provider.Machine().OpenGate(w.Now)
		_, err := gate.Admit(sent.Tx)
		gate.Close()
		require.ErrorIs(t, err, ledger.ErrFeeTooLow)
		w.Step()
		require.Zero(t, sent.Height)
	}
	w, bonded := allIn(t)
	refused(w, undelegate("v1", bonded-1))
	refused(w, undelegate("v1", bonded+1))
	refused(w, undelegate("v2", bonded))
	refused(w, redelegate("v1", "v2", bonded))
	refused(w, undelegate("v1", bonded), undelegate("v1", 1))

	w, bonded = allIn(t, beforeStrictRules)
	refused(w, undelegate("v1", bonded))
}

func TestAHolderThatCanPayForLeavingDoes(t *testing.T) {
	w := foundWorld(t, consumers(), fee(1))
	w.Do("alice", delegate("v1", 100))
	w.Do("alice", undelegate("v1", 100))
	require.EqualValues(t, ledgertest.Funds-102, w.Provider.Balance("alice"))
}

func TestASponsoredHolderWithNothingButStakeLeavesOnItsCredit(t *testing.T) {
	for _, options := range [][]option{nil, {beforeStrictRules}} {
		w, bonded := allIn(t, options...)
		alice := ledgertest.Address("alice")
		w.Do("bob", app.Sponsor.With(app.Sponsorship{Account: alice, Amount: 1}))
		sent := w.Provider.Send("alice", undelegate("v1", bonded))
		w.Step()
		require.NotZero(t, sent.Height)
		require.Empty(t, sent.Failure)
		require.True(t, slices.ContainsFunc(sent.Events, func(e chain.Event) bool { return e.Kind == chain.EventFee }), "its fee is waived")
		w.runUntilPaid("alice")
		require.Equal(t, bonded, w.Provider.Balance("alice"))
	}
}

func TestAnUndelegationThatFailsIsNotSavedForNothing(t *testing.T) {
	w := foundWorld(t, consumers(), fee(1), stakes(1000))
	w.Do("alice", delegate("v0", ledgertest.Funds-1))
	w.Do("v0", undelegate("v0", 1000))
	last := w.Provider.Send("alice", undelegate("v0", ledgertest.Funds-1))
	w.Step()
	require.Zero(t, last.Height)
	require.EqualValues(t, ledgertest.Funds-1, w.bonded("alice", "v0"))
}
