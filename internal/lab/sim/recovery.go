package sim

import (
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
)

// recoveryLimit is how long the network may take for each step of its recovery. Rounds that have grown
// to their longest take half a minute each.
const recoveryLimit = 90 * time.Second

// demandRecovery follows the storm. With no operator's help every ledger must go on, and every
// honest node must catch up, vote if it has a seat, get its users' transactions saved and hold its blocks.
func (w *world) demandRecovery() {
	calm := w.now
	var heights []uint64
	for _, c := range w.ledgers {
		heights = append(heights, c.height())
	}
	horizon := w.provider().newest().Header.MaturedThrough
	w.demand(func() error {
		for i, c := range w.ledgers {
			if c.height() < heights[i]+2 {
				return fmt.Errorf("%v stands at block %d", c, c.height())
			}
		}
		return w.eachHonest(func(p *process) error { return p.lags(calm) })
	})
	w.counts.SlowestRecovery = (w.now - calm).Round(time.Millisecond).Seconds()

	// These are sent once, so the nodes alone must see them through.
	var orders []*order
	w.demand(func() error {
		for _, c := range w.ledgers[len(orders):] {
			n, o := pick(w.rng, c.nodes...), w.sign(c, users[0], "", 110*chain.Second, w.pay())
			if !n.isHonest() || !n.take(o) {
				return fmt.Errorf("%v refuses a transaction", n)
			}
			orders = append(orders, o)
		}
		return nil
	})
	w.demand(func() error {
		for _, o := range orders {
			if o.ledger.savedAt[o.ID] == 0 {
				return fmt.Errorf("a transaction that a node of %v accepted is not saved", o.ledger)
			}
		}
		return w.unsettled(horizon)
	})
	settled := w.trueTime()
	w.demand(func() error { return w.stranded(settled) })
	w.demand(func() error { return w.eachHonest((*process).lacksBlocks) })
}

// demand runs the world until unmet returns nil.
func (w *world) demand(unmet func() error) {
	var err error
	var askAt time.Duration
	if !w.runUntil(recoveryLimit, func() bool {
		if w.now < askAt {
			return false
		}
		askAt, err = w.now+meshPeriod, unmet()
		return err == nil
	}) {
		w.violate(promiseProgress, "after %v of calm, %v", (w.now - w.calmAt).Round(time.Second), err)
	}
}

func (w *world) eachHonest(check func(*process) error) error {
	for _, n := range w.nodes {
		if !n.isHonest() {
			continue
		}
		if n.process == nil {
			return fmt.Errorf("%v is down", n)
		}
		if err := check(n.process); err != nil {
			return err
		}
	}
	return nil
}

func (p *process) lags(since time.Duration) error {
	status := p.engine.Status()
	if !status.CaughtUp || status.Height+1 < p.ledger.height() || status.Halted || status.Validator != "" && p.votedAt <= since {
		return fmt.Errorf("%v is not back, at block %d: %+v", p, p.ledger.height(), status)
	}
	return nil
}

// unsettled returns what still waits: a transaction in a pool, a report in an outbox, or the horizon.
func (w *world) unsettled(horizon uint64) error {
	newest := w.provider().newest()
	if newest.Header.MaturedThrough <= horizon {
		return fmt.Errorf("the horizon stands at %d", horizon)
	}
	for _, c := range w.ledgers[1:] {
		for _, entry := range c.entries {
			if name := c.accused(entry); !w.stake.IsPunished(name) {
				return fmt.Errorf("%v has reported %s, who is not banned", c, name)
			}
		}
	}
	for _, b := range w.provider().blocks[max(len(w.provider().blocks)-stakemodel.SlashDelay, 0):] {
		if slices.ContainsFunc(b.events, func(event chain.Event) bool { return event.Kind == provider.EventBan }) {
			return fmt.Errorf("the slash that follows block %d has not come", b.Header.Height)
		}
	}
	return w.eachHonest(func(p *process) error {
		if status := p.engine.Status(); status.PoolTxs > 0 {
			return fmt.Errorf("%v still holds %d transactions", p, status.PoolTxs)
		}
		return nil
	})
}

// accused returns whom an entry of a consumer's outbox is about.
func (c *chronicle) accused(entry []byte) string {
	report := must(codec.Decode[chain.Report](entry))
	if report.Onset != nil {
		return report.Onset.Window.Validator
	}
	if report.Downtime != nil {
		return report.Downtime.Validator
	}
	vote := &report.DoubleSign.First
	return c.signersOf(vote.Height).Members()[vote.Signer].Name
}
