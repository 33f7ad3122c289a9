package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client/transfers"
)

func TestARefusedDecreeAsksOnlyForWhatItsDestinationLacks(t *testing.T) {
	describe := func(has uint32) string {
		return describeDestination(app.Destination{Ledger: 2, Allowed: true, Refusal: "state_full"},
			&app.CurrencyReport{SentAgain: []chain.LedgerID{2}}, func(rules uint32) bool { return has < rules })
	}
	require.Contains(t, describe(chain.ProvenRules), "takes version 6")
	require.NotContains(t, describe(chain.GuardedRules), "version")
	require.NotContains(t, describe(chain.GuardedRules), "tab account")
	require.NotContains(t, describe(chain.NewestRules), "version")
	require.Contains(t, describe(chain.NewestRules), "tab account")
}

func TestATransferThatMeetsAFullTabNamesTheAccountOfItsLine(t *testing.T) {
	ofSuccessor := transferReport{Progress: transfers.Progress{Refusal: "origin_tab_full"}, LedgerID: 9, origin: 3}
	require.Contains(t, ofSuccessor.describeRefusal(), chain.TabAccount(3).String())
}
