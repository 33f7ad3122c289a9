package roundblock

import (
	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/p2p/compact"
	"harbor/internal/storage/blockstore"
)

// A Past is the recent blocks, to which the parts of a new one may refer. Those end before its parent, so a part can
// be written and read while the parent is undecided, and its leader has a whole height in which to index them.
type Past struct {
	blocks *blockstore.Store
	// newest ends at the newest final block, and older one block earlier.
	newest, older *compact.History
	// index is how this node finds things in them as leader, or nil until it needs to.
	index *compact.Index
	// indexed is the height up to which it has been given them, and busyAt that of the newest with transactions.
	indexed, busyAt uint64
	isIndexing      bool
}

// NewPast returns a past that reads from the log whatever it has not been given. It needs a Reset.
func NewPast(blocks *blockstore.Store) *Past { return &Past{blocks: blocks} }

// Reset starts afresh after the block at a height.
func (p *Past) Reset(height uint64) {
	p.newest, p.older = compact.HistoryAt(height), compact.HistoryAt(max(height, 1)-1)
}

// Add takes the next final block.
func (p *Past) Add(block *chain.Block) {
	p.newest, p.older = p.newest.With(block.Body), p.newest
	if block.Header.TxCount > 0 {
		p.busyAt = block.Header.Height
	}
}

// PrepareToLead has a job index the blocks to which that of a height may refer.
func (p *Past) PrepareToLead(height uint64, background job.Runner) {
	history := p.before(height)
	if p.isIndexing || min(p.busyAt, history.Height()) <= p.indexed {
		return
	}
	if p.index == nil {
		p.index = compact.NewIndex()
	}
	index := p.index
	p.indexed, p.isIndexing = history.Height(), true
	background(func() { index.Read(history) }, func() { p.isIndexing = false })
}

// before returns the history for the block of a height, which is empty unless that is one of the next two.
func (p *Past) before(height uint64) *compact.History {
	for _, history := range []*compact.History{p.older, p.newest} {
		if history.Height()+2 == height {
			return history
		}
	}
	return compact.HistoryAt(0)
}

// lengthen keeps what a job has read from the log.
func (p *Past) lengthen(read *compact.History) {
	p.newest, p.older = p.newest.OrLonger(read), p.older.OrLonger(read)
}

// finder returns what a leader's parts may refer to. After a skipped round that is nothing, so a
// ledger goes on even if many of its validators lack the recent blocks.
func (p *Past) finder(at chain.Position) compact.Finder {
	if at.Round > 0 || p.index == nil {
		return nil
	}
	return p.index.In(p.before(at.Height))
}

// savedBody returns a block's body from the log, or nil. It may be called on any goroutine.
func (p *Past) savedBody(height uint64) []byte {
	record, err := p.blocks.Record(height)
	if err != nil {
		return nil
	}
	return record.Body
}
