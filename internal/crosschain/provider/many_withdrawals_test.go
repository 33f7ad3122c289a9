package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestAnAccountWithThousandsOfWithdrawalsCanReadThemAll(t *testing.T) {
	const each = 498
	w := newWorld(t, stakes(1000, 1000, 1000, 1000, 1000), realSettings)
	// After a vote, each forecast also looks at the block of that vote, once for each consumer.
	w.Pass(change("downtime_window", "5000"))
	var delegations, exits []chain.Operation
	for _, validator := range w.seated() {
		delegations, exits = append(delegations, delegate(validator, 1000)), append(exits, undelegate(validator, 1))
	}
	w.Do("alice", delegations...)
	for range each {
		w.Do("alice", exits...)
	}
	listed := 0
	for request := (&provider.StakeRequest{Account: ledgertest.Address("alice")}); request != nil; {
		page := ledgertest.Ask(w.Provider, provider.StakeQuery, *request)
		listed, request = listed+len(page.Withdrawals), page.Next
	}
	require.Equal(t, each*len(exits), listed)
}
