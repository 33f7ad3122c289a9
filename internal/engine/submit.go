package engine

import (
	"errors"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
)

// A Batch is transactions on their way in. It goes through Screen, Verify and Admit in turn. The
// steps are apart so that the costly one, Verify, needs no hold on the engine, and is spared
// whatever would be refused anyway.
type Batch struct {
	// Admissions has one answer for each transaction, and is complete after Admit.
	Admissions []Admission
	txs        []*chain.Tx
	work       *trace.Work
}

// ParseBatch decodes transactions, which keep raw.
func ParseBatch(network chain.Hash, raw [][]byte) *Batch {
	b := &Batch{Admissions: make([]Admission, len(raw)), txs: make([]*chain.Tx, len(raw)), work: new(trace.Work)}
	for i := range raw {
		var err error
		if b.txs[i], err = chain.ParseTx(network, raw[i]); err != nil {
			b.Admissions[i].Err = refuse(RefusedMalformed, "%v", err)
		} else {
			b.Admissions[i].ID = b.txs[i].ID
		}
	}
	return b
}

// filter puts each transaction that still stands to a test.
func (b *Batch) filter(test func(*chain.Tx) *Refusal) {
	for i, tx := range b.txs {
		if b.Admissions[i].Err == nil {
			b.Admissions[i].Err = test(tx)
		}
	}
}

var refusalCodes = []struct {
	cause error
	code  string
}{
	{ledger.ErrWrongLedger, RefusedLedger}, {ledger.ErrExpired, RefusedExpired},
	{ledger.ErrExpiryTooFar, RefusedExpiryTooFar}, {ledger.ErrFeeTooLow, RefusedFee},
	{ledger.ErrUnknownSender, RefusedUnknownSender}, {ledger.ErrOperation, RefusedOperation},
}

// Screen refuses what no block could hold, and what the pool has no room for.
func (e *Engine) Screen(b *Batch) {
	b.work = e.config.Work
	b.work.TxsParsed.Add(uint64(len(b.txs)))
	closed := e.closedToTxs()
	admit, done := e.admitNow()
	defer done()
	b.filter(func(tx *chain.Tx) *Refusal {
		if e.machine.Saved(tx.ID) {
			return nil
		}
		if closed != nil {
			return closed
		}
		err := admit(tx)
		// The transaction that must come first may be the one that funds this sender.
		if err == nil || tx.After != nil && e.txs.Has(*tx.After) && errors.Is(err, ledger.ErrUnknownSender) {
			return e.roomFor(tx)
		}
		for _, known := range refusalCodes {
			if errors.Is(err, known.cause) {
				return refuse(known.code, "%v", err)
			}
		}
		return refuse(RefusedMalformed, "%v", err)
	})
}

func (e *Engine) admitNow() (admit func(*chain.Tx) error, done func()) {
	return e.machine.Admit(e.Head().Time+1, e.blockTime().Add(e.Head().Settings.ClockAllowance))
}

func (e *Engine) closedToTxs() *Refusal {
	switch head := e.Head(); {
	case e.stopped() || !e.CaughtUp():
		return refuse(RefusedCatchingUp, "this node is at block %d and has not caught up; try another, or again shortly", head.Height)
	case head.Retiring && e.blockTime() > head.RetireAt:
		return refuse(RefusedHalted, "%s is halted for good: it was retired at %v", e.config.Genesis.Name, head.RetireAt)
	case e.halted():
		return refuse(RefusedHalted, "%s is halted: its lease ran out at %v with no update from the provider; "+
			"it resumes when a relay brings one, unless the provider has retired it; "+
			`to find out, send a provider node the query "ledger" with {"id": %d}`,
			e.config.Genesis.Name, head.LeaseEnd, e.config.Genesis.Ledger)
	default:
		return nil
	}
}

var refusedPoolFull = refuse(RefusedPoolFull,
	"this node's pool is full, or this sender has its share of it; send again after the next block")

func (e *Engine) roomFor(tx *chain.Tx) *Refusal {
	if !e.txs.HasRoom(tx) {
		return refusedPoolFull
	}
	return nil
}

// Verify refuses the transactions with a bad signature.
func (b *Batch) Verify() {
	var standing []*chain.Tx
	var places []int
	for i, tx := range b.txs {
		if b.Admissions[i].Err == nil {
			standing, places = append(standing, tx), append(places, i)
		}
	}
	for _, bad := range verifyTxs(b.work, standing) {
		b.Admissions[places[bad]].Err = refuse(RefusedSignature, "the signature is bad, or was made for another network")
	}
}

// Admit pools the transactions that still stand, and sends them on toward a leader.
func (e *Engine) Admit(b *Batch) {
	e.pool(b)
	e.advance()
}

func (e *Engine) pool(b *Batch) {
	b.filter(func(tx *chain.Tx) *Refusal {
		if e.machine.Saved(tx.ID) || e.txs.Add(tx, e.now()) {
			return nil
		}
		return refusedPoolFull
	})
}

// Pending reports whether a transaction waits in this node's pool.
func (e *Engine) Pending(id chain.TxID) bool { return e.txs.Has(id) }
