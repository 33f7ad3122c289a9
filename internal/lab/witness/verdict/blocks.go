package verdict

import (
	"math"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// mustHold reports whether the history has to reach whatever a node showed in this call. In the sweep,
// blocks are still being made while it is copied.
func (e *Evidence) mustHold(s source) bool {
	sweep := int64(math.MaxInt64)
	for _, n := range e.notesOf(record.NoteSweep) {
		sweep = n.start
	}
	return s.end < sweep
}

// oneBlock requires one unbroken chain, of which every header that anyone showed is a part.
func (e *Evidence) oneBlock(f *finding) {
	type slot struct {
		ledger *ledger
		height uint64
	}
	first := map[slot]chain.Hash{}
	for _, l := range e.ledgers {
		parent := digest("genesis", &l.genesis)
		for _, b := range l.blocks {
			f.saw("blocks")
			f.require(b.Parent == parent, "%v block %d does not follow the one before", l, b.Height)
			f.require(b.Time > l.timeAt(b.Height-1), "%v block %d is no later than its parent", l, b.Height)
			f.require(b.Body == b.bodyHash && int(b.TxCount) == len(b.txs), "%v block %d came with another body", l, b.Height)
			parent = digest("header", &b.Header)
			first[slot{l, b.Height}] = parent
		}
	}
	for _, s := range e.headers {
		f.saw("certified headers")
		at, hash := slot{s.ledger, s.Header.Height}, digest("header", &s.Header)
		if _, ok := first[at]; !ok {
			first[at] = hash
		}
		f.require(first[at] == hash, "%v has two blocks at %d: %v, and %v from %v", s.ledger, at.height, first[at], hash, s.source)
		f.require(at.height <= s.ledger.height() || !e.mustHold(s.source), "%v showed block %d, which was lost", s.source, at.height)
		f.require(s.Header.Time <= wallTime(s.end).Add(s.ledger.genesis.Settings.ClockAllowance),
			"%v showed block %d, whose time %v had not come", s.source, at.height, s.Header.Time)
	}
}

func (e *Evidence) certificates(f *finding) {
	for _, s := range e.headers {
		set, known := e.sets[s.Header.Signers]
		if !known && s.Header.Height > s.ledger.height() && !e.mustHold(s.source) {
			continue
		}
		f.saw("certificates")
		f.require(s.Header.Domain == s.ledger.genesis.Domain, "%v showed a header of another ledger", s.source)
		err := verifyCertificate(&s.CertifiedHeader, set)
		f.require(err == nil, "the certificate of %v block %d from %v: %v", s.ledger, s.Header.Height, s.source, err)
	}
	for _, r := range e.rosters {
		if r.height-1 <= r.ledger.height() {
			f.saw("lists of validators")
			f.require(r.set == r.ledger.setAfter(r.height-1), "%v gave another set for block %d", r.source, r.height)
		}
	}
}

// receiptsStand requires that each receipt proves itself and is in the history, and that every node
// that was asked holds that history's results.
func (e *Evidence) receiptsStand(f *finding) {
	for _, r := range e.receipts {
		f.saw("receipts")
		result := canonicalResult(&r.Proven)
		root := climb(leafHash(codec.Encode(&result)), int(r.Index), int(r.header.TxCount)+1, r.Proof)
		f.require(root == r.header.Results, "the receipt of %v from %v does not lead to its header", result.Tx, r.source)
		saved := r.ledger.outcome(result.Tx)
		f.require(saved != nil && r.ledger.places[result.Tx] == place{r.header.Height, int(r.Index)} &&
			saved.Failure == result.Failure && slices.Equal(saved.Events, result.Events),
			"the receipt of %v in block %d from %v does not stand", result.Tx, r.header.Height, r.source)
	}
	for _, c := range e.copies {
		if b := c.ledger.at(c.height); b != nil {
			f.saw("copies of a block's results")
			f.require(c.root == b.Results, "%v holds other results for block %d", c.source, c.height)
		}
	}
}

// atMostOnce covers everyone's transactions, but checks only the signatures of the witness's own.
func (e *Evidence) atMostOnce(f *finding) {
	for _, l := range e.ledgers {
		for _, b := range l.blocks {
			for index, tx := range b.txs {
				f.saw("transactions")
				here, result := place{b.Height, index}, b.results[index]
				f.require(l.places[tx.ID] == here, "%v saved %v again in block %d", l, tx.ID, b.Height)
				f.require(result.Tx == tx.ID, "%v block %d has another's result for %v", l, b.Height, tx.ID)
				f.require(b.Time <= tx.Guard.Expiry && tx.Guard.Expiry <= b.Time.Add(chain.MaxTxLifetime),
					"%v saved %v in block %d, outside its lifetime", l, tx.ID, b.Height)
				if _, sent := e.firstSent[tx.ID]; sent || e.owns(tx.Sender) {
					f.require(sent && isSigned(l.genesis.Network, tx), "%v saved %v, which its sender did not sign", l, tx.ID)
				}
				if tx.After != nil && result.Failure == "" {
					f.saw("successes after another")
					f.require(l.succeededBefore(*tx.After, here), "%v ran %v though %v had not succeeded", l, tx.ID, tx.After)
				}
			}
		}
	}
}

func (l *ledger) succeededBefore(id chain.TxID, p place) bool {
	result := l.outcome(id)
	return result != nil && result.Failure == "" && l.places[id].before(p)
}
