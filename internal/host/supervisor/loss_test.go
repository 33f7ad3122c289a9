package supervisor

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node"
	"harbor/light"
)

func TestAFolderThatWasLostBeforeTheUpgradeCountsAsLost(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill", "tessel"}})
	provider, quill, tessel := n.Provider.Genesis, n.Consumer("quill").Genesis, n.Consumer("tessel").Genesis
	checkpoint, err := light.CheckpointOf(provider)
	require.NoError(t, err)
	lostAmong := func(files map[*chain.Genesis][]string) (lost []string) {
		h, config := home.Home(t.TempDir()), &Config{Name: "v0", Data: DefaultData}
		require.NoError(t, h.SetProfile(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}))
		require.NoError(t, os.Mkdir(h.Path("signing"), 0o700))
		all := []*chain.Genesis{provider, quill, tessel}
		for _, genesis := range all {
			require.NoError(t, h.SaveGenesis(genesis))
			for _, name := range files[genesis] {
				require.NoError(t, home.WriteFile(filepath.Join(config.Node(h, genesis).Dir, name), []byte{1}))
			}
		}
		// The home has no signing key, which is missed only after the markers are written.
		_, _ = Site{Home: h, Log: slog.New(slog.DiscardHandler)}.Validator(provider, config)
		for _, genesis := range all {
			if node.LostDataSince(config.Node(h, genesis).Dir, markerPath(h, genesis.Ledger), math.MaxUint64) {
				lost = append(lost, genesis.Name)
			}
		}
		return lost
	}
	require.Equal(t, []string{"quill"}, lostAmong(map[*chain.Genesis][]string{provider: {"votes"}, tessel: {"votes"}}))
	require.Empty(t, lostAmong(nil), "a new home")
	require.Empty(t, lostAmong(map[*chain.Genesis][]string{provider: {"votes", "whole"}}), "a home that has run under this release")
}
