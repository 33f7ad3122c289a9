package sim

import (
	"slices"
	"time"

	"harbor/api"
	"harbor/internal/engine"
)

// Users act as client.Sender does, whose route.go and health.go give the reasons for these figures.
const (
	usersPeriod = 50 * time.Millisecond
	// A node is left once it has been silent for silentAfter, or trails by more than a block and behindAfter.
	silentAfter, behindAfter = 500 * time.Millisecond, 1500 * time.Millisecond
	// A transaction is copied to another node once neglectedAfter and neglectedBlocks have passed it by,
	// unless its node still brings the receipts of older ones, for up to longestBacklog.
	neglectedAfter, longestBacklog = 2 * time.Second, 20 * time.Second
	neglectedBlocks                = 3
	refusedPause                   = 250 * time.Millisecond
	backlogAfter                   = 2 * time.Second
	maxDoublings                   = 2
)

// An entry is a node as its users see it.
type entry struct {
	*node
	popularity float64
	height     uint64
	// heardAt is when it last answered, and benched means that it gets nothing new.
	heardAt time.Duration
	benched bool
	// stream is the process that holds held, and queued waits to be checked by it, one batch at a time.
	stream       *process
	held, queued []*errand
	checking     bool
	// servedAt is when it last brought receipts, and servedSentAt when the oldest of those was sent.
	servedAt, servedSentAt time.Duration
	// retryAt ends the pause of what it refused, and scoutAt that between copies while no block passes.
	retryAt, scoutAt time.Duration
}

// An errand is one transaction, from its signing until it is done: saved, given up or expired.
type errand struct {
	*order
	sentAt time.Duration
	// receiptAt is 0 until it has one, and refusedAt until a node has refused it.
	receiptAt, refusedAt time.Duration
	done                 bool
	// chosen is its user's own node, and entry the one that it relies on since boardedAt and boardedHeight, if any.
	chosen, entry, refuser *entry
	boardedAt              time.Duration
	boardedHeight          uint64
	// holders have it or are being sent it, and visited are all that it has relied on.
	holders, visited []*entry
	// dueAt ends its pause, or on a node is when it becomes late. tries lengthens both.
	dueAt time.Duration
	tries int
}

// reaches reports whether users get an answer from a node.
func (c *crowd) reaches(e *entry) bool {
	return e.isAwake() && c.world.weather.joins(c.site, e.validator.index)
}

// isServing is what a node tells its clients: whether they should stay with it.
func (p *process) isServing() bool { return p.engine.CaughtUp() }

func (c *crowd) isBehind(e *entry) bool {
	blocks := c.ledger.blocks
	return e.height+1 < c.height && blocks[c.height].Header.Time.Since(blocks[e.height].Header.Time).Std() > behindAfter
}

func (c *crowd) hasOtherThan(e *entry) bool {
	return slices.ContainsFunc(c.entries, func(other *entry) bool { return other != e && !other.benched })
}

func (c *crowd) judge(e *entry) {
	now := c.world.now
	// A killed process resets its connections, and a machine without power says nothing.
	if e.stream != e.process && !c.world.weather.of(e.node).powerless {
		for _, o := range slices.Concat(e.held, e.queued) {
			if o.release(e); o.entry == e {
				o.wait(now)
			}
		}
		e.stream, e.held, e.queued, e.checking, e.benched = e.process, nil, nil, false, true
	}
	if !c.reaches(e) {
		e.benched = e.benched || now-e.heardAt >= silentAfter
		return
	}
	if now-e.heardAt > usersPeriod {
		c.hearOutcomes(e)
	}
	e.heardAt, e.benched = now, !e.process.isServing() || (c.isBehind(e) || e.process.engine.Stranded()) && c.hasOtherThan(e)
	c.hand(e)
}

// look moves on whatever has no node, a benched one, or one that neglects it.
func (c *crowd) look() {
	for _, e := range c.entries {
		c.judge(e)
	}
	now := c.world.now
	for _, o := range c.pending {
		switch e := o.entry; {
		case o.done:
		case now > o.sentAt+txLifetime.Std()+neglectedAfter:
			c.finish(o)
		case e == nil && now >= o.dueAt || e != nil && e.benched:
			c.place(o)
		case e != nil && now >= o.dueAt:
			c.copyIfNeglected(o)
		}
	}
	c.pending = slices.DeleteFunc(c.pending, func(o *errand) bool { return o.done })
}

func (c *crowd) finish(o *errand) {
	o.done = true
	c.open--
}

func (o *errand) wait(until time.Duration) { o.entry, o.dueAt = nil, until }

func (o *errand) release(e *entry) {
	o.holders = slices.DeleteFunc(o.holders, func(holder *entry) bool { return holder == e })
}

// place gives a transaction a working node that holds it already, or else its user's own, or else a spare.
func (c *crowd) place(o *errand) {
	o.wait(c.world.now)
	if i := slices.IndexFunc(o.holders, func(e *entry) bool { return !e.benched }); i >= 0 {
		c.board(o, o.holders[i])
	} else if o.chosen != o.refuser && !o.chosen.benched {
		c.board(o, o.chosen)
	} else if e := c.spare(o); e != nil {
		c.board(o, e)
	}
}

// spare returns the next node that answers and lacks the transaction, or nil.
func (c *crowd) spare(o *errand) *entry {
	for range c.entries {
		c.turn = (c.turn + 1) % len(c.entries)
		if e := c.entries[c.turn]; !e.benched && c.reaches(e) && !slices.Contains(o.holders, e) && (e != o.refuser || !c.hasOtherThan(e)) {
			return e
		}
	}
	return nil
}

func (c *crowd) board(o *errand, e *entry) {
	o.entry, o.boardedAt, o.boardedHeight, o.dueAt = e, c.world.now, c.height, c.backOff(neglectedAfter, o.tries)
	if !slices.Contains(o.visited, e) {
		o.visited = append(o.visited, e)
	}
	if !slices.Contains(o.holders, e) {
		o.holders, e.queued = append(o.holders, e), append(e.queued, o)
		c.hand(e)
	}
}

// backOff returns the time of the next try, with jitter.
func (c *crowd) backOff(first time.Duration, tries int) time.Duration {
	wait := first << min(tries, maxDoublings)
	return c.world.now + wait + c.world.upTo(wait/2)
}

func (c *crowd) copyIfNeglected(o *errand) {
	e, now := o.entry, c.world.now
	inBacklog := e.servedSentAt < o.sentAt && now-e.servedAt < neglectedAfter && now-o.boardedAt < longestBacklog
	if inBacklog || c.height < o.boardedHeight+neglectedBlocks && now < e.scoutAt {
		return
	}
	if spare := c.spare(o); spare != nil {
		o.tries, e.scoutAt = o.tries+1, c.backOff(neglectedAfter, 0)
		c.board(o, spare)
	}
}

// hand gives a node its next batch, if it is free.
func (c *crowd) hand(e *entry) {
	if e.checking || len(e.queued) == 0 || e.stream != e.process || !c.reaches(e) {
		return
	}
	batch := e.queued[:min(len(e.queued), max(api.MaxBatch/c.world.plan.costs.scale, 1))]
	isBacklog := func(o *errand) bool { return c.world.now-o.sentAt > backlogAfter }
	if other := slices.IndexFunc(batch, func(o *errand) bool { return isBacklog(o) != isBacklog(batch[0]) }); other > 0 {
		batch = batch[:other]
	}
	orders := make([]*order, len(batch))
	for i, o := range batch {
		orders[i] = o.order
	}
	e.checking = true
	e.process.takeAtCost(orders, isBacklog(batch[0]), func(admissions []engine.Admission) {
		e.queued, e.checking = e.queued[len(batch):], false
		for i, o := range batch {
			if refusal := admissions[i].Err; refusal != nil {
				c.onRefusal(o, e, refusal)
			} else if !c.reaches(e) || !c.givesReceipt(e, o) {
				e.held = append(e.held, o)
			}
		}
		c.hand(e)
	})
}

func (c *crowd) onRefusal(o *errand, e *entry, refusal *engine.Refusal) {
	now := c.world.now
	if o.release(e); o.entry != e || o.done {
		return
	}
	if refusal.Code == engine.RefusedCatchingUp {
		e.benched = true
		o.wait(now)
		return
	}
	if o.refusedAt == 0 {
		o.refusedAt = now
	}
	switch {
	case o.refuser == nil && c.hasOtherThan(e):
		o.refuser = e
		o.wait(now)
	case !c.impatient && refusal.Code != engine.RefusedExpired || o.refuser == e && c.hasOtherThan(e):
		c.pause(o, e, refusal.RetryAfter)
	default:
		c.finish(o)
	}
}

// pause has all that a node turns away share one pause.
func (c *crowd) pause(o *errand, e *entry, atLeast time.Duration) {
	if c.world.now >= e.retryAt {
		e.retryAt = max(c.backOff(refusedPause, o.tries), c.world.now+min(atLeast, neglectedAfter))
	}
	o.refuser, o.tries = e, o.tries+1
	o.wait(e.retryAt)
}

// givesReceipt reports whether a transaction is done, after any receipt that the node has for it.
func (c *crowd) givesReceipt(e *entry, o *errand) bool {
	if height, now := c.ledger.savedAt[o.ID], c.world.now; !o.done && height != 0 && height <= e.height {
		if e.servedAt < now || o.sentAt < e.servedSentAt {
			e.servedAt, e.servedSentAt = now, o.sentAt
		}
		o.receiptAt = now
		c.finish(o)
	}
	return o.done
}

// hearOutcomes takes a node's receipts, and its word on what it has dropped.
func (c *crowd) hearOutcomes(e *entry) {
	e.held = slices.DeleteFunc(e.held, func(o *errand) bool {
		if c.givesReceipt(e, o) {
			return true
		}
		// The simulated pool is swept before the machine has done the work, so a saved transaction may be missing.
		if e.process.engine.Pending(o.ID) || c.ledger.savedAt[o.ID] != 0 || e.process.engine.Head().Height > c.ledger.height() {
			return false
		}
		if o.release(e); o.entry == e && o.tries > 0 {
			c.pause(o, e, 0)
		} else if o.entry == e {
			o.tries++
			o.wait(c.world.now)
		}
		return true
	})
}
