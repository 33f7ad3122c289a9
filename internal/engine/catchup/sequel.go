package catchup

import (
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
)

// mostSequelSignatures bounds the time for which Sequel keeps the engine from its links.
const mostSequelSignatures = 2048

func isAny(*source) bool { return true }

// firstMissing returns the first block after a height that has not come, or 0 if all have up to a full one.
func (s *Sync) firstMissing(after uint64) uint64 {
	for height := after + 1; ; height++ {
		got := s.asker.want(recordAt(height), isAny)
		if got == nil {
			return height
		}
		// A compact body begins with its attendance too.
		if block := got.message.Block; !(&chain.Block{Header: block.Header.Header, Body: block.Body}).IsQuick() {
			return 0
		}
	}
}

// HasRestOfTurn reports whether the sequel of a height can grow no longer.
func (s *Sync) HasRestOfTurn(height uint64) bool { return s.firstMissing(height) == 0 }

// awaitsSequel reports whether more of it is about to come. A block that missed the flush would need one of its own, so
// the requests that went out on reaching the head get their round trip.
func (s *Sync) awaitsSequel(head *ledger.Head) bool {
	if !s.hold.WithResults {
		return false
	}
	next := recordAt(s.firstMissing(head.Height + 1))
	return s.asker.has(func(q *question) bool {
		return q.request == next && isAwaited(q) && q.source.isValidator() && q.source.proven && q.askedAt <= s.behindSince
	})
}

// Sequel returns the quick blocks after a final header that have come whole, and that the same validators have certified.
// They can share its flush. A full block ends them, since a validator can attend none that is already in its log.
func (s *Sync) Sequel(header *chain.Header) (sequel []*blockstore.Record) {
	for signatures := 0; s.hold.WithResults && header.NextSigners == header.Signers && signatures < mostSequelSignatures; {
		got := s.asker.want(recordAt(header.Height+1), isAny)
		if got == nil {
			break
		}
		// A false answer is rejected once its height has come.
		record, err := recordOf(s.config.Domain, got.message.Block)
		if err != nil || record.Header.Parent != header.Hash() || record.Header.Signers != header.Signers ||
			!(&chain.Block{Header: record.Header, Body: record.Body}).IsQuick() {
			break
		}
		sequel, header = append(sequel, record), &record.Header
		signatures += len(record.Certificate.Signatures)
	}
	return sequel
}
