package catchup

import (
	"fmt"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// lacksFor is how long a source that lacked some ancestors is not asked for them. Nobody may have
// those that an old program pruned, so lacking them is no failure.
const lacksFor = slowestAnswer / 2

// unprunedPage keeps an answer as cheap as a block, where each header takes a read of its own.
const unprunedPage = 64

// A lack is the highest old header that a source said it does not have.
type lack struct {
	height uint64
	until  time.Duration
}

// covers reports whether a source is still taken to lack a height, and has the asker wake when that ends.
func (l lack) covers(height uint64, a *asker) bool {
	if height > l.height || a.now >= l.until {
		return false
	}
	a.wakeBy(l.until)
	return true
}

func serveAncestors(blocks *blockstore.Store, top uint64) []byte {
	count := light.MaxAncestors
	if top >= blocks.First() {
		count = unprunedPage
	}
	headers, err := blocks.Ancestors(top, count)
	if err != nil {
		return nil
	}
	return codec.Encode(new(light.EncodeAncestors(headers)))
}

// askAncestors returns a page of headers from a link down, once one has come.
func (s *Sync) askAncestors(top light.Link) []chain.Header {
	a := &s.asker
	got := a.ask(request{block: wire.WantBlock{Height: top.Height, Part: wire.PartAncestors}}, func(from *source) bool {
		// A validator gives no news of its height while blocks are on time.
		return !from.lacks.covers(top.Height, a) && top.Height <= max(from.final, a.head)
	})
	if got == nil {
		return nil
	}
	body := got.message.Block.Body
	if len(body) == 0 {
		got.wanted, got.source.lacks = false, lack{top.Height, a.now + lacksFor}
		a.wakeBy(a.now)
		return nil
	}
	var page struct {
		Headers [][]byte `max:"512"`
	}
	var headers []chain.Header
	err := codec.DecodeInto(body, &page)
	if err == nil {
		headers, err = top.Descend(page.Headers)
	}
	if err != nil {
		a.reject(got)
	}
	return headers
}

// keepAncestors fetches the headers of blocks that the node will not get, so that it can link any
// old receipt although it started from a snapshot.
func (s *Sync) keepAncestors() error {
	blocks := s.config.Blocks
	hole, _, missing := blocks.Missing()
	if missing && !s.search.isFor(hole) {
		return nil
	}
	top, missing := blocks.MissingAncestor()
	if !missing {
		return nil
	}
	headers := s.askAncestors(top)
	if headers == nil {
		return nil
	}
	if err := blocks.KeepAncestors(headers); err != nil {
		return fmt.Errorf("saving the headers up to %d: %w", top.Height, err)
	}
	s.pass.nextAt = 0
	s.asker.wakeBy(s.asker.now)
	return nil
}
