package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestFundsThatComeHomeFromAnotherLedgerAreNoRelease(t *testing.T) {
	alice := ledgertest.Address("alice")
	violations := func(from chain.Address, kind string, amount uint64) []string {
		e := joinedAndLeft(t, "left")
		b := e.provider().at(2)
		b.add(chain.Event{Kind: chain.EventTransfer, From: from, To: alice, Amount: 5})
		b.add(chain.Event{Kind: kind, From: alice, To: alice, Amount: amount})
		return e.apply((*Evidence).release).violations
	}
	require.Empty(t, violations(chain.Abroad, chain.EventArrived, 5))
	require.Empty(t, violations(chain.Abroad, chain.EventReturned, 5))
	require.NotEmpty(t, violations(chain.Abroad, chain.EventArrived, 4))
	require.NotEmpty(t, violations(chain.Abroad, "fees_shared", 5))
	require.NotEmpty(t, violations(chain.StakePool, chain.EventArrived, 5))
}
