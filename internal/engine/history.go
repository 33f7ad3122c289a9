package engine

import (
	"slices"

	"harbor/internal/p2p/compact"
)

// finder returns what this leader's parts may refer to. After a skipped round that is nothing, so a
// ledger goes on even if many of its validators lack the recent blocks.
func (e *Engine) finder() compact.Finder {
	if e.height.round.Round > 0 || e.index == nil {
		return nil
	}
	return e.index.Of(e.history)
}

// prepareIndex has a job read the recent blocks before this validator's turn to lead, if they are many.
func (e *Engine) prepareIndex() {
	h, index := e.height, e.index
	leadsSoon := h.rules.Leader() == h.rules.Self || slices.Contains(h.forecast[0], h.rules.Self)
	if leadsSoon && !e.claims.Behind && index != nil && index.Of(e.history).Lags() {
		e.index = nil
		e.config.Background(index.CatchUp, func() { e.index = index })
	}
}

// savedBody returns a block's body from the log, or nil. It may be called on any goroutine.
func (e *Engine) savedBody(height uint64) []byte {
	record, err := e.blocks.Record(height)
	if err != nil {
		return nil
	}
	return record.Body
}
