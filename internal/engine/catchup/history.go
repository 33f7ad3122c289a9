package catchup

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// backfillWindow is small, since old blocks must not crowd out new ones. It counts turns.
const backfillWindow = 4

func serveCandidate(blocks *blockstore.Store, want *wire.WantCandidate) *wire.Message {
	record, err := blocks.Record(want.Height)
	if err != nil || record.Certificate.Block != want.Hash {
		return nil
	}
	return wire.NewCandidate(&record.Header, record.Body)
}

func serveBlock(blocks *blockstore.Store, want wire.WantBlock) *wire.Block {
	answer := &wire.Block{WantBlock: want}
	if want.Part == wire.PartAncestors {
		answer.Body = serveAncestors(blocks, want.Height)
	} else if want.Part == wire.PartSigners {
		header, errHeader := blocks.Header(want.Height)
		signers, errSigners := blocks.Signers(want.Height)
		if errHeader == nil && errSigners == nil {
			answer.Header, answer.Signers = header, signers.Members()
		}
	} else if record, err := blocks.Record(want.Height); err == nil {
		answer.Header, answer.Body = &record.CertifiedHeader, wire.CompactBody(record.Body)
		if want.Part == wire.PartAll {
			answer.Results, answer.Signers = record.Results, record.Signers.Members()
		}
	}
	return answer
}

// recordOf checks that the parts of a block fit its header, and that the set which the header names
// certified it. Whether that header belongs to this chain is left to the caller.
func recordOf(domain chain.Domain, block *wire.Block) (*blockstore.Record, error) {
	signers, err := chain.NewSet(block.Signers)
	if err != nil {
		return nil, err
	}
	header := &block.Header.Header
	if header.Height != block.Height {
		return nil, errors.New("the block is of another height")
	}
	record := &blockstore.Record{CertifiedHeader: *block.Header, Results: block.Results, Signers: signers}
	if block.Part == wire.PartAll {
		var fits bool
		if record.Body, fits = wire.ExpandBody(block.Body, header); !fits || !header.CommitsTo(block.Results) {
			return nil, errors.New("the block's parts do not fit its header")
		}
	}
	return record, block.Header.Verify(domain, signers)
}

// FillIn takes the place of Advance once head is an ended ledger's last block. A node that came to that by a snapshot
// still lacks the blocks before it, and may one day be the only one left. An error is the disk's.
func (s *Sync) FillIn(head *ledger.Head, alarm *pace.Alarm) error {
	if s.config.Snapshots.Damage != nil {
		return nil
	}
	s.asker.head, s.search.heights = head.Height, s.search.heights[:0]
	s.asker.quickBlocks = quickBlocksAfter(head)
	s.asker.begin(alarm.Now)
	defer func() { alarm.Set(s.asker.end()) }()
	if s.config.Blocks.Last() >= head.Height {
		return s.keepHistory(head)
	}
	return s.keepRecord(head.Domain, s.asker.ask(recordAt(head.Height), holdsBlock(head.Height)), head.Hash, s.config.Blocks.Append)
}

func (s *Sync) keepHistory(head *ledger.Head) error {
	return errors.Join(s.backfill(head), s.keepAncestors(), s.keepCertificates(head))
}

// backfill fetches the blocks that the log lacks below its end, newest first, so that each is
// proven by the parent hash of the one above. It mends damaged blocks too, also above a head whose replay
// has stopped, since a peer may be waiting for what this node holds below them.
func (s *Sync) backfill(head *ledger.Head) error {
	top, hash, missing := s.config.Blocks.Missing()
	if !missing {
		return nil
	}
	got := s.asker.ask(recordAt(top), holdsBlock(top))
	if got == nil {
		s.seek(recordAt(top))
	}
	for height := top - 1; height > 0 && height+uint64(s.asker.window(backfillWindow, backfillWindow)) > top; height-- {
		s.asker.askAhead(recordAt(height), holdsBlock(height))
	}
	return s.keepRecord(head.Domain, got, hash, s.config.Blocks.Fill)
}

// keepRecord saves the block of an answer, if one has come and has that hash.
func (s *Sync) keepRecord(domain chain.Domain, got *question, hash chain.Hash, save func(*blockstore.Record) error) error {
	if got == nil {
		return nil
	}
	record, err := recordOf(domain, got.message.Block)
	if err != nil || record.Certificate.Block != hash {
		s.asker.reject(got)
		return nil //nolint:nilerr // The peer is at fault, not this node.
	}
	if err := save(record); err != nil {
		return fmt.Errorf("saving block %d: %w", record.Header.Height, err)
	}
	s.asker.wakeBy(s.asker.now)
	return nil
}
