package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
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

func TestAnExportFromBeforeTheFirstBlockBindsASuccessorToThatHeight(t *testing.T) {
	domain, retired := chain.Domain{Network: chain.Hash{1}, Ledger: 2}, &provider.Ledger{ID: 2}
	tree, err := firststate.Build(nil)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, writeExport(path, tree.Pin(), exportNote{Domain: domain}))
	file, err := readExport(path)
	require.NoError(t, err)
	require.NoError(t, file.tieTo(domain, retired))
	require.True(t, file.isFirstState, "else the launch may claim any height")

	retired.ReportedHeight = 1
	require.ErrorContains(t, file.tieTo(domain, retired), "before its first block")
	ended := *retired
	forgetPast(&provider.End{By: provider.EndedByVote}, &ended)
	require.NoError(t, file.tieTo(domain, &ended), "the block that the provider has read was given up")

	earlier := export{network: domain.Network, reading: reading{LedgerID: domain.Ledger}}
	require.NoError(t, earlier.tieTo(domain, retired), "an earlier release's file gives no height")
	require.False(t, earlier.isFirstState)
}
