package mempool

import (
	"errors"
	"maps"

	"harbor/chain"
	"harbor/internal/ledger"
)

// ErrPledged turns away a transaction whose fee its sender's other transactions may leave unpaid.
var ErrPledged = errors.New("the sender's funds do not cover this transaction and those of its own that already wait; send again after the next block")

// pledges holds how much of each sender's balance a pool's transactions may take.
type pledges map[chain.Address]uint64

// covers reports whether every fee is paid in whatever order a block runs them. A transaction that is
// alone needs only its fee, since one that overspends is saved as failed.
func covers(pledged uint64, next ledger.Pledge) bool {
	return pledged == 0 || next.Amount == 0 || pledged+next.Amount <= next.Balance
}

// FeeOf tells what a block would charge for a transaction.
type FeeOf func(*chain.Tx) uint64

// claim returns what a transaction takes of a balance of which some is pledged, and whether the rest covers that.
// A door can refuse it, but once accepted it must be saved. It then needs only its fee: if those before it spend what they say, it fails.
func (p *Pool) claim(pledged uint64, e *Entry, isAccepted bool, feeOf FeeOf) (amount uint64, isCovered bool) {
	next := e.Pledge
	if isAccepted && (!covers(pledged, next) || next.Amount > 0 && p.isFailing(e)) {
		// A waived fee counts as 1, as it does in its pledge.
		next.Amount = max(feeOf(e.Tx), 1)
	}
	return next.Amount, covers(pledged, next)
}

// NoteFailures takes the transactions that have failed in a block of some turn. Through the next turn, their senders' others
// claim only fees. Amounts that are set aside, and then not spent, could otherwise leave room for only a few in every block.
func (p *Pool) NoteFailures(failed []*chain.Tx, turn uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.failedIn, func(_ chain.Address, then uint64) bool { return then+1 < turn })
	for _, tx := range failed {
		p.failedIn[tx.Purse()] = turn
	}
}

func (p *Pool) isFailing(e *Entry) bool {
	_, hasFailed := p.failedIn[e.Purse()]
	return hasFailed
}

func (p pledges) of(e *Entry) uint64 {
	if e.Pledge.Amount == 0 {
		return 0
	}
	return p[e.Purse()]
}

func (p pledges) add(e *Entry, amount uint64) {
	if amount > 0 {
		p[e.Purse()] += amount
	}
}

// isAccepted reports whether what comes to the pool from an origin has passed another member's door.
func (p *Pool) isAccepted(origin Origin) bool { return !p.isOfClients() || origin == AdoptedFromMember }
