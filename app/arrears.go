package app

import (
	"cmp"

	"harbor/chain"
)

// From version 6 of the rules a destination's Told never goes back. What it has refused is repeated beside the new
// rulings, in passes, so that no refused freeze holds up a pause or an unfreeze. Every decree carries its ban's present
// state, and queues keep their order, so a destination ends with the right bans whichever ruling is sent first.

// rulingsToAll bounds one block's rulings for all destinations. With a full load of transfers they still fit in a packet.
const rulingsToAll = 4 * rulingsPerBlock

// A span is the rulings from First to Last. The zero span is empty.
type span struct{ First, Last uint64 }

// arrears is what a destination has been sent, or is owed, out of the order of Told.
type arrears struct {
	// Pause is the pause, or the end of one, that has been sent ahead.
	Pause uint64
	// Repeating is what remains of this pass, and Refused what has come back for the next.
	Repeating, Refused span
	// Echo is the transfer of the first echo since anything last came back.
	Echo uint64
}

var arrearsOf = NewMap[chain.LedgerID, arrears]("arrears")

// An errand is one block's decrees for one destination.
type errand struct {
	*Destination
	arrears
	stored        arrears
	news, repeats []chain.Decree
	// endsPass means that no ruling of the pass is left after repeats.
	endsPass bool
}

func proclaimWithArrears(bank *Context, h herald) {
	if len(h.Destinations) == 0 {
		return
	}
	beginTiming(bank)
	pause, _ := newestRuling.Get(bank, everyone)
	var due []*errand
	for i := range h.Destinations {
		e := &errand{Destination: &h.Destinations[i]}
		e.stored, _ = arrearsOf.Get(bank, e.Ledger)
		if e.arrears = e.stored; e.Repeating == (span{}) && bank.Time >= e.RetryAt {
			e.Repeating, e.Refused, e.RetryAt = e.Refused, span{}, 0
		}
		if e.Pause < pause || e.Told < h.Rulings || e.Repeating != (span{}) || e.owesWord() || e.wantsEcho() && e.Echo == 0 {
			due = append(due, e)
		}
	}
	if len(due) == 0 {
		return
	}
	// Each search after a change rebuilds the state's tree, so all come first.
	for _, e := range due {
		limit := min(rulingsPerBlock, rulingsToAll/len(due))
		e.news, _ = rulingsIn(bank, span{e.Told + 1, h.Rulings}, limit)
		e.repeats, e.endsPass = rulingsIn(bank, e.Repeating, limit-len(e.news))
	}
	for _, e := range due {
		if e.run(bank, pause, h.Rulings); e.arrears != e.stored {
			arrearsOf.Set(bank, e.Ledger, e.arrears)
		}
	}
	heraldCell.Set(bank, h)
}

// owesWord lets no refusal put off a forbidding.
func (e *errand) owesWord() bool { return !e.Announced && (e.RetryAt == 0 || !e.Allowed) }

func (a *arrears) owesRepeats() bool { return a.Repeating != span{} || a.Refused != span{} }

// wantsEcho is true once all that was refused has been sent again. Only refusals come back, so nothing else
// would tell that the last of them has been taken.
func (e *errand) wantsEcho() bool { return e.Refusal != "" && e.Announced && !e.owesRepeats() }

// run stops where the exit is full. An allowance goes last, so that no funds reach a ledger before its list.
func (e *errand) run(bank *Context, pause, newest uint64) {
	if e.owesWord() && !e.Allowed {
		e.Announced = e.send(bank, chain.Decree{Kind: e.word()})
	}
	if e.Pause < pause && e.send(bank, decreeOf(bank, pause, everyone)) {
		e.Pause = pause
	}
	goes := func(decree chain.Decree) bool { return decree.Number == e.Pause || e.send(bank, decree) }
	for _, decree := range e.news {
		if !goes(decree) {
			return
		}
		e.Told = decree.Number
	}
	for _, decree := range e.repeats {
		if e.Repeating.First = decree.Number; !goes(decree) {
			return
		}
	}
	if e.endsPass {
		e.Repeating = span{}
	}
	if e.Told < newest || e.owesRepeats() {
		return
	}
	if e.owesWord() {
		e.Announced = e.send(bank, chain.Decree{Kind: e.word()})
	}
	if e.wantsEcho() && e.send(bank, chain.Decree{Kind: chain.DecreeEcho}) {
		e.Echo = cmp.Or(e.Echo, e.LastSent)
	}
}

// noteReturn enters a decree that has come back in the destination's arrears.
func (d *Destination) noteReturn(bank *Context, t *chain.Transfer) {
	a, _ := arrearsOf.Get(bank, d.Ledger)
	switch decree := t.Decree(); {
	case decree.Kind == chain.DecreeEcho && t.Refusal == ErrStateFull.code:
		// The provider gives this reason for whatever the destination itself has sent back.
		if a.Echo != 0 && t.Number >= a.Echo {
			d.Refusal = ""
		}
		return
	case decree.Number == 0:
		// The word is repeated after an echo too, since that spaces the tries.
		d.Announced = false
	case decree.Account == everyone:
		a.Pause = 0
	default:
		a.Refused = span{min(cmp.Or(a.Refused.First, decree.Number), decree.Number), max(a.Refused.Last, decree.Number)}
	}
	a.Echo = 0
	arrearsOf.Set(bank, d.Ledger, a)
	d.noteRefusal(bank, t)
}

// sentAgain returns the destinations whose refusal only an echo has yet to end.
func sentAgain(bank *View, h herald) (waiting []chain.LedgerID) {
	for _, d := range h.Destinations {
		if bank.Rules < chain.GuardedRules || d.Refusal == "" {
			continue
		}
		if a, _ := arrearsOf.Get(bank, d.Ledger); a.Echo != 0 {
			waiting = append(waiting, d.Ledger)
		}
	}
	return waiting
}
