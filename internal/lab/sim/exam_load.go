package sim

import (
	"time"

	"harbor/chain"
)

// txLifetime is that of `harbor-lab load`.
const txLifetime = chain.Minute

// A load is open-loop: users send at their own pace, however long the others wait.
type load struct {
	world   *world
	ledgers []*loadedLedger
	// rate is the usual real transactions a second of each ledger.
	rate float64
	// impatient users give up on a transaction that two nodes have refused.
	impatient bool
	// open counts the transactions that are not done.
	open    int
	stopped bool
}

type loadedLedger struct {
	*chronicle
	crowds [regions]*crowd
	// rate is what it is offered now.
	rate float64
}

// A crowd is the users of one ledger in one region.
type crowd struct {
	*load
	ledger *loadedLedger
	// site is its place in the schedule's layout.
	site    int
	entries []*entry
	// turn is where the next search for a spare entry starts.
	turn int
	// errands are all that were sent, and pending those that were not done at the last look.
	errands, pending []*errand
	// height is the newest block that one of entries has shown, and shownAt when each new one came.
	height  uint64
	shownAt []time.Duration
	// finality has, for each block that each entry showed, when that was and how long after its stamp.
	finality []sample
}

type sample struct{ at, took time.Duration }

func (w *world) startLoad(ledgers []*chronicle, x *Exam) *load {
	l := &load{world: w, rate: float64(x.Rate), impatient: x.Impatient}
	shown := map[*node]func(height uint64){}
	for _, c := range ledgers {
		ledger := &loadedLedger{chronicle: c, rate: l.rate}
		for r := range regions {
			users := &crowd{load: l, ledger: ledger, site: len(w.validators) + int(r)}
			for _, n := range c.nodes {
				if n.region() == r && n.isHonest() {
					e := &entry{node: n, height: c.height(), heardAt: w.now, popularity: 1}
					users.entries, shown[n] = append(users.entries, e), func(height uint64) { users.onShown(e, height) }
				}
			}
			if !x.EvenEntries {
				for rank, i := range w.rng.Perm(len(users.entries)) {
					users.entries[i].popularity /= float64(rank + 1)
				}
			}
			ledger.crowds[r] = users
			users.keepSending()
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

func (c *crowd) keepSending() {
	w, scale := c.world, c.world.plan.costs.scale
	meanGap := times(time.Second, float64(int(regions)*scale)/c.ledger.rate)
	w.after(w.upTo(2*meanGap), func() {
		if c.stopped {
			return
		}
		signed := w.sign(c.ledger.chronicle, pick(w.rng, w.plan.senders...), "", txLifetime, w.pay(), filler(scale*paymentBytes))
		o := &errand{order: signed, sentAt: w.now, chosen: c.drawEntry()}
		c.errands, c.pending = append(c.errands, o), append(c.pending, o)
		c.open++
		c.place(o)
		c.keepSending()
	})
}

func (c *crowd) drawEntry() *entry {
	var total float64
	for _, e := range c.entries {
		total += e.popularity
	}
	point := c.world.rng.Float64() * total
	for _, e := range c.entries[1:] {
		if point -= e.popularity; point < 0 {
			return e
		}
	}
	return c.entries[0]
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
	c.hearOutcomes(e)
}
