package ledger

import (
	"harbor/app"
	"harbor/chain"
)

// MaxArrivals bounds the transfers that one block of a ledger takes from the provider, under a version of
// the rules. The provider's own come from all ledgers, and in no packet.
func MaxArrivals(rules uint32, id chain.LedgerID) int {
	switch {
	case rules < chain.FairRules:
		return 2048
	case id == chain.ProviderID:
		return 8192
	}
	return 4096
}

// maxReactionWork bounds what the application may do about them, but for the last.
const maxReactionWork = 12_000

// maxRefusals bounds those that a consumer sends back, from version 4 of the rules. They join its exit whether or
// not that has room, so they must come more slowly than it empties, and leave most of it to the ledger's own users.
const maxRefusals = 1024

// arrivals is how much of those bounds a block has used.
type arrivals struct {
	count, refused int
	work           uint64
	// forewarnings are for the block's end.
	forewarnings []app.Forewarning
}

func (a *arrivals) isFull(rules uint32, id chain.LedgerID) bool {
	return a.count == MaxArrivals(rules, id) || a.work >= maxReactionWork ||
		a.refused == maxRefusals && rules >= chain.StrictRules && id != chain.ProviderID
}

// Receive puts the next transfer from the provider in its account, or sends it back with refusal if that
// is set. It does nothing and returns false once the block can take no more. A role calls it in End: its
// events are in the block's last result, so no transaction of the block may have spent the funds.
func (b *Block) Receive(t chain.Transfer, refusal error) (taken bool) {
	x := b.execution
	if x.arrivals.isFull(b.Rules, b.Ledger) {
		return false
	}
	x.arrivals.count++
	_, isToTab := t.To.Tab()
	if refusal == nil && t.Refusal == "" && (x.run.IsGuarded() || isToTab && b.Rules >= chain.WideRules) {
		refusal = x.react(t, app.PermitArrival)
	}
	sentBack := x.run.Receive(b.Context, t, func(credited int64) error { return b.welcome(t, refusal, credited) })
	if sentBack {
		x.arrivals.refused++
	}
	return true
}

// welcome follows the credit of a transfer, which has grown the state by so much.
func (b *Block) welcome(t chain.Transfer, refusal error, credited int64) error {
	x := b.execution
	if t.IsDecree(b.Rules) {
		// The application has no say, and a ledger that is retiring keeps it for its successor.
		if b.Rules >= chain.WideRules {
			return x.fitOnTab(t.Origin, credited, 0)
		}
		if b.Rules >= chain.GuardedRules && t.To.IsZero() {
			// A pause adds only an entry for each currency, and the validators approved each.
			return nil
		}
		return x.fitArrival(credited, false)
	}
	before := x.run.Growth() - credited
	if refusal != nil && t.Refusal == "" {
		return refusal
	}
	if err := x.react(t, x.rules.Application.Reaction(&t)); err != nil {
		return err
	}
	if b.Rules >= chain.FairRules && b.Ledger == chain.ProviderID && t.To == chain.FeePool {
		// The pool grows only by an entry for each currency, and the validators approved each.
		return nil
	}
	if b.Rules < chain.WideRules || t.Refusal != "" {
		return x.fitArrival(x.run.Growth()-before, t.Refusal != "")
	}
	var paid int64
	if credited > 0 && b.bringsFee(&t) {
		paid = credited
	} else if credited > 0 {
		x.run.NoteCarrier(b.Context, &t)
	}
	return x.fitOnTab(t.Origin, x.run.Growth()-before, paid)
}

// Forewarnings returns those that the block's packets have brought.
func (b *Block) Forewarnings() []app.Forewarning { return b.execution.arrivals.forewarnings }

// Forewarn replaces them.
func (b *Block) Forewarn(all []app.Forewarning) { b.execution.arrivals.forewarnings = all }

// HeedForewarnings follows the block's last Receive.
func (b *Block) HeedForewarnings() {
	for _, f := range b.Forewarnings() {
		b.execution.run.HeedAhead(b.Context, f)
	}
}

// leastStall is how late a block must be for its ledger to withhold transfers. No operators replace a lost block that soon.
const leastStall = 3 * chain.Second

// FollowsStall reports whether the block may have replaced one that was given up, from version 6 of the rules.
func (b *Block) FollowsStall() bool {
	return b.Rules >= chain.GuardedRules && b.SinceParent() > b.Previous.Settings.BlockInterval+leastStall
}

// SinceParent returns how much later the block is than the one before it.
func (b *Block) SinceParent() chain.Duration { return b.Time.Since(b.execution.head.Time) }

// Settle confirms the withheld transfers whose numbers the provider has counted, or returns them as far as the block has
// room. If that count is from after the stall, and none of them is left, the withholding ends. A role calls it in End.
func (b *Block) Settle(taken app.Intake, asOf chain.Time) {
	x := b.execution
	refund := func(t chain.Transfer, credited int64) error { return b.welcome(t, nil, credited) }
	for !x.arrivals.isFull(b.Rules, b.Ledger) {
		found, isUsed := x.run.Settle(b.Context, taken, refund)
		if !found {
			break
		}
		// The exit's size bounds those that are only confirmed. If they took room too, a flood would keep all arrivals out.
		if isUsed {
			x.arrivals.count++
		}
	}
	if asOf > app.WithheldSince(&b.View) {
		x.run.Release(b.Context, taken.Count)
	}
}

// NoteTaken records that a consumer has just taken the first of Arriving.
func (b *Block) NoteTaken() {
	own := app.DatingOf(&b.View)
	own.Advance(b.Port().Received-1, b.ArrivingFrom, b.ArrivingDating)
	b.execution.run.SetDating(b.Context, own)
}

// Confirm forgets the first count transfers that the ledger sent, which the provider has taken.
func (b *Block) Confirm(count uint64) { b.execution.run.Confirm(b.Context, count) }

// Reconfirm comes before Confirm, with the time of the provider's block that has the count.
func (b *Block) Reconfirm(count uint64, at chain.Time) {
	b.execution.run.Reconfirm(b.Context, count, at)
}

// SkipTransfers raises the ledger's counts to those of blocks that were given up.
func (b *Block) SkipTransfers(sent, received uint64) {
	b.execution.run.SkipTransfers(b.Context, sent, received)
}

// Proclaim sends an issuer's decrees that are due.
func (b *Block) Proclaim() { b.execution.run.Proclaim(b.Context) }

// NoteLaunches tells the ledger's exit of the new destinations among some notices.
func (b *Block) NoteLaunches(notices []chain.Notice) {
	for _, notice := range notices {
		if notice.Kind == chain.NoticeLaunched {
			b.execution.run.NoteLaunch(b.Moment, notice.Ledger)
		}
	}
}

func (x *execution) react(t chain.Transfer, reaction func(*app.Context, chain.Transfer) error) error {
	if reaction == nil {
		return nil
	}
	calls := x.rules.Watch.take()
	defer calls.release()
	calls.begin(partArrival, nil)
	c, events := x.run.Context(app.Namespace, x.role.Moment), len(x.run.Events())
	work, err := x.tryHandler(app.ArrivalWork, func() error { return reaction(c, t) })
	x.arrivals.work += work + x.reactionEventWork(events)
	calls.report(err)
	return err
}

// fitArrival keeps the last quarter of the room for the ledger's own users. From version 7 of the rules it is only for refunds.
func (x *execution) fitArrival(growth int64, isRefund bool) error {
	if isRefund || growth < app.EntryOverhead {
		return x.fit(growth, true)
	}
	if limit := x.room.Limit(); int64(x.room.Size)+x.run.Growth() > int64(limit-limit/4) {
		return app.ErrStateFull
	}
	return nil
}
