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
	// Rules is the version of Harbor's rules to move to, if the ledger is behind it. A voter leaves it
	// 0, since the marks of a move lead the Deliveries that it has from the leader.
	Rules uint32
}

// Build makes the next block from as much of an offer as is valid and fits.
func (m *Machine) Build(offer Offer) (*Executed, error) {
	building, err := m.Begin(offer, len(offer.Txs))
	if err != nil {
		return nil, err
	}
	return building.Finish()
}

// A Building is a block that can take further transactions. It ends with Finish, Discard or any Commit.
type Building struct{ x *execution }

// Begin is Build without the end. It makes room for about so many transactions in all.
func (m *Machine) Begin(offer Offer, expected int) (*Building, error) {
	x := m.newExecution(offer.Time)
	if err := x.begin(offer.Leader, offer.Attendance, offer.movesFrom(m.head.Rules)); err != nil {
		x.draft.Discard()
		return nil, err
	}
	for _, delivery := range offer.Deliveries {
		// What is refused is stale or will fit a later block.
		_ = x.deliver(delivery)
	}
	x.expect(expected)
	b := &Building{x}
	b.Add(offer.Txs)
	return b, nil
}

// Time returns the block's time.
func (b *Building) Time() chain.Time { return b.x.app.Time }

// Opening returns the block's body without its transactions.
func (b *Building) Opening() chain.Body {
	return chain.Body{Attendance: b.x.body.Attendance, Deliveries: b.x.body.Deliveries}
}

// Add applies as many of txs as are valid and fit. One that must follow another needs it in this
// call or an earlier one.
func (b *Building) Add(txs []*chain.Tx) {
	if b.x.withinLease() {
		b.x.applyInOrder(txs)
	}
}

// Settle hashes the changes so far, which leaves Finish less to do.
func (b *Building) Settle() { b.x.draft.Root() }

// Finish ends the block.
func (b *Building) Finish() (*Executed, error) {
	executed, err := b.x.finish(b.x.body.Encode())
	if err != nil {
		b.Discard()
	}
	return executed, err
}

// Discard frees a block that will not be finished.
func (b *Building) Discard() { b.x.draft.Discard() }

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
