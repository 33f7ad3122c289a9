package crowd

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"harbor/internal/lab/witness/record"
)

// sampleSize is how many transactions the sweep asks every node about, besides its share of all.
const sampleSize = 20

// Sweep asks the last questions, once the faults are over. Every node must save a new payment, every
// transaction must have a final status, and nodes hand over the blocks against which all is checked.
func (c *Crowd) Sweep(ctx context.Context) {
	c.out.Note(record.Note{Kind: record.NoteSweep})
	c.excuseLeavers(ctx)
	alive := make([][]*node, len(c.ledgers))
	each(c.ledgers, func(i int, l *ledger) {
		alive[i] = c.payThroughEach(ctx, l)
		c.askAll(ctx, l, alive[i])
	})
	// The provider goes last, so that its history covers every height that a consumer names.
	each(c.ledgers[1:], func(i int, _ *ledger) { c.copyBlocks(ctx, alive[i+1]) })
	c.copyBlocks(ctx, alive[0])
}

// excuseLeavers drops the silent nodes of validators that have left or are banned, since nobody has to run those.
// On the witness's own network they all should run.
func (c *Crowd) excuseLeavers(ctx context.Context) {
	if c.config.OwnNetwork {
		return
	}
	roster, _ := readRoster(ctx, c.ledgers[0].nodes) // Without it nobody is excused.
	gone := map[string]bool{}
	for _, validator := range roster.Validators {
		gone[validator.Name] = validator.Status == "left" || validator.Status == "banned"
	}
	each(c.ledgers, func(_ int, l *ledger) {
		l.nodes = slices.DeleteFunc(l.nodes, func(n *node) bool {
			return gone[n.Validator] && n.call(ctx, "GetStatus", record.Request{}) == nil
		})
	})
}

func each[T any](all []T, do func(int, T)) {
	var group sync.WaitGroup
	for i, one := range all {
		group.Go(func() { do(i, one) })
	}
	group.Wait()
}

// demand persists, and notes if that was in vain.
func (c *Crowd) demand(ctx context.Context, n *node, what string, try func() bool) bool {
	done := persist(ctx, func(int) bool { return try() })
	if !done {
		c.out.Note(record.Note{Kind: record.NoteGaveUp, Validator: n.Validator, Text: fmt.Sprintf("%v did not %s within %v", n, what, patience)})
	}
	return done
}

// payThroughEach returns the nodes through which a payment was saved.
func (c *Crowd) payThroughEach(ctx context.Context, l *ledger) []*node {
	alive := slices.Clone(l.nodes)
	each(l.nodes, func(i int, n *node) {
		tx := c.newClient(l, 1<<32+uint64(i)).sign(c.funder, patience, nil, payment(c.keys[0], 1))
		if !c.demand(ctx, n, "save a payment", func() bool {
			l.submit(ctx, n, tx)
			status, _ := l.known(tx)
			return status == record.Succeeded
		}) {
			alive[i] = nil
		}
	})
	return slices.DeleteFunc(alive, func(n *node) bool { return n == nil })
}

func (c *Crowd) askAll(ctx context.Context, l *ledger, alive []*node) {
	each(alive, func(i int, n *node) {
		stride := max(1, len(l.sent)/sampleSize)
		for number, tx := range l.sent {
			if number%len(alive) != i && number%stride != 0 {
				continue
			}
			if !c.demand(ctx, n, "give a final status to "+tx.ID.String(), func() bool { return l.ask(ctx, n, tx) }) {
				return
			}
		}
		for _, key := range c.keys {
			n.query(ctx, "balance", record.Question{Account: key.Address()}, l.newest())
		}
		n.call(ctx, "GetHeader", record.Request{})
	})
}

// copyBlocks has some nodes hand over every result, and then one every body too.
func (c *Crowd) copyBlocks(ctx context.Context, alive []*node) {
	var mutex sync.Mutex
	var highest uint64
	each(alive, func(i int, n *node) {
		if status := n.call(ctx, "GetStatus", record.Request{}); status != nil {
			mutex.Lock()
			highest = max(highest, status.Height)
			mutex.Unlock()
			if i < c.config.Copies {
				c.copyFrom(ctx, n, status.Height, false)
			}
		}
	})
	for _, n := range alive {
		if c.copyFrom(ctx, n, highest, true) {
			return
		}
	}
}

func (c *Crowd) copyFrom(ctx context.Context, n *node, through uint64, withBody bool) bool {
	for next := uint64(1); next <= through; {
		if !c.demand(ctx, n, fmt.Sprint("hand over block ", next), func() bool {
			page := n.call(ctx, "GetBlocks", record.Request{FromHeight: next, WithBody: withBody, WithResults: true})
			if page == nil {
				return false
			}
			next += uint64(len(page.Blocks))
			return len(page.Blocks) > 0
		}) {
			return false
		}
	}
	return true
}

// AwaitRecovery returns once each of a validator's nodes has flushed a block above all that existed
// at the call. From then on a validator that lost data no longer counts as faulty.
func (c *Crowd) AwaitRecovery(ctx context.Context, validator string) {
	each(c.ledgers, func(_ int, l *ledger) {
		n, height := l.nodes[slices.Index(c.validators, validator)], l.newest()+2
		c.demand(ctx, n, "recover from its loss of data", func() bool {
			status := n.call(ctx, "GetStatus", record.Request{})
			return status != nil && status.Node.CaughtUp && status.Height > height
		})
	})
}
