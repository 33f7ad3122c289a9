package roundblock

import (
	"harbor/internal/engine/job"
	"harbor/internal/p2p/compact"
	"harbor/internal/storage/blockstore"
)

// A Past is the recent blocks, to which the parts of the next one may refer.
type Past struct {
	blocks  *blockstore.Store
	history *compact.History
	// index is how this node finds things in the history as leader. It is nil while a job has it.
	index *compact.Index
}

// NewPast returns a past that reads from the log whatever it has not been given. It needs a Reset.
func NewPast(blocks *blockstore.Store) *Past { return &Past{blocks: blocks, index: new(compact.Index)} }

// Reset starts afresh after the block at a height.
func (p *Past) Reset(height uint64) { p.history = compact.HistoryAt(height) }

// Add takes the body of the next final block.
func (p *Past) Add(body []byte) { p.history = p.history.With(body) }

// PrepareToLead has a job index the recent blocks, if they are many.
func (p *Past) PrepareToLead(background job.Runner) {
	if index := p.index; index != nil && index.Of(p.history).Lags() {
		p.index = nil
		background(index.CatchUp, func() { p.index = index })
	}
}

// finder returns what a leader's parts may refer to. After a skipped round that is nothing, so a
// ledger goes on even if many of its validators lack the recent blocks.
func (p *Past) finder(round uint32) compact.Finder {
	if round > 0 || p.index == nil {
		return nil
	}
	return p.index.Of(p.history)
}

// savedBody returns a block's body from the log, or nil. It may be called on any goroutine.
func (p *Past) savedBody(height uint64) []byte {
	record, err := p.blocks.Record(height)
	if err != nil {
		return nil
	}
	return record.Body
}
