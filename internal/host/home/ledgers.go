package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"harbor/chain"
)

// States returns the folder of first states, in which each file is named by its root.
func (h Home) States() string { return h.Path("states") }

// StatePath returns the file of the first state with that root, which may be absent.
func (h Home) StatePath(root chain.Hash) string { return h.Path("states", root.String()) }

// HasState reports whether the home holds the first state with that root.
func (h Home) HasState(root chain.Hash) bool {
	_, err := os.Stat(h.StatePath(root))
	return err == nil
}

// GenesisPath returns the file of a ledger's genesis, which may be absent.
func (h Home) GenesisPath(id chain.LedgerID) string {
	return h.Path("genesis", fmt.Sprintf("%d.json", id))
}

// SaveGenesis keeps a verified genesis, so that its ledger's node can start without the provider.
func (h Home) SaveGenesis(genesis *chain.Genesis) error {
	return WriteJSON(h.GenesisPath(genesis.Ledger), genesis)
}

// Genesis returns what SaveGenesis kept.
func (h Home) Genesis(id chain.LedgerID) (*chain.Genesis, error) {
	genesis, err := ReadJSON[chain.Genesis](h.GenesisPath(id))
	if errors.Is(err, fs.ErrNotExist) && id == chain.ProviderID {
		return nil, noNetwork(h)
	}
	return genesis, err
}

// Ledgers returns every genesis that was kept, in order of id. The provider's comes first.
func (h Home) Ledgers() ([]*chain.Genesis, error) {
	if _, err := h.Genesis(chain.ProviderID); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(h.Path("genesis"))
	if err != nil {
		return nil, err
	}
	var all []*chain.Genesis
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".json") {
			continue
		}
		genesis, err := ReadJSON[chain.Genesis](h.Path("genesis", entry.Name()))
		if err != nil {
			return nil, err
		}
		all = append(all, genesis)
	}
	slices.SortFunc(all, func(a, b *chain.Genesis) int { return int(a.Ledger) - int(b.Ledger) })
	return all, nil
}

func noNetwork(h Home) error {
	return fmt.Errorf("the home %s has no network; start one with `harbor devnet up`, join one with `harbor network join`, or pass --home", h)
}
