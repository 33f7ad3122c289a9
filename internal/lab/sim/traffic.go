package sim

import (
	"fmt"
	"slices"
	"time"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

// traffic is what the users have sent.
type traffic struct {
	orders []*order
	// raises are the orders that may yet add to a validator's stake.
	raises []*order
	// transfers is how those between ledgers stand.
	transfers *assetmodel.Balance
}

// An order is a signed transaction, which its user may send any number of times.
type order struct {
	*chain.Tx
	ledger    *chronicle
	validator *validator
	amount    uint64
}

// isOpen reports whether some later block could still hold the transaction.
func (o *order) isOpen() bool {
	return o.ledger.savedAt[o.ID] == 0 && o.Guard.Expiry > o.ledger.newest().Header.Time
}

// startTraffic keeps users busy until the storm ends.
func (w *world) startTraffic() {
	w.inStorm(700*time.Millisecond, func() { w.submit(w.payment(pick(w.rng, w.ledgers...))) })
	w.inStorm(time.Second, func() {
		if len(w.traffic.orders) > 0 {
			w.submit(pick(w.rng, w.traffic.orders...))
		}
	})
	w.startTransfers()
	w.startClaims()
	w.startInquiries()
	w.startQuickTraffic()
	w.inStorm(time.Second/time.Duration(w.plan.churn), w.changeStake)
	if w.plan.settings.MaxValidators >= 5 || w.chance(0.3) {
		w.inStorm(8*time.Second, func() {
			c := pick(w.rng, w.ledgers...)
			// Bursts a beat apart leave their leader as separate parts.
			for i, orders := range slices.Collect(slices.Chunk(w.bulk(c, pick(w.rng, 24, 140, 210)), 70)) {
				w.after(time.Duration(i)*300*time.Millisecond, func() {
					// They are few and what they show is rare, so they go round until a node takes them.
					_ = slices.ContainsFunc(c.nodes, func(n *node) bool { return n.isHonest() && n.take(orders...) })
				})
			}
		})
	}
	if w.plan.heavy {
		w.startHeavyLoad(pick(w.rng, w.ledgers...))
	}
	for _, v := range w.validators {
		if v.rotates {
			w.after(w.upTo(w.plan.storm), func() { w.submit(w.rotation(v)) })
		}
	}
}

// startHeavyLoad sends about 200 KiB a second for a part of the storm, spread over the second so that a
// leader has several parts to send.
func (w *world) startHeavyLoad(c *chronicle) {
	const span, gap, bytes = 8 * time.Second, 50 * time.Millisecond, 10 << 10
	start := w.upTo(w.plan.storm - span)
	for at := start; at < start+span; at += gap {
		w.after(at+w.upTo(gap), func() { w.submit(w.padded(c, pick(w.rng, users...), bytes)) })
	}
}

// inStorm repeats something at uneven gaps until the storm ends.
func (w *world) inStorm(meanGap time.Duration, do func()) {
	w.after(w.upTo(2*meanGap), func() {
		if w.now < w.calmAt {
			if slices.ContainsFunc(w.nodes, (*node).isAwake) {
				do()
			}
			w.inStorm(meanGap, do)
		}
	})
}

func (w *world) sign(c *chronicle, user, memo string, lifetime chain.Duration, operations ...chain.Operation) *order {
	o := &order{ledger: c, Tx: must(chain.SignTx(c.genesis.Network, ledgertest.Key(user), chain.TxBody{
		Ledger: c.genesis.Ledger, MaxFee: 1, Memo: memo, Operations: operations,
		Guard: chain.Guard{Expiry: w.trueTime().Add(lifetime), Salt: uint32(len(w.traffic.orders))},
	}))}
	w.traffic.orders, c.sent[o.ID] = append(w.traffic.orders, o), true
	return o
}

func (w *world) pay() chain.Operation {
	// One in a hundred fails for lack of funds.
	amount := 1 + w.rng.Uint64N(100)
	if amount == 100 {
		amount = 10 * funds
	}
	return payments.Pay.With(payments.Payment{To: ledgertest.Address(pick(w.rng, users...)), Amount: amount})
}

func (w *world) payment(c *chronicle) *order {
	return w.sign(c, pick(w.rng, users...), "", pick(w.rng, 3*chain.Second, 100*chain.Second), w.pay())
}

// bulk returns transactions of the largest kind, of which 20 make a block travel in shards, and 60 in several parts.
func (w *world) bulk(c *chronicle, count int) (orders []*order) {
	for range count {
		// No memo or payee recurs, so they are as large on the wire.
		number, operations := len(w.traffic.orders), make([]chain.Operation, chain.MaxOperations)
		for i := range operations {
			operations[i] = payments.Pay.With(payments.Payment{To: chain.ReservedAddress(fmt.Sprint(number, i)), Amount: 1})
		}
		memo := fmt.Sprintf("%*d", chain.MaxMemoBytes, number)
		orders = append(orders, w.sign(c, pick(w.rng, users...), memo, chain.Minute, operations...))
	}
	return orders
}

func (w *world) rotation(v *validator) *order {
	c := w.provider()
	key := provider.ProveKey(v.keys[1], c.genesis.Network, v.name, ledgertest.Address(v.name))
	return w.sign(c, v.name, "", chain.Minute, provider.RotateKey.With(provider.KeyRotation{Validator: v.name, SigningKey: key}))
}

// changeStake moves as much stake as it can, but takes no validator past its ceiling whichever of
// the open orders succeed. The fault budget rests on that.
func (w *world) changeStake() {
	t := &w.traffic
	user, from, to := pick(w.rng, users...), pick(w.rng, w.validators...), pick(w.rng, w.validators...)
	t.raises = slices.DeleteFunc(t.raises, func(o *order) bool { return !o.isOpen() })
	room := to.ceiling - w.stake.Stake(to.name)
	for _, o := range t.raises {
		if o.validator == to {
			room -= o.amount
		}
	}
	held := w.stake.Bonded(stakemodel.Position{Holder: ledgertest.Address(user), Validator: from.name})
	var operation chain.Operation
	raise := room / pick[uint64](w.rng, 1, 1, 2)
	switch {
	case held > 0 && raise > 0 && from != to && w.chance(0.3):
		raise = min(raise, held)
		operation = provider.Redelegate.With(provider.Redelegation{Validator: from.name, To: to.name, Amount: raise})
	case held > 0:
		raise = 0
		operation = provider.Undelegate.With(provider.StakeChange{Validator: from.name, Amount: pick(w.rng, held, held, 1+held/2)})
	case raise > 0:
		operation = provider.Delegate.With(provider.StakeChange{Validator: to.name, Amount: raise})
	default:
		return
	}
	o := w.sign(w.provider(), user, "", 6*chain.Second, operation)
	o.validator, o.amount = to, raise
	t.raises = append(t.raises, o)
	w.submit(o)
}

// submit hands orders of one ledger to any of its nodes, which may be down or may refuse them.
func (w *world) submit(orders ...*order) { pick(w.rng, orders[0].ledger.nodes...).take(orders...) }

// take reports whether the node accepted every order.
func (n *node) take(orders ...*order) bool {
	if !n.isAwake() {
		return false
	}
	p := n.process
	batch := p.engine.Check(rawOf(orders), false)
	p.call(func() { p.admit(orders, batch) })
	return !slices.ContainsFunc(batch.Admissions, func(a engine.Admission) bool { return a.Err != nil })
}

// takeAtCost is take as a real node does it, with the costly steps beside the loop.
func (p *process) takeAtCost(orders []*order, backlog bool, answer func([]engine.Admission)) {
	var batch *engine.Batch
	p.inBackground(func() {
		checked := p.meter.work.TxSignatures.Load()
		batch = p.engine.Check(rawOf(orders), backlog)
		p.meter.extra += p.world.plan.costs.ofEntry(len(orders), int(p.meter.work.TxSignatures.Load()-checked))
	}, func() {
		p.admit(orders, batch)
		p.afterWork(func() { answer(batch.Admissions) })
	})
}

func rawOf(orders []*order) [][]byte {
	raw := make([][]byte, len(orders))
	for i, o := range orders {
		raw[i] = o.Raw
	}
	return raw
}
