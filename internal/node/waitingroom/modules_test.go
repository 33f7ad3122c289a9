package waitingroom

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func TestAFloodOfLaunchesPushesOutNoModuleThatIsBackedOrBetterPaidFor(t *testing.T) {
	var listed []provider.ModuleLedger
	add := func(l provider.Ledger) chain.Hash {
		module := chain.Module{Hash: chain.Hash{byte(len(listed)), 1}, Bytes: chain.MaxModuleBytes}
		l.SetPower = 9
		listed = append(listed, provider.ModuleLedger{Ledger: l, Code: provider.Code{Modules: []chain.Module{module}}})
		return module.Hash
	}
	for range 50 {
		add(provider.Ledger{State: provider.StateLaunching, Deposit: 1})
	}
	waiting := []chain.Hash{
		add(provider.Ledger{State: provider.StateLaunching, Deposit: 2}),
		add(provider.Ledger{State: provider.StateLaunching, Approvals: []string{"self"}}),
		add(provider.Ledger{State: provider.StateLaunching, ApprovedPower: 4}),
	}
	late, retired := add(provider.Ledger{State: provider.StateLaunching, Deposit: 1}), add(provider.Ledger{State: provider.StateRetired})

	places := PlaceModules(listed, "self")
	require.Len(t, places, waitingModules+3)
	require.False(t, places.Has(late))
	require.True(t, places[retired].Approved)
	for _, hash := range waiting {
		require.Equal(t, Place{Bytes: chain.MaxModuleBytes}, places[hash])
	}
}
