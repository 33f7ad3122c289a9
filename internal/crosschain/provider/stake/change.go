package stake

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
)

// The failures of a change of stake.
var (
	ErrInsufficientStake = app.NewFailure("insufficient_stake")
	ErrStillMoving       = app.NewFailure("redelegated_too_recently")
	ErrTooManyEntries    = app.NewFailure("too_many_open_entries")
)

// The kinds of event that account for all stake. Their Subject is the validator.
const (
	EventDelegate   = "delegate"
	EventUndelegate = "undelegate"
	// A redelegation is one event of each of these kinds, in this order.
	EventRedelegateFrom = "redelegate_from"
	EventRedelegateTo   = "redelegate_to"
	// EventPayout names the holder in To. All the others name it in From.
	EventPayout = "payout"
	// EventCharge is one holder's share of a slash, and its Subject the offender. The events after
	// it say where the share was taken, lot by lot: from stake that is bonded to their Subject, or
	// from the withdrawal "validator/height of the undelegation".
	EventCharge      = "charge"
	EventChargedBond = "charged_bond"
	EventChargedExit = "charged_exit"
)

// Bond moves funds from the holder's balance into its holding. It leaves the validator's total to
// the caller, so that a founding writes each total once.
func Bond(c *app.Context, validator validators.Number, holder chain.Address, amount uint64) error {
	if err := c.Transfer(holder, Pool, amount); err != nil {
		return err
	}
	e := open(c, holdingKey{validator, holder}, history.Horizon(c))
	e.Lots = append(e.Lots, lot{Amount: amount, Since: c.Height})
	return e.saveWithinCap(c)
}

// Delegate bonds some of the sender's funds to v.
func Delegate(c *app.Context, v *validators.Record, amount uint64) error {
	if err := Bond(c, v.Number, c.Sender, amount); err != nil {
		return err
	}
	v.Change(c, func() { v.Stake += amount })
	emit(c, EventDelegate, v, amount)
	return nil
}

// Undelegate starts the withdrawal of the sender's oldest stake with v.
func Undelegate(c *app.Context, v *validators.Record, amount uint64) error {
	e := open(c, holdingKey{v.Number, c.Sender}, history.Horizon(c))
	taken, err := e.take(amount, true)
	if err != nil {
		return err
	}
	// A holding's first withdrawal and its last are vital. Hundreds of trifles between them are not.
	if amount < e.bondedBefore && slices.ContainsFunc(e.Lots, func(l lot) bool { return l.Left > 0 }) {
		c.WaiveVital()
	}
	for _, l := range taken {
		l.Left = c.Height
		e.Lots = append(e.Lots, l)
	}
	enqueue(c, e.key)
	v.Change(c, func() { v.Stake -= amount })
	emit(c, EventUndelegate, v, amount)
	if c.Rules < chain.AssetRules {
		return e.saveWithinCap(c)
	}
	// Only withdrawals count against a withdrawal, and the last place is kept for all that is left.
	e.saveAtCost(c)
	if len(e.Lots) >= MaxEntries && e.bonded() > 0 && len(e.position(0).Exits) >= MaxEntries {
		return ErrTooManyEntries.Because("the account has %d withdrawals from that validator under way; undelegate all that is left, or wait until some are paid", MaxEntries-1)
	}
	return nil
}

// Redelegate moves the sender's oldest stake with one validator to another. Stake that is still
// liable for a third cannot move, so a slash never follows a lot for more than one step.
func Redelegate(c *app.Context, from, to *validators.Record, amount uint64) error {
	horizon := history.Horizon(c)
	source, target := open(c, holdingKey{from.Number, c.Sender}, horizon), open(c, holdingKey{to.Number, c.Sender}, horizon)
	taken, err := source.take(amount, false)
	if err != nil {
		return err
	}
	for _, l := range taken {
		target.Lots = append(target.Lots, lot{Amount: l.Amount, Since: c.Height, Origin: from.Number, OriginSince: l.Since})
	}
	source.Moves = slices.DeleteFunc(source.Moves, func(m move) bool { return m.To == to.Number })
	source.Moves = append(source.Moves, move{to.Number, c.Height})
	from.Change(c, func() { from.Stake -= amount })
	to.Change(c, func() { to.Stake += amount })
	emit(c, EventRedelegateFrom, from, amount)
	emit(c, EventRedelegateTo, to, amount)
	if c.Rules >= chain.AssetRules && source.bonded() == 0 {
		source.saveAtCost(c)
	} else if err := source.saveWithinCap(c); err != nil {
		return err
	}
	// Each lot keeps its own history, so a full holding that moves whole needs as much room again.
	if c.Rules >= chain.StrictRules && source.bonded() == 0 {
		return target.saveWithin(c, 2*MaxEntries)
	}
	return target.saveWithinCap(c)
}

// take removes amount from the bonded lots, oldest first, and returns it as lots.
func (e *edit) take(amount uint64, evenMoving bool) (taken []lot, err error) {
	if amount > e.bondedBefore {
		return nil, ErrInsufficientStake.Because("the account has %d with that validator, not %d", e.bondedBefore, amount)
	}
	for i := 0; i < len(e.Lots) && amount > 0; i++ {
		part := e.Lots[i]
		if part.Left > 0 || part.Origin != 0 && !evenMoving {
			continue
		}
		part.Amount = min(part.Amount, amount)
		e.Lots[i].Amount -= part.Amount
		amount -= part.Amount
		taken = append(taken, part)
	}
	if amount > 0 {
		return nil, ErrStillMoving.Because("%d of that stake was itself redelegated; wait until the horizon passes it", amount)
	}
	return taken, nil
}

func (e *edit) saveAtCost(c *app.Context) {
	// Its bytes alone understate what a large holding costs to decode and sort.
	c.Spend(uint64(e.weight()))
	e.save(c)
}

func (e *edit) saveWithinCap(c *app.Context) error { return e.saveWithin(c, MaxEntries) }

// saveWithin relies on the failure of the transaction to undo a save that passed the cap.
func (e *edit) saveWithin(c *app.Context, lots int) error {
	e.saveAtCost(c)
	if len(e.Lots) > lots || max(len(e.Past), len(e.Moves)) > MaxEntries {
		return ErrTooManyEntries.Because("the account has %d open entries with that validator; wait until the horizon passes some", MaxEntries)
	}
	return nil
}

func emit(c *app.Context, kind string, v *validators.Record, amount uint64) {
	c.Emit(chain.Event{Kind: kind, From: c.Sender, Amount: amount, Subject: v.Name})
}
