package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestWithdrawingAVoteThatWasNotCastFails(t *testing.T) {
	for rules, failure := range map[uint32]string{chain.ProvenRules: "", chain.GuardedRules: "no_such_vote"} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules})
		ballot := func(height uint64, withdraw bool) chain.Operation {
			motion := change("double_sign_slash", "10%")
			motion.AtHeight = height
			return provider.Vote.With(provider.Ballot{Validator: "v0", Motion: motion, Withdraw: withdraw})
		}
		n.Do("v0", ballot(20, false))
		require.Equal(t, failure, n.Attempt("v0", ballot(0, true)))
		n.Do("v0", ballot(20, true))
		require.Equal(t, failure, n.Attempt("v0", ballot(20, true)))
	}
}
