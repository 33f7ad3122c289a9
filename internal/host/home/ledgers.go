package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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

// A keptGenesis has a checksum, since most damage leaves JSON that still parses. Older files have none.
type keptGenesis struct {
	chain.Genesis
	Checksum chain.Hash `json:"checksum,omitzero"`
}

// SaveGenesis keeps a verified genesis, so that its ledger's node can start without the provider.
func (h Home) SaveGenesis(genesis *chain.Genesis) error {
	return WriteJSON(h.GenesisPath(genesis.Ledger), keptGenesis{*genesis, genesis.Hash()})
}

// Genesis returns what SaveGenesis kept, unless the file is damaged.
func (h Home) Genesis(id chain.LedgerID) (*chain.Genesis, error) {
	kept, err := ReadJSON[keptGenesis](h.GenesisPath(id))
	switch {
	case errors.Is(err, fs.ErrNotExist) && id == chain.ProviderID && !h.HasNetwork():
		return nil, noNetwork(h)
	case err != nil:
		return nil, err
	case kept.Ledger != id, kept.Checksum != chain.Hash{} && kept.Checksum != kept.Hash(), id == chain.ProviderID && kept.Network != kept.NetworkID():
		return nil, fmt.Errorf("%s is damaged", h.GenesisPath(id))
	}
	return &kept.Genesis, nil
}

// ConsumerIDs lists in order the consumers that have a genesis file, sound or not.
func (h Home) ConsumerIDs() ([]chain.LedgerID, error) {
	entries, err := os.ReadDir(h.Path("genesis"))
	var ids []chain.LedgerID
	for _, entry := range entries {
		number, _ := strconv.ParseUint(strings.TrimSuffix(entry.Name(), ".json"), 10, 32)
		if id := chain.LedgerID(number); id != chain.ProviderID && entry.Name() == filepath.Base(h.GenesisPath(id)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// Ledgers returns the provider's genesis, and then each consumer's in order of id. A consumer's that is
// damaged is left out, so that it stops no other ledger. The provider has a copy.
func (h Home) Ledgers() ([]*chain.Genesis, error) {
	provider, err := h.Genesis(chain.ProviderID)
	if err != nil {
		return nil, err
	}
	ids, err := h.ConsumerIDs()
	if err != nil {
		return nil, err
	}
	all := []*chain.Genesis{provider}
	for _, id := range ids {
		if genesis, err := h.Genesis(id); err == nil && genesis.Network == provider.Network && genesis.Slot != provider.Slot {
			all = append(all, genesis)
		}
	}
	return all, nil
}

func noNetwork(h Home) error {
	return fmt.Errorf("the home %s has no network; start one with `harbor devnet up`, join one with `harbor network join`, or pass --home", h)
}
