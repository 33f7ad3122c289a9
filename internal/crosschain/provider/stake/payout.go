package stake

import (
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// PayoutsPerBlock bounds the holdings that one block pays or clears away.
const PayoutsPerBlock = 2000

// A visit is a holding to look at once the horizon has reached Height.
type visit struct {
	Height  uint64
	Holding holdingKey
}

var (
	ownQueue    = app.NewMap[visit, struct{}]("w")
	queueLength = app.NewCell[uint64]("queue-length")
)

func queueOf(rules uint32) app.Map[visit, struct{}] {
	if rules < chain.FairRules {
		return sharedQueue
	}
	return ownQueue
}

func enqueue(c *app.Context, key holdingKey) {
	if v, queue := (visit{c.Height, key}), queueOf(c.Rules); !queue.Has(c, v) {
		queue.Set(c, v, struct{}{})
		queueLength.Set(c, queueLength.Get(c)+1)
	}
}

// BlocksToPayAll returns how many blocks the whole queue would take if it were all due.
func BlocksToPayAll(s app.State) uint64 {
	return (queueLength.Get(s) + PayoutsPerBlock - 1) / PayoutsPerBlock
}

// A Queued is a place in the payout queue: a holding that changed in the block at Height.
type Queued struct {
	Height    uint64
	Validator validators.Number
	Holder    chain.Address
}

// Queue yields the payout queue from first on, in the order in which it will be paid.
func Queue(view *app.View, first Queued) iter.Seq[Queued] {
	return func(yield func(Queued) bool) {
		for v := range visitsFrom(view, visit{first.Height, holdingKey{first.Validator, first.Holder}}) {
			if !yield(Queued{v.Height, v.Holding.Validator, v.Holding.Holder}) {
				return
			}
		}
	}
}

// PayOut pays the oldest withdrawals that left at or below the horizon.
func PayOut(c *app.Context, horizon uint64) error {
	moveVisits(c)
	queue := queueOf(c.Rules)
	// The queue is read before it changes, since a search after each change would rebuild the tree each time.
	var visits []visit
	for due := range queue.Keys(c) {
		if due.Height > horizon || len(visits) == PayoutsPerBlock {
			break
		}
		visits = append(visits, due)
	}
	for next := range slices.Chunk(visits, prefetchedVisits) {
		c.Prefetch(func(h *app.Hints) {
			for _, due := range next {
				holdings.Hint(h, due.Holding)
				h.Account(due.Holding.Holder)
			}
		})
		for _, due := range next {
			queue.Delete(c, due)
			if err := pay(c, due, horizon); err != nil {
				return err
			}
		}
	}
	if len(visits) > 0 {
		queueLength.Set(c, queueLength.Get(c)-uint64(len(visits)))
	}
	return nil
}

const prefetchedVisits = 32

func pay(c *app.Context, due visit, horizon uint64) error {
	e := open(c, due.Holding, horizon)
	var amount uint64
	for i := range e.Lots {
		if l := &e.Lots[i]; l.Left == due.Height {
			amount += l.Amount
			l.Amount = 0
		}
	}
	e.save(c)
	if amount == 0 {
		return nil
	}
	c.Emit(chain.Event{Kind: EventPayout, To: e.key.Holder, Amount: amount, Subject: e.key.Validator.Name(c)})
	return c.Transfer(Pool, e.key.Holder, amount)
}
