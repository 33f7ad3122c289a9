package mempool

import (
	"errors"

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

func (p pledges) add(sender chain.Address, next ledger.Pledge) {
	if next.Amount > 0 {
		p[sender] += next.Amount
	}
}

func (p pledges) cover(e *Entry) bool {
	return e.Pledge.Amount == 0 || covers(p[e.Purse()], e.Pledge)
}
