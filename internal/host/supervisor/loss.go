package supervisor

import (
	"errors"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
)

func (s *supervisor) hasLostData(l *ledger) bool {
	return node.HasLostData(s.nodeOf(l).Dir, markerPath(s.Home, l.genesis.Ledger))
}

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
