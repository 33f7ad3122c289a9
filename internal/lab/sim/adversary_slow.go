package sim

import (
	"time"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
	"harbor/internal/p2p/wire"
)

// leadLate is alive and votes, but holds back what it sends while it leads. It knows no timeout: it
// waits longer after each turn that gave a block, and less after one that was skipped. Every other
// such validator holds back only its bulk, so that its proposal is on time and the body is not.
func leadLate(w *world, v *validator) cheat {
	turns := make([]lateTurns, len(v.nodes))
	v.holdsBack = func(p *process, lane int) time.Duration {
		t := &turns[p.ledger.genesis.Ledger]
		if t.follow(p); v.index%2 == 1 && lane != bulkLane {
			return 0
		}
		return max(t.revealAt-w.now, 0)
	}
	return func(*end, *wire.Message) bool { return false }
}

// lateTurns is what a late leader has learnt on one ledger.
type lateTurns struct {
	position, lastLed chain.Position
	lateness          time.Duration
	// revealAt is 0 unless it leads at position.
	revealAt time.Duration
}

func (t *lateTurns) follow(p *process) {
	const firstLateness, mostLateness = 500 * time.Millisecond, 10 * time.Second
	head, c := p.engine.Head(), p.ledger
	position := chain.Position{Height: head.Height + 1, Round: p.engine.Status().Round}
	if position == t.position {
		return
	}
	t.position, t.revealAt = position, 0
	if head.NextSigners.Members()[p.schedule().Leader(position.Round)].Name != p.validator.name {
		return
	}
	switch last := t.lastLed; {
	case last.Height == 0:
		t.lateness = firstLateness
	case last.Height <= c.height() && c.blocks[last.Height].Certificate.Position == last:
		p.world.reach("late block accepted")
		t.lateness = min(t.lateness*3/2, mostLateness)
	default:
		t.lateness = t.lateness * 2 / 3
	}
	t.lastLed, t.revealAt = position, p.world.now+t.lateness
	if position.Round == 0 {
		t.revealAt += min(max(head.Time.Add(head.Settings.BlockInterval).Since(p.Now()), 0), head.Settings.BlockInterval).Std()
	}
}

// repeatSaved forwards one batch of saved transactions to every peer again and again, and takes a new
// batch before the old one has expired.
func repeatSaved(w *world, v *validator) cheat {
	const renewEvery = 10 * time.Second
	period, txs := 400*time.Millisecond, 8
	if costs := w.plan.costs; costs != nil {
		period, txs = 100*time.Millisecond, min(max(1024/costs.scale, 1), wire.MaxForwardTxs)
	}
	for _, n := range v.nodes {
		var forward *wire.Message
		var renewAt time.Duration
		w.every(period, func() {
			if w.now >= renewAt {
				if saved := n.ledger.lastSaved(txs); len(saved) > 0 {
					forward, renewAt = &wire.Message{Forward: &wire.Forward{Txs: saved, Adopt: w.chance(0.5)}}, w.now+renewEvery
				}
			}
			if forward == nil || !n.isAwake() {
				return
			}
			for _, e := range n.process.ends {
				// TCP takes no more than the peer reads.
				if e.unsent+len(e.far.held)+len(e.far.unread) == 0 {
					e.post(forward)
				}
			}
		})
	}
	return func(*end, *wire.Message) bool { return false }
}

// lastSaved returns up to count of the newest saved transactions.
func (c *chronicle) lastSaved(count int) (txs [][]byte) {
	for height := c.height(); height > 0 && len(txs) < count; height-- {
		all := c.blocks[height].body.Txs
		txs = append(txs, all[:min(len(all), count-len(txs))]...)
	}
	return txs
}

// schedule returns that of the height which the process is deciding.
func (p *process) schedule() *schedule.Schedule { return p.engine.Head().Schedule(0) }
