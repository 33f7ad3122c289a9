// Package closing signs where a retired ledger ended.
//
// Once its ledger is retired, each validator signs a closing: that its newest block is the last. It does so only if it is
// sure that it has committed no later block, and it signs no vote afterwards. Nodes exchange no closings. Each validator's
// supervisor brings its own to the provider, which counts them.
package closing

import (
	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/storage/blockstore"
)

// A Closer holds one node's closings.
type Closer struct {
	Seat   *seat.Seat
	Blocks *blockstore.Store
	// Ask asks peers where they stand.
	Ask func(*height.Height, peerset.Audience)

	call rollCall
	last chain.Hash
	own  []chain.Closing
}

// Of returns the node's closings of a block, one for each of its keys. The caller must not change the list.
func (c *Closer) Of(last chain.Hash) []chain.Closing {
	if last != c.last {
		return nil
	}
	return c.own
}

// Close asks the signer to sign that a retired ledger ends at the head. Of has its answer a moment later, unless it refuses.
// A next block that may be final is finished first, so the caller asks again.
func (c *Closer) Close(h *height.Height) {
	head := h.Parent
	if !c.Seat.Retired() || c.Blocks.Last() != head.Height || c.last == head.Hash {
		return
	}
	isSure := !c.Seat.Restart.HasLostData() && c.Seat.Twin() == "" && h.Final() == nil
	if closed := c.Seat.Signed().Closed; !isSure && (closed == nil || closed.Hash != head.Hash) {
		return
	}
	switch c.choose(h) {
	case closeBelow:
		c.Seat.Finishing = 0
		c.Seat.Pen.Close(seat.Grounds(h), func(own []chain.Closing) { c.last, c.own = head.Hash, own })
	case finish:
		c.Seat.Finishing = h.Number
		c.callRoll(h)
	case wait:
		c.callRoll(h)
	}
}
