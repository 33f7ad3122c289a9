package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

// dropsPerBlock bounds the work of clearing the outbox.
const dropsPerBlock = 64

type outboxEntry struct {
	Before chain.LogEnd
	Report []byte
	// MaturedThrough is the acknowledgement in the last header that did not yet hold the entry.
	MaturedThrough uint64
}

// outbox holds each entry under the number of entries before it.
var outbox = app.NewMap[uint64, outboxEntry]("outbox")

// report appends to the outbox. It is called before the block's own acknowledgement is made.
func (p *progress) report(c *app.Context, report chain.Report) {
	entry := outboxEntry{Before: p.Outbox, Report: codec.Encode(&report), MaturedThrough: p.MaturedThrough}
	outbox.Set(c, p.Outbox.Length, entry)
	p.Outbox = p.Outbox.Append(entry.Report)
}

// dropConsumed forgets the entries that the provider must have read. No packet says so outright. But
// a horizon past an entry's MaturedThrough shows that the provider took the acknowledgement of a
// header that holds the entry, and it takes none before it has consumed that header's outbox.
// That holds only while this ledger holds the horizon, which it may not once it has been given notice.
func (p *progress) dropConsumed(c *app.Context) {
	if p.Retiring && c.Rules >= chain.StrictRules {
		return
	}
	dropped := 0
	for index, entry := range outbox.All(c) {
		if entry.MaturedThrough >= p.Horizon || dropped == dropsPerBlock {
			break
		}
		outbox.Delete(c, index)
		dropped++
	}
}
