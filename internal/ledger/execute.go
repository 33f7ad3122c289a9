package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
)

// ErrDiverged means that a block is well formed, but running it gives another header than its own.
var ErrDiverged = errors.New("running the block gives another result than its header states")

// Trust says which signatures of a block need no check. The zero value checks them all.
type Trust struct {
	// Certified is for a block with a certificate: a quorum has checked its signatures.
	Certified bool
	// Checked reports the votes in the attendance that the caller has verified before.
	Checked func(*chain.Vote) bool
	// Txs are transactions whose signatures the caller has verified, and that may start the block.
	Txs []*chain.Tx
	// Begun is a block with checked attendance, which may be this one as far as Txs. Execute ends it.
	Begun *Building
}

// Execute checks that a block validly follows the head, and runs it.
func (m *Machine) Execute(block *chain.Block, trust Trust) (*Executed, error) {
	defer func() {
		if trust.Begun != nil {
			trust.Begun.Discard()
		}
	}()
	if block.Header.Parent != m.head.Hash {
		return nil, errors.New("the block does not follow the newest final one")
	}
	body, err := chain.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	txs := make([]*chain.Tx, len(body.Txs))
	checked := 0
	for i, raw := range body.Txs {
		if i == checked && i < len(trust.Txs) && bytes.Equal(raw, trust.Txs[i].Raw) {
			txs[i] = trust.Txs[i]
			checked++
		} else if txs[i], err = chain.ParseTx(m.head.Domain.Network, raw); err != nil {
			return nil, err
		}
	}
	signaturesHold := func() bool { return true }
	if !trust.Certified {
		signaturesHold = verifyInBackground(txs[checked:])
	}
	executed := trust.Begun.become(block, txs[checked:])
	if trust.Begun = nil; executed == nil {
		x := m.newExecution(block.Header.Time)
		if executed, err = x.replay(block, body, txs, trust); err != nil {
			x.draft.Discard()
		}
	}
	if !signaturesHold() {
		if err == nil {
			executed.Discard()
		}
		return nil, errors.New("a transaction has a bad signature")
	}
	return executed, err
}

// become finishes a block with the rest of its transactions, and returns it only if it is the one wanted.
// Whatever Build makes is valid.
func (b *Building) become(wanted *chain.Block, rest []*chain.Tx) *Executed {
	if b == nil {
		return nil
	}
	b.Add(rest)
	executed, err := b.Finish()
	if err != nil || executed.Block.Header != wanted.Header || !bytes.Equal(executed.Block.Body, wanted.Body) {
		b.Discard()
		return nil
	}
	return executed
}

// CheckAttendance verifies the signatures in the next block's attendance.
func (m *Machine) CheckAttendance(attendance *chain.Certificate, trust Trust) error {
	if attendance == nil || m.head.Height == 0 {
		return nil
	}
	checked := func(vote *chain.Vote) bool { return trust.Certified || trust.Checked != nil && trust.Checked(vote) }
	return attendance.VerifyExcept(m.head.Domain, m.head.Signers, checked)
}

func (x *execution) replay(block *chain.Block, body *chain.Body, txs []*chain.Tx, trust Trust) (*Executed, error) {
	if err := x.CheckAttendance(body.Attendance, trust); err != nil {
		return nil, fmt.Errorf("attendance: %w", err)
	}
	moves := len(body.Deliveries) - len(body.Relayed())
	if err := x.begin(block.Header.Leader, body.Attendance, moves); err != nil {
		return nil, err
	}
	for i := moves; i < len(body.Deliveries); i++ {
		if err := x.deliver(&body.Deliveries[i]); err != nil {
			return nil, fmt.Errorf("delivery %d: %w", i, err)
		}
	}
	x.expect(len(txs))
	for tx := range x.lookAhead(txs) {
		if err := x.apply(tx); err != nil {
			return nil, fmt.Errorf("transaction %d: %w", len(x.saved), err)
		}
	}
	executed, err := x.finish(block.Body)
	if err != nil {
		return nil, err
	}
	if got, want := &executed.Block.Header, &block.Header; *got != *want {
		return nil, fmt.Errorf("%w: state %v against %v, results %v against %v",
			ErrDiverged, got.State, want.State, got.Results, want.Results)
	}
	return executed, nil
}

// smallestShare keeps each processor's batch large enough to be cheap.
const smallestShare = 700

// verifyInBackground checks signatures on all processors while the caller runs the block. The
// function that it returns waits for the answer.
func verifyInBackground(txs []*chain.Tx) (allGood func() bool) {
	var workers sync.WaitGroup
	var bad atomic.Bool
	shares := max(1, min(runtime.GOMAXPROCS(0), len(txs)/smallestShare))
	for share := range slices.Chunk(txs, len(txs)/shares+1) {
		workers.Go(func() {
			if len(chain.VerifyTxs(share)) > 0 {
				bad.Store(true)
			}
		})
	}
	return func() bool {
		workers.Wait()
		return !bad.Load()
	}
}
