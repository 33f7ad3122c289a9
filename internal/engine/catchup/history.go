package catchup

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// backfillWindow is small, since old blocks must not crowd out new ones.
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
	for height := top - 1; height > 0 && height+backfillWindow > top; height-- {
		s.asker.askAhead(recordAt(height), holdsBlock(height))
	}
	if got == nil {
		return nil
	}
	record, err := recordOf(head.Domain, got.message.Block)
	if err != nil || record.Certificate.Block != hash {
		s.asker.reject(got)
		return nil //nolint:nilerr // The peer is at fault, not this node.
	}
	if err := s.config.Blocks.Fill(record); err != nil {
		return fmt.Errorf("saving block %d: %w", top, err)
	}
	s.asker.wakeBy(s.asker.now)
	return nil
}
