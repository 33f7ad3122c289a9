package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func TestATransferToALedgerOnTheFirstRulesComesBackUntilThatHasMoved(t *testing.T) {
	w := newWorld(t, chain.FirstRules)
	w.Provider.MoveTo = chain.FairRules
	w.Step()
	early := w.send(w.Provider, "alice", remit(w.tessel, chain.ProviderID, 25, ""))
	require.Equal(t, transfer.Location{Status: transfer.Returned, Refusal: "destination_on_first_rules"}, w.locate(early))
	require.EqualValues(t, ledgertest.Funds, w.Provider.Balance("alice"))

	w.tessel.MoveTo = chain.AssetRules
	w.Run(2 * chain.Second)
	w.send(w.Provider, "alice", remit(w.tessel, chain.ProviderID, 25, ""))
	w.Step()
	require.EqualValues(t, 25, holds(w.tessel, "bob", chain.ProviderID))
}

func TestASuccessorTakesWhatWaitedForALedgerOnTheFirstRules(t *testing.T) {
	w := newWorld(t, chain.FirstRules)
	w.Provider.MoveTo = chain.AssetRules
	w.Step()
	w.send(w.Provider, "alice", remit(w.tessel, chain.ProviderID, 25, ""))
	w.retire(w.tessel)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.tessel))
	w.Run(2 * chain.Second)
	require.EqualValues(t, 25, holds(heir, "bob", chain.ProviderID))
}
