package stake

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/validators"
)

// Heights is a set of provider heights. It returns its lowest from one height up to but not including another.
type Heights func(from, until uint64) (lowest uint64, found bool)

func (in Heights) has(from, until uint64) bool {
	_, found := in(from, until)
	return found
}

// never is the end of stake that is still bonded.
const never = ^uint64(0)

// Takings are one block's charges for one penalty. The holders have lost them, and Burn ends the work.
type Takings struct {
	Amount uint64

	c        *app.Context
	offender *validators.Record
	horizon  uint64
	// offences are the heights whose stake is liable.
	offences Heights
	budget   *int
	events   []chain.Event
	// unbonded is what each validator's total has lost.
	unbonded map[validators.Number]uint64
}

func newTakings(c *app.Context, offender *validators.Record, offences Heights, budget *int) *Takings {
	return &Takings{
		c: c, offender: offender, horizon: history.Horizon(c), offences: offences, budget: budget,
		unbonded: make(map[validators.Number]uint64),
	}
}

// Burn announces the charges, lowers the validators' totals, and destroys the funds.
func (t *Takings) Burn() error {
	for _, event := range t.events {
		t.c.Emit(event)
	}
	for _, number := range slices.Sorted(maps.Keys(t.unbonded)) {
		v := validators.Get(t.c, number.Name(t.c))
		v.Change(t.c, func() { v.Stake -= t.unbonded[number] })
	}
	return t.c.Burn(Pool, t.Amount)
}

// A liability is a lot that backed an offence, and the validator that it is with now.
type liability struct {
	*lot
	validator validators.Number
}

// A trail is some of one holder's holdings, and the liable lots in them.
type trail struct {
	edits  []*edit
	liable []liability
}

// begin starts a trail at the holder's holding with the offender.
func (t *Takings) begin(own *edit) trail {
	found := trail{edits: []*edit{own}}
	for i := range own.Lots {
		l, until := &own.Lots[i], never
		if l.Left > 0 {
			until = l.Left
		}
		if t.offences.has(l.Since, until) {
			found.liable = append(found.liable, liability{l, t.offender.Number})
		}
	}
	return found
}

// follow extends a trail to where the holder has redelegated, and returns the work that this took.
func (t *Takings) follow(found *trail, m move) (weight int) {
	if !t.offences.has(0, m.Latest) {
		return 0
	}
	target := open(t.c, holdingKey{m.To, found.edits[0].key.Holder}, t.horizon)
	found.edits = append(found.edits, target)
	for i := range target.Lots {
		if l := &target.Lots[i]; l.Origin == t.offender.Number && t.offences.has(l.OriginSince, l.Since) {
			found.liable = append(found.liable, liability{l, m.To})
		}
	}
	*t.budget -= target.weight()
	return target.weight()
}

// charge takes what is due, or what is left, from a trail.
func (t *Takings) charge(found trail, due uint64) (paid uint64) {
	var total, passed uint64
	for _, l := range found.liable {
		total += l.Amount
	}
	if due = min(due, total); due == 0 {
		return 0
	}
	holder := found.edits[0].key.Holder
	t.events = append(t.events, chain.Event{Kind: EventCharge, From: holder, Amount: due, Subject: t.offender.Name})
	// Like the holders, each lot pays the rise in a running total, so the parts add up exactly.
	for _, l := range found.liable {
		passed += l.Amount
		owed := proportion(due, passed, total)
		t.take(holder, l, owed-paid)
		paid = owed
	}
	for _, e := range found.edits {
		e.save(t.c)
	}
	t.Amount += paid
	return paid
}

// proportion returns amount × part ÷ whole, rounded down. Part must be at most whole, which is not 0.
func proportion(amount, part, whole uint64) uint64 {
	high, low := bits.Mul64(amount, part)
	quotient, _ := bits.Div64(high, low, whole)
	return quotient
}

func (t *Takings) take(holder chain.Address, l liability, amount uint64) {
	if amount == 0 {
		return
	}
	l.Amount -= amount
	event := chain.Event{Kind: EventChargedBond, From: holder, Amount: amount, Subject: t.offender.Name}
	if l.validator != t.offender.Number {
		event.Subject = l.validator.Name(t.c)
	}
	if l.Left == 0 {
		t.unbonded[l.validator] += amount
	} else {
		event.Kind, event.Subject = EventChargedExit, fmt.Sprintf("%s/%d", event.Subject, l.Left)
	}
	t.events = append(t.events, event)
}
