package supervisor

import (
	"errors"
	"math"
	"slices"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
)

// markEarlierRuns gives a marker to each ledger whose folder is gone from a home that was last run by a release
// without markers. That release started a node for every genesis that it kept. Each node calls this before it
// starts, since the provider's own marker ends the chance.
func markEarlierRuns(h home.Home, config *Config) error {
	known, err := h.Ledgers()
	if err != nil || !node.RanUnmarked(config.Node(h, known[0]).Dir, markerPath(h, chain.ProviderID)) {
		return err
	}
	for _, genesis := range known {
		if !node.HoldsData(config.Node(h, genesis).Dir) {
			err = errors.Join(err, node.WriteMarker(markerPath(h, genesis.Ledger)))
		}
	}
	return err
}

// HasLostData reports whether the validator's node of a ledger has lost its data, and has not got over that.
func (c *Config) HasLostData(h home.Home, id chain.LedgerID) bool {
	genesis, err := h.Genesis(id)
	return err == nil && node.LostDataSince(c.Node(h, genesis).Dir, markerPath(h, id), math.MaxUint64)
}

// RanAsSeat reports whether the validator's node of a ledger is the one that would have signed after a block, with a
// seat's key. A host that has taken over from another never had that key, and knows nothing of what it signed.
func (c *Config) RanAsSeat(h home.Home, id chain.LedgerID, last chain.Hash, key chain.PublicKey) bool {
	numbers, _ := signingKeyNumbers(h) // A key that cannot be read shows nothing.
	holdsKey := slices.ContainsFunc(numbers, func(number int) bool {
		held, err := home.ReadKey(signingKeyPath(h, number))
		return err == nil && held.Public() == key
	})
	genesis, err := h.Genesis(id)
	return err == nil && (holdsKey || node.HasClosed(c.Node(h, genesis).Dir, last))
}
