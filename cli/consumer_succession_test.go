package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func TestASuccessorWithoutABlockCanBeTakenOverFromTheFileThatItBeganWith(t *testing.T) {
	domain, retired := chain.Domain{Network: chain.Hash{1}, Ledger: 2}, &provider.Ledger{ID: 2, FirstState: chain.Hash{7}}
	began := export{FirstState: retired.FirstState, network: domain.Network, reading: reading{LedgerID: 1, Height: 58}}

	file := began
	require.NoError(t, file.tieTo(domain, retired))
	require.Zero(t, file.Height, "58 is a height of ledger 1")

	file = began
	file.FirstState = chain.Hash{8}
	require.ErrorContains(t, file.tieTo(domain, retired), "not an export of")

	file, retired.ReportedHeight = began, 1
	require.ErrorContains(t, file.tieTo(domain, retired), "not an export of")
}
