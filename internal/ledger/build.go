package ledger

import (
	"errors"

	"harbor/chain"
)

// An Offer is what a leader would like its block to hold. The caller has checked the signatures of
// the attendance and of the transactions.
type Offer struct {
	Time       chain.Time
	Leader     string
	Attendance *chain.Certificate
	Deliveries []*chain.Delivery
	Txs        []*chain.Tx
}

// Build makes the next block from as much of an offer as is valid and fits.
func (m *Machine) Build(offer Offer) (executed *Executed, err error) {
	x := m.newExecution(offer.Time)
	defer func() {
		if err != nil {
			x.draft.Discard()
		}
	}()
	if err := x.begin(offer.Leader, offer.Attendance); err != nil {
		return nil, err
	}
	for _, delivery := range offer.Deliveries {
		// What is refused is stale or will fit a later block.
		_ = x.deliver(delivery)
	}
	x.expect(len(offer.Txs))
	if x.withinLease() {
		x.applyInOrder(offer.Txs)
	}
	return x.finish(x.body.Encode())
}

// applyInOrder applies what it can of txs, holding each back until the one that it names as
// coming first has been applied. Each is tried at most twice.
func (x *execution) applyInOrder(txs []*chain.Tx) {
	waiting := map[chain.TxID][]*chain.Tx{}
	var ready []decodedTx
	for tx := range x.lookAhead(txs) {
		for ready = append(ready[:0], tx); len(ready) > 0; {
			tx, ready = ready[len(ready)-1], ready[:len(ready)-1]
			switch err := x.apply(tx); {
			case err == nil:
				for _, follower := range waiting[tx.ID] {
					ready = append(ready, x.decode(follower, nil))
				}
				delete(waiting, tx.ID)
			case errors.Is(err, errAfterMissing):
				waiting[*tx.After] = append(waiting[*tx.After], tx.Tx)
			case errors.Is(err, errBlockFull):
				return
			}
		}
	}
}
