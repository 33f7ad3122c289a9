package sim

import (
	"slices"
	"time"

	"harbor/internal/engine"
)

const (
	// usersPeriod is how often users look at their entry nodes, and usersPatience how long they stay with
	// one that is frozen, cut off or not current.
	usersPeriod, usersPatience = 50 * time.Millisecond, 500 * time.Millisecond
	// A transaction without a receipt is sent elsewhere after firstResend, and then ever more slowly.
	firstResend, slowestResend = 3 * time.Second, 8 * time.Second
	// One that was refused is tried again after firstRetry, and then ever more slowly.
	firstRetry, slowestRetry = 100 * time.Millisecond, 2 * time.Second
)

// A load is open-loop: users send at their own pace, however long the others wait.
type load struct {
	world   *world
	ledgers []*loadedLedger
	// open counts the transactions without a receipt.
	open    int
	stopped bool
}

type loadedLedger struct {
	*chronicle
	crowds [regions]*crowd
}

// A crowd is the users of one ledger in one region.
type crowd struct {
	*load
	ledger  *chronicle
	entries []*entry
	// errands are all that were sent, and pending those without a receipt.
	errands, pending []*errand
	// height is the newest block that one of entries has shown, and shownAt when each new one came.
	height  uint64
	shownAt []time.Duration
	// finality has, for each block that each entry showed, when that was and how long after its stamp.
	finality []sample
}

type sample struct{ at, took time.Duration }

// An entry is a node as its users see it.
type entry struct {
	*node
	height uint64
	// wellAt is when it last answered and was current.
	wellAt time.Duration
}

// An errand is one transaction, from its signing until its receipt.
type errand struct {
	*order
	sentAt time.Duration
	// receiptAt is 0 until it has one.
	receiptAt time.Duration
	entry     *entry
	// taken means that entry has accepted it, and so will give the receipt.
	taken             bool
	resendAt          time.Duration
	resends, refusals int
}

func (w *world) startLoad(ledgers []*chronicle, rate int) *load {
	l := &load{world: w}
	meanGap := time.Second * time.Duration(int(regions)*w.plan.costs.scale) / time.Duration(rate)
	shown := map[*node]func(height uint64){}
	for _, c := range ledgers {
		ledger := &loadedLedger{chronicle: c}
		for r := range regions {
			users := &crowd{load: l, ledger: c}
			for _, n := range c.nodes {
				if n.region() == r && n.isHonest() {
					e := &entry{node: n, height: c.height(), wellAt: w.now}
					users.entries, shown[n] = append(users.entries, e), func(height uint64) { users.onShown(e, height) }
				}
			}
			ledger.crowds[r] = users
			users.keepSending(meanGap)
			w.every(usersPeriod, users.look)
		}
		l.ledgers = append(l.ledgers, ledger)
	}
	w.onShown = func(p *process, height uint64) {
		if tell := shown[p.node]; tell != nil {
			tell(height)
		}
	}
	return l
}

func (c *crowd) keepSending(meanGap time.Duration) {
	w := c.world
	w.after(w.upTo(2*meanGap), func() {
		if c.stopped {
			return
		}
		o := &errand{order: w.padded(c.ledger, pick(w.rng, w.plan.senders...), w.plan.costs.scale*paymentBytes), sentAt: w.now}
		c.errands, c.pending = append(c.errands, o), append(c.pending, o)
		c.open++
		c.send([]*errand{o})
		c.keepSending(meanGap)
	})
}

// reaches reports whether users get an answer from a node. They are on the side of any cut that their
// region's smallest validator is on.
func (c *crowd) reaches(e *entry) bool {
	return e.isAwake() && !c.world.mesh.isCut(c.entries[len(c.entries)-1].node, e.node)
}

func (c *crowd) isShunned(e *entry) bool { return c.world.now-e.wellAt >= usersPatience }

// look moves what waits at a shunned node, if there is a better one, and sends again what is overdue.
func (c *crowd) look() {
	now, anyWell := c.world.now, false
	for _, e := range c.entries {
		if c.reaches(e) && e.height >= c.height && e.process.engine.CaughtUp() {
			e.wellAt, anyWell = now, true
		}
	}
	var due []*errand
	for _, o := range c.pending {
		if now >= o.resendAt || anyWell && c.isShunned(o.entry) {
			due = append(due, o)
		}
	}
	c.send(due)
}

// send gives each transaction to another node than its last, and to one that is not shunned if it can.
func (c *crowd) send(errands []*errand) {
	w := c.world
	batches := map[*entry][]*errand{}
	for _, o := range errands {
		choices := slices.DeleteFunc(slices.Clone(c.entries), c.isShunned)
		if len(choices) == 0 {
			choices = slices.Clone(c.entries)
		}
		if len(choices) > 1 {
			choices = slices.DeleteFunc(choices, func(e *entry) bool { return e == o.entry })
		}
		o.entry, o.taken, o.resendAt = pick(w.rng, choices...), false, w.backOff(firstResend, slowestResend, &o.resends)
		batches[o.entry] = append(batches[o.entry], o)
	}
	for _, e := range c.entries {
		if len(batches[e]) > 0 && c.reaches(e) {
			c.hand(e, batches[e])
		}
	}
}

// backOff returns the time of the next try, with jitter, and counts it.
func (w *world) backOff(first, slowest time.Duration, tries *int) time.Duration {
	wait := min(first<<min(*tries, 10), slowest)
	*tries++
	return w.now + wait + w.upTo(wait/2)
}

func (c *crowd) hand(e *entry, errands []*errand) {
	orders := make([]*order, len(errands))
	for i, o := range errands {
		orders[i] = o.order
	}
	e.process.takeAtCost(orders, func(admissions []engine.Admission) {
		for i, o := range errands {
			if o.entry != e {
				continue
			}
			if o.taken = admissions[i].Err == nil; !o.taken {
				o.resendAt = c.world.backOff(firstRetry, slowestRetry, &o.refusals)
			}
		}
		c.giveReceipts(e)
	})
}

func (c *crowd) onShown(e *entry, height uint64) {
	now := c.world.now
	if e.height = height; !c.reaches(e) {
		return
	}
	if height > c.height {
		c.height, c.shownAt = height, append(c.shownAt, now)
	}
	// A block that the node only caught up on says nothing of consensus.
	if height == c.ledger.height() {
		c.finality = append(c.finality, sample{now, c.world.trueTime().Since(c.ledger.newest().Header.Time).Std()})
	}
	c.giveReceipts(e)
}

func (c *crowd) giveReceipts(e *entry) {
	if !c.reaches(e) {
		return
	}
	c.pending = slices.DeleteFunc(c.pending, func(o *errand) bool {
		if o.entry != e || !o.taken {
			return false
		}
		if height := c.ledger.savedAt[o.ID]; height == 0 || height > e.height {
			return false
		}
		o.receiptAt = c.world.now
		c.open--
		return true
	})
}
