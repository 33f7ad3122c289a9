package ledger

import (
	"fmt"
	"slices"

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
	// Rules is the version of Harbor's rules to move to, if the ledger is behind it.
	Rules uint32
}

// OfferOf returns the offer of a block's opening, which has no transactions yet.
func OfferOf(time chain.Time, leader string, attendance *chain.Certificate, deliveries []chain.Delivery) Offer {
	offer := Offer{Time: time, Leader: leader, Attendance: attendance}
	for i := range deliveries {
		offer.Deliveries = append(offer.Deliveries, &deliveries[i])
	}
	return offer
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
//
// The block depends on the offer and on the order of the transactions, but not on how they are
// shared among calls of Add. So a leader and its voters, given the same, leave out the same.
type Building struct {
	x *execution
	// refusal is why the first thing was left out.
	refusal error
	// settled counts the transactions whose changes have been hashed.
	settled int
}

// Begin is Build without the end. It makes room for about so many transactions in all.
func (m *Machine) Begin(offer Offer, expected int) (*Building, error) {
	return m.begin(m.rules.After(m.head), offer, expected, false)
}

func (m *Machine) begin(rules Rules, offer Offer, expected int, isCertified bool) (*Building, error) {
	x := m.newExecution(rules, offer.Time)
	x.isCertified = isCertified
	return x.build(offer, expected)
}

// BuildOn is Build on top of a block that follows the head and is undecided. The result ends with that block, unless that is committed.
func (m *Machine) BuildOn(parent *Executed, offer Offer) (*Executed, error) {
	if parent.head.Terms.Version != m.head.Terms.Version {
		return nil, ErrUnsupportedVersion
	}
	x := m.executionAfter(parent.head, parent.draft.Draft(), m.rules.After(parent.head), offer.Time)
	x.below = parent.saved
	building, err := x.build(offer, len(offer.Txs))
	if err != nil {
		return nil, err
	}
	return building.Finish()
}

// Head returns what the head will be if the block is committed.
func (e *Executed) Head() *Head { return e.head }

func (x *execution) build(offer Offer, expected int) (*Building, error) {
	b := &Building{x: x}
	if err := b.x.begin(offer.Leader, offer.Attendance, offer.movesFrom(x.head.Rules)); err != nil {
		b.Discard()
		return nil, err
	}
	for i := offer.marks(); i < len(offer.Deliveries); i++ {
		var err error
		if delivery := offer.Deliveries[i]; delivery.IsNonceMark() {
			err = b.x.markNonces(delivery, i == len(offer.Deliveries)-1)
		} else {
			err = b.x.deliver(delivery)
		}
		// What is refused is stale or will fit a later block.
		if err != nil && b.refusal == nil {
			b.refusal = fmt.Errorf("delivery %d: %w", i, err)
		}
	}
	b.x.expect(expected)
	b.Add(offer.Txs)
	return b, nil
}

// txsPerHandOver is how many transactions run before their contents go aside. The last of those hold up Finish.
const txsPerHandOver = 2048

// Add applies, in order, as many of txs as are valid and fit.
func (b *Building) Add(txs []*chain.Tx) {
	for some := range slices.Chunk(txs, txsPerHandOver) {
		b.apply(some)
		b.x.contents.take(b.SoFar())
	}
}

func (b *Building) apply(txs []*chain.Tx) {
	b.x.watched = b.x.rules.Watch.take()
	defer b.x.watched.release()
	for tx := range b.x.lookAhead(txs) {
		var err error
		if runFor(tx.Tx, func() { err = b.x.apply(tx) }); err != nil && b.refusal == nil {
			b.refusal = fmt.Errorf("transaction %d: %w", len(b.x.body.Txs), err)
		}
	}
}

// Settle hashes the changes so far, which leaves Finish less to do. Each time hashes the busy keys and the top of the trie
// again. So it waits for three quarters as many transactions as the last block had, and then for each further eighth.
func (b *Building) Settle() {
	if txs, last := len(b.x.body.Txs), b.x.lastBlock.Txs; txs >= last*3/4 && txs-b.settled >= last/8 {
		b.settled = txs
		b.x.draft.Root()
	}
}

// SoFar returns the transactions that the block has taken, and their encoded results.
func (b *Building) SoFar() (txs, results [][]byte) { return b.x.body.Txs, b.x.results.encoded }

// Finish ends the block.
func (b *Building) Finish() (*Executed, error) {
	executed, err := b.x.finish()
	if err != nil {
		b.Discard()
	}
	return executed, err
}

// Discard frees a block that will not be finished.
func (b *Building) Discard() { b.x.draft.Discard() }
