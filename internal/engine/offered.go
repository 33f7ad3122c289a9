package engine

import (
	"slices"
	"time"

	"harbor/chain"
)

// offered is what peers have forwarded to this node as a round's leader. Most messages bring a few
// transactions, and a signature costs a third as much in a large batch, so they are checked together.
type offered struct {
	txs []*chain.Tx
	// checked holds the ids of txs. A client that retries has its transaction offered by many nodes.
	checked   map[chain.TxID]bool
	unchecked []offer
	checkAt   time.Duration
	bytes     int
	bySeat    map[int]int
}

type offer struct {
	tx   *chain.Tx
	from *link
}

const (
	checkEvery = 10 * time.Millisecond
	// checkApartFrom is the size of batch whose signatures would hold up the engine for a millisecond.
	checkApartFrom = 64
	// mostChecked bounds the work that one bad signature wastes.
	mostChecked = 2048
)

func newOffered() *offered { return &offered{bySeat: map[int]int{}, checked: map[chain.TxID]bool{}} }

// takeOffer takes a block's worth from any member, and past that only an equal share from each.
// What the block could not hold costs its sender nothing, so it gets no room.
func (e *Engine) takeOffer(o *offered, l *link, raw [][]byte) error {
	members, seat := e.height.set.Len(), l.seat(e.height.set)
	admit, done := e.admitNow()
	defer done()
	for _, each := range raw {
		if o.bytes >= chain.MaxBlockTxBytes && o.bySeat[seat] >= chain.MaxBlockTxBytes/members {
			break
		}
		// What is passed over is not counted, so what is kept must not hold it in memory.
		tx, err := chain.ParseTx(e.config.Genesis.Network, slices.Clone(each))
		if err != nil {
			return errBadForward
		}
		e.config.Work.TxsParsed.Add(1)
		if o.checked[tx.ID] || e.machine.Saved(tx.ID) || tx.After == nil && admit(tx) != nil {
			continue
		}
		o.unchecked = append(o.unchecked, offer{tx, l})
		o.bytes += len(each)
		o.bySeat[seat] += len(each)
	}
	return nil
}

// checkOffers checks one batch at a time, and a large one on another goroutine.
func (e *Engine) checkOffers(wake *alarm) {
	for _, o := range []*offered{e.height.round.offered, e.height.successor.offered} {
		switch {
		case len(o.unchecked) == 0 || e.checkingOffers || !wake.reached(o.checkAt, e.now()):
		case len(o.unchecked) < checkApartFrom:
			e.checkNow(o)
		default:
			var bad []int
			batch := o.nextBatch(e.now())
			e.checkingOffers = true
			e.config.Background(func() { bad = e.verifyOffers(batch) }, func() {
				if e.checkingOffers = false; !e.stopped() {
					e.settle(o, batch, bad)
					e.advance()
				}
			})
		}
	}
}

func (e *Engine) checkNow(o *offered) {
	for len(o.unchecked) > 0 {
		batch := o.nextBatch(e.now())
		e.settle(o, batch, e.verifyOffers(batch))
	}
}

func (o *offered) nextBatch(now time.Duration) []offer {
	count := min(len(o.unchecked), mostChecked)
	batch := slices.DeleteFunc(slices.Clone(o.unchecked[:count]), func(each offer) bool { return o.checked[each.tx.ID] })
	o.unchecked, o.checkAt = o.unchecked[count:], now+checkEvery
	return batch
}

func (e *Engine) verifyOffers(batch []offer) (bad []int) {
	txs := make([]*chain.Tx, len(batch))
	for i := range batch {
		txs[i] = batch[i].tx
	}
	return verifyTxs(e.config.Work, txs)
}

// settle keeps a checked batch, apart from all that came with a bad signature's sender.
func (e *Engine) settle(o *offered, batch []offer, bad []int) {
	var blamed []*link
	for _, index := range bad {
		if from := batch[index].from; !slices.Contains(blamed, from) {
			blamed = append(blamed, from)
			e.config.Network.Drop(from.id)
		}
	}
	isBlamed := func(each offer) bool { return slices.Contains(blamed, each.from) }
	if len(blamed) > 0 {
		o.unchecked = slices.DeleteFunc(o.unchecked, isBlamed)
	}
	for _, each := range slices.DeleteFunc(batch, isBlamed) {
		o.txs, o.checked[each.tx.ID] = append(o.txs, each.tx), true
	}
}
