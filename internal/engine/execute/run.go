package execute

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
)

// A Run is one round's block on its way through the pipeline. The leader and its voters put in the
// same parts, in any order, and so reach the same header.
type Run struct {
	leader string
	parts  []*verify.Part
	// end is the number of parts, or −1 until that is known.
	end int
	// begun means that the opening has gone to the worker, fed how many parts have, and fedTxs how much of the next.
	begun       bool
	fed, fedTxs int
	// triedEarly means that it has been offered to an undecided parent.
	triedEarly bool

	// Result or Err is set once the run is over.
	Result *ledger.Executed
	Err    error
	// Draft is the result as the block log will store it.
	Draft *blockstore.Draft
	// TxsRun is how many transactions the worker has run.
	TxsRun int
	// Working means that the worker has a step of it, and SteppedAt is when the last one ended.
	Working   bool
	SteppedAt time.Duration
}

// NewRun starts the block of a leader.
func NewRun(leader string) *Run { return &Run{leader: leader, end: -1} }

// Put takes a part whose signatures have been dealt with.
func (r *Run) Put(number int, part *verify.Part) {
	for len(r.parts) <= number {
		r.parts = append(r.parts, nil)
	}
	r.parts[number] = part
}

// End takes the number of the block's parts.
func (r *Run) End(parts int) { r.end = parts }

// Fail ends the run, unless it is over.
func (r *Run) Fail(err error) {
	if !r.IsOver() {
		r.Err = err
	}
}

// IsOver reports whether the run has a result or has failed.
func (r *Run) IsOver() bool { return r.Result != nil || r.Err != nil }

// IsOpen reports whether the block's opening is here.
func (r *Run) IsOpen() bool { return r.opening() != nil }

// CheckedTxs returns the transactions whose signatures hold. They outlast a round that is skipped.
func (r *Run) CheckedTxs() (txs []*chain.Tx) {
	for _, part := range r.parts {
		if part != nil && part.Checked {
			txs = append(txs, part.Txs...)
		}
	}
	return txs
}

// inOrder returns the parts up to the first that is missing.
func (r *Run) inOrder() []*verify.Part {
	for number, part := range r.parts {
		if part == nil || number == r.end {
			return r.parts[:number]
		}
	}
	return r.parts
}

func (r *Run) opening() *ledger.Offer {
	for _, part := range r.inOrder() {
		if o := part.Opening; o != nil {
			offer := ledger.OfferOf(o.Time, r.leader, o.Attendance, o.Deliveries)
			offer.Rules = o.Rules
			return &offer
		}
	}
	return nil
}

// A step is as much of a run as one job does.
type step struct {
	// begins is the first step, which needs an offer.
	begins   bool
	offer    *ledger.Offer
	expected int
	txs      []*chain.Tx
	// settles means that nothing more is here to run, and finishes that nothing more will come.
	settles, finishes bool
}

// stepTxs bounds a step, so that a block which is final never waits long behind one that is not.
const stepTxs = 4096

// next returns what can be done with the parts that are here.
func (r *Run) next() (s step, found bool) {
	parts := r.inOrder()
	complete := r.end >= 0 && len(parts) == r.end
	if r.IsOver() || r.fed >= len(parts) && !complete {
		return s, false
	}
	if s.begins = !r.begun; s.begins {
		if s.offer = r.opening(); s.offer == nil {
			// The worker refuses a block without one, which ends the run in an event like any other.
			return s, complete
		}
		for _, part := range parts {
			s.expected += len(part.Txs) * 5 / 4
		}
	}
	r.begun = true
	for r.fed < len(parts) && len(s.txs) < stepTxs {
		left := parts[r.fed].Txs[r.fedTxs:]
		taken := min(len(left), stepTxs-len(s.txs))
		s.txs, r.fedTxs = append(s.txs, left[:taken]...), r.fedTxs+taken
		if taken == len(left) {
			r.fed, r.fedTxs = r.fed+1, 0
		}
	}
	s.settles = r.fed >= len(parts)
	s.finishes = s.settles && complete
	return s, true
}
