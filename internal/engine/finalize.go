package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// A Final describes a block that has just become the head.
type Final struct {
	Head  *ledger.Head
	Round uint32
	// Took is the time from when the round's proposal was due until the block was flushed here. It
	// is 0 for a block that the node only caught up on.
	Took time.Duration
	// LongestWait is the longest that one of the block's transactions spent in this node's pool.
	LongestWait time.Duration
	// Trace is zero if the head came as a snapshot.
	Trace trace.Block
}

// finalize saves the height's block once it has both a commit certificate and a body, and reports
// whether it did.
func (e *Engine) finalize(wake *alarm) bool {
	h := e.height
	commit := h.rules.Final()
	if commit == nil {
		if lock := h.rules.Lock(); lock != nil && h.rules.Leader() == h.rules.Self && h.blocks[lock.Block] == nil {
			e.fetchCandidate(lock.Block, wake)
		}
		return false
	}
	block := h.blocks[commit.Block]
	if block == nil {
		e.fetchCandidate(commit.Block, wake)
		return false
	}
	late, attends := h.rules.Attend(e.takesPart() && e.maySign())
	if err := e.save(block, commit); err != nil {
		e.fail(err)
		return true
	}
	final := Final{Head: e.Head(), Round: commit.Round, Trace: e.traceOf(&block.Header, commit.Round)}
	if h.round.transfer != nil && commit.Round == h.round.Round {
		final.Took = max(e.now()-h.rules.RoundStart(), 0)
	}
	final.LongestWait = e.sweepTxs()
	e.config.OnFinal(final)
	if attends {
		e.sign(late)
	}
	e.patience = consensus.NextPatience(e.patience, final.Took)
	e.announce()
	e.afterBlock()
	e.enterHeight()
	return true
}

// traceOf completes the record of a block that has just been saved.
func (e *Engine) traceOf(header *chain.Header, round uint32) trace.Block {
	h := e.height
	t := h.round.trace
	if round != h.round.Round {
		t = trace.Block{}
	}
	t.Height, t.Round, t.Leader = header.Height, round, h.set.Members()[h.rules.Schedule.Leader(round)].Name
	t.Txs, t.Stamp, t.Entered, t.Due, t.Final = int(header.TxCount), header.Time, h.entered, h.due, e.config.Clock.Now()
	return t
}

// save runs a final block if it is not the one last run, flushes it, and makes it the head.
func (e *Engine) save(block *chain.Block, commit *chain.Certificate) error {
	h, number := e.height, block.Header.Height
	if h.executed == nil || h.executed.Hash != commit.Block {
		executed, err := e.execute(block, ledger.Trust{Certified: true})
		if err != nil {
			return fmt.Errorf("this node disagrees with certified block %d, so its program differs from the quorum's; "+
				"install the version that they run: %w", number, err)
		}
		e.addCandidate(block, executed)
	}
	err := e.blocks.Append(&blockstore.Record{
		CertifiedHeader: chain.CertifiedHeader{Header: block.Header, Certificate: *commit},
		Body:            block.Body, Results: h.executed.Results, Signers: h.set,
	})
	if err != nil {
		return fmt.Errorf("saving block %d: %w", number, err)
	}
	e.machine.Commit(h.executed)
	e.upkeep.noteHorizon(h.executed)
	h.executed, e.commit = nil, commit
	return nil
}

// announce tells followers and standby validators of a new block, since they see no votes.
func (e *Engine) announce() {
	if e.standing.behind || e.Head().Height < e.blocks.Last() {
		return
	}
	var status []byte
	for _, l := range e.links.all {
		if l.seat(e.height.set) < 0 {
			if status == nil {
				status = wire.Encode(&wire.Message{Status: e.ownStatus(false)})
			}
			e.config.Network.Send(l.id, status)
		}
	}
}

// feeCheckAfter spares the transactions that are merely queued a second look at their sender's funds.
const feeCheckAfter = 5 * time.Second

// sweepTxs drops the transactions that are saved or expired, and returns the longest wait of the saved.
// It also drops those whose fee can no longer be paid, or one fee would buy any amount of the pool.
func (e *Engine) sweepTxs() (longest time.Duration) {
	head, now := e.Head(), e.now()
	admit, done := e.admitNow()
	defer done()
	gone := e.txs.Remove(func(tx *chain.Tx) bool {
		if !e.machine.Saved(tx.ID) {
			return tx.Guard.Expiry <= head.Time ||
				head.Terms.Fee > 0 && now-e.txs.Arrival(tx.ID) >= feeCheckAfter && errors.Is(admit(tx), ledger.ErrFeeTooLow)
		}
		longest = max(longest, now-e.txs.Arrival(tx.ID))
		return true
	})
	e.forwarding.afterBlock(gone, head)
	return longest
}

// afterBlock does the chores that can wait until clients have their receipts.
func (e *Engine) afterBlock() {
	head := e.Head()
	e.deliveries.Keep(e.tryDelivery)
	if self := e.signer.Seat(head.Signers); self >= 0 && slices.Contains(head.Absent, head.Signers.Members()[self].Name) {
		e.standing.missed++
	} else {
		e.standing.missed = 0
	}
	e.considerSnapshot()
	e.considerPruning()
}

// catchUp finds the current height's block in the node's own log or among its peers, or else a
// snapshot that is far ahead. It reports whether it found either.
func (e *Engine) catchUp(wake *alarm) bool {
	h := e.height
	if !h.logRead && h.rules.Number <= e.blocks.Last() {
		h.logRead = true
		// A block that is absent or damaged comes from peers instead.
		if record, err := e.blocks.Record(h.rules.Number); err == nil && record.Header.Parent == e.Head().Hash {
			h.rules.OnCertificate(&record.Certificate, e.now())
			e.addCandidate(&chain.Block{Header: record.Header, Body: record.Body}, nil)
			return true
		}
	}
	found, at, err := e.sync.Advance(e.Head(), h.round.transfer != nil, e.now())
	wake.set(at)
	switch {
	case err != nil:
		e.fail(err)
	case found.Block != nil:
		e.config.Work.VoteSignatures.Add(uint64(len(found.Header.Certificate.Signatures)))
		h.tally.AddCertificate(&found.Header.Certificate)
		if final := h.rules.Final(); final != nil && final.Block != found.Header.Certificate.Block {
			e.fail(fmt.Errorf("two blocks are certified at height %d: over a third of the power is faulty", final.Height))
		}
		e.accept(&found.Header.Certificate)
		e.addCandidate(found.Block, nil)
	case found.State != nil:
		e.adopt(found.State, found.Header)
	default:
		return false
	}
	return true
}
