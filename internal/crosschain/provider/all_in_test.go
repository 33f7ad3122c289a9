package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

func TestAHolderThatHasBondedItsWholeBalanceCanLeave(t *testing.T) {
	w := newWorld(t, consumers(), fee(1))
	balance := ledgertest.Ask(w.Provider, app.Balance, app.BalanceRequest{Account: ledgertest.Address("alice")})
	w.Do("alice", delegate("v1", balance-1))
	sent := w.Provider.Send("alice", undelegate("v1", balance-1))
	w.Step()
	knownbug.Expect(t, "all-in-holder-cannot-leave", func(t require.TestingT) {
		require.NotZero(t, sent.Height, "no block can hold the undelegation")
		require.Empty(t, sent.Failure)
	})
}
