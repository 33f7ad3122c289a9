package catchup

import (
	"fmt"
	"math"
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

const (
	certificateWindow = 8
	// segmentEvery spaces the segments that a pass looks at, since each may take a read.
	segmentEvery = 10 * time.Millisecond
	// skipAfter is how long a certificate may fail to come before it is left to the next pass.
	skipAfter = pace.GiveUpAfter
)

// A pass goes down the pruned heights as far as the horizon, and fetches the certified headers that the node
// lacks. Evidence and relays need those, and they would be lost once every pruning node had replaced its disk.
type pass struct {
	// missing are the heights of one segment that are still to come, and fetched those that are still to be stored.
	missing []light.Link
	fetched []*blockstore.Record
	// next is the top of the following segment, or 0 at the end of a pass, and nextAt when to look at it.
	next   uint64
	nextAt time.Duration
	// skip is how many heights were last passed over because nobody gave them. It doubles, so a pass always ends.
	skip       uint64
	progressAt time.Duration
	// hasLacked says that this pass has found something absent, and wasWhole that the last found nothing, nor this one so far.
	hasLacked, wasWhole bool
}

func (s *Sync) keepCertificates(head *ledger.Head) error {
	p, a := &s.pass, &s.asker
	if len(p.missing) == 0 && len(p.fetched) == 0 && a.now >= p.nextAt {
		s.nextSegment()
	}
	if len(p.missing) > 0 {
		s.askCertificates(head)
	}
	if len(p.fetched) > 0 && (len(p.missing) == 0 || p.skip > 0) {
		kept, err := s.config.Blocks.KeepCertificates(p.fetched)
		if err != nil {
			return fmt.Errorf("saving the certificate of block %d: %w", p.fetched[0].Header.Height, err)
		}
		if kept {
			p.fetched = nil
		}
		a.wakeBy(a.now + segmentEvery)
	}
	// A new pass waits for the next block or message, so that a node with nothing to fetch sets no alarm.
	if len(p.missing) == 0 && p.next > 0 {
		a.wakeBy(max(p.nextAt, a.now+segmentEvery))
	}
	return nil
}

// HoldsHistory reports whether the node has every block, header and certificate that it is meant to keep, so that another's disk may go.
func (s *Sync) HoldsHistory() bool {
	blocks := s.config.Blocks
	first := blocks.First()
	return s.pass.wasWhole && first > 0 && blocks.IsPruned(first-1)
}

func (s *Sync) nextSegment() {
	p, now := &s.pass, s.asker.now
	if p.next == 0 {
		p.next, p.skip, p.hasLacked = math.MaxUint64, 0, false
	}
	_, lacksHeaders := s.config.Blocks.MissingAncestor()
	p.missing, p.next = s.config.Blocks.MissingCertificates(p.next)
	p.hasLacked = p.hasLacked || lacksHeaders || len(p.missing) > 0
	p.wasWhole = !p.hasLacked && (p.wasWhole || p.next == 0)
	if p.progressAt, p.nextAt = now, now+segmentEvery; p.next == 0 {
		p.nextAt = now + pace.AskEvery
	}
}

func (s *Sync) askCertificates(head *ledger.Head) {
	p, a := &s.pass, &s.asker
	var got *question
	for i, link := range p.missing[:min(len(p.missing), certificateWindow)] {
		want := request{block: wire.WantBlock{Height: link.Height, Part: wire.PartSigners}}
		suits := func(from *source) bool { return !from.lacksCertificates.covers(link.Height, a) }
		if i == 0 {
			got = a.ask(want, suits)
		} else {
			a.askAhead(want, suits)
		}
	}
	top := p.missing[0]
	switch {
	case got != nil:
		record, err := recordOf(head.Domain, got.message.Block)
		if err != nil || record.Certificate.Block != top.Hash {
			a.reject(got)
			return
		}
		p.missing, p.fetched, p.skip, p.progressAt = p.missing[1:], append(p.fetched, record), 0, a.now
		a.wakeBy(a.now)
	case a.now >= p.progressAt+skipAfter:
		for _, from := range a.sources {
			from.lacksCertificates = lack{}
		}
		p.skip, p.progressAt = max(2*p.skip, 1), a.now
		below := top.Height - min(p.skip, top.Height)
		p.missing, p.next = slices.DeleteFunc(p.missing, func(link light.Link) bool { return link.Height > below }), min(p.next, below)
		a.wakeBy(a.now)
	default:
		a.wakeBy(p.progressAt + skipAfter)
	}
}
