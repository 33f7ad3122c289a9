package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// mostJoined is how many of the proofs that bans have excused the provider takes in one block.
const mostJoined = 1000

// A docket is a penalty under version 3 of the rules. Every proven height must be recorded and swept, and
// each holder pays on the most that it held at any of them.
type docket struct {
	proven map[uint64]bool
	// waiting are the heights that no sweep has begun for, since a block.
	waiting []uint64
	since   uint64
	// peaks add up to sum. Debts are what each holder owes in all, and add up to the fraction of sum.
	peaks, debts map[chain.Address]uint64
	sum          uint64
	// announced adds up the slash and its raises, which is at least the fraction of heaviest, the largest
	// stake at any one height that was swept.
	announced, heaviest uint64
	isAnnounced         bool
	// inherited means that earlier rules fixed a slash. What they left unpaid, the first sweep takes over.
	inherited, swept bool
	// sweeps counts those that have begun.
	sweeps int
}

// named returns the penalty of a subject that begins "validator/offence", and the rest of that. With a height, it is
// that of the height's term. Without, it is the oldest whose sweep may begin.
func (p *penalties) named(b *block, subject string) (o *penalty, rest string, _ error) {
	validator, rest, _ := strings.Cut(subject, "/")
	offence, rest, _ := strings.Cut(rest, "/")
	o = p.answered[charge{validator: validator, offence: offence}]
	if v := p.inbox.book.validators[validator]; v != nil && offence == provider.OffenceDowntime {
		height, err := strconv.ParseUint(rest, 10, 64)
		for _, t := range slices.Backward(v.served) {
			past := p.answered[charge{validator, offence, t.until}]
			if past != nil && (err == nil && t.from <= height && height < t.until || err != nil && past.mayBeginSweep(b)) {
				o = past
			}
		}
	}
	if o == nil {
		return nil, "", fmt.Errorf("%q names no penalty", subject)
	}
	if o.docket == nil {
		fixed := len(o.fixedOn) > 0
		o.docket = &docket{
			proven: map[uint64]bool{}, peaks: map[chain.Address]uint64{}, debts: map[chain.Address]uint64{},
			announced: floorOf(o.fraction, o.stake), heaviest: o.stake, isAnnounced: fixed, inherited: fixed,
		}
	}
	return o, rest, nil
}

func (o *penalty) mayBeginSweep(b *block) bool {
	return o.docket != nil && len(o.waiting) > 0 && b.Height >= o.since+slashDelay && (!o.swept || o.firm == 0)
}

// lastSweep returns the number of the sweep that takes the newest proven height.
func (d *docket) lastSweep() int { return d.sweeps + min(len(d.waiting), 1) }

// mayStillSweep reports whether the provider can have yet to act on the end of a sweep. It does so in the block after.
func (o *penalty) mayStillSweep(b *block, number int) bool {
	switch o.sweeps {
	case number:
		return b.Height <= o.deadline
	case number + 1:
		return b.Height == o.opened+slashDelay
	}
	return o.sweeps < number
}

// record checks that a height which a penalty records is proven, and new.
func (p *penalties) record(b *block, subject string) error {
	o, rest, err := p.named(b, subject)
	if err != nil {
		return err
	}
	height, err := strconv.ParseUint(rest, 10, 64)
	isProven := slices.Contains(o.fixedOn, height) ||
		slices.ContainsFunc(p.inbox.proofs[o.charge], func(f *proof) bool { return f.providerHeight == height })
	if err != nil || !isProven || o.proven[height] || height < p.inbox.book.horizon {
		return fmt.Errorf("%s is recorded, which no new evidence proves", subject)
	}
	if len(o.waiting) == 0 {
		o.since = b.Height
	}
	o.proven[height], o.waiting = true, append(o.waiting, height)
	if o.collection != nil && height < o.liableSince {
		o.noteMoves(p.inbox.book.validators[o.validator], height)
	}
	if !slices.Contains(p.open, o) {
		p.open = append(p.open, o)
	}
	return nil
}

// sweep works out what each holder owes for the heights that wait.
func (p *penalties) sweep(b *block, subject string) error {
	o, _, err := p.named(b, subject)
	switch {
	case err != nil:
		return err
	case len(o.waiting) == 0 || !o.isAnnounced && b.Height != o.banned+slashDelay:
		return fmt.Errorf("%s is swept, with no new height or not %d blocks after its ban", subject, slashDelay)
	case o.swept && o.firm > 0:
		return fmt.Errorf("%d holders have still not paid their share of the slash of %s", o.firm, o.validator)
	}
	if err := p.checkHeaviest(o); err != nil {
		return err
	}
	offender := p.inbox.book.validators[o.validator]
	held := offender.most(o.waiting)
	c := &collection{
		offender: o.validator, providerHeight: slices.Min(o.waiting), owed: map[chain.Address]share{},
		blocksAllowed: uint64((len(held) + len(offender.journal)/10) / slowestCollection),
	}
	c.noteMoves(offender, slices.Min(slices.Collect(maps.Keys(o.proven))))
	for _, holder := range inOrder(held) {
		before, rise := floorOf(o.fraction, o.sum), held[holder]-min(held[holder], o.peaks[holder])
		o.sum, o.peaks[holder] = o.sum+rise, o.peaks[holder]+rise
		o.debts[holder] += floorOf(o.fraction, o.sum) - before
		if held[holder] > 0 && o.debts[holder] > o.paid[holder] {
			c.owed[holder], c.firm = share{amount: o.debts[holder] - o.paid[holder]}, c.firm+1
			// Under version 1 the provider kept no payments. It may credit one that had too little left in full.
			if p.charged[holder].apartFrom(o) > c.liableSince || o.oldRules && o.othersTook {
				c.excuse(holder)
			}
		}
	}
	o.collection, o.waiting, o.swept, o.opened = c, nil, true, b.Height-slashDelay
	o.sweeps++
	p.setDeadline(b, o)
	p.sortOpen()
	return nil
}

// heaviestWaiting returns the height with the most stake of those that wait, or nil.
func (p *penalties) heaviestWaiting(o *penalty) (best *proof) {
	for _, height := range o.waiting {
		set := p.inbox.timeline.moments[height].set
		index, _ := set.ByName(o.validator)
		if f := (&proof{providerHeight: height, stake: set.Members()[index].Power}); best == nil || f.outweighs(best) {
			best = f
		}
	}
	return best
}

// checkHeaviest holds the provider's record of a first slash to the heaviest of the proofs that wait.
func (p *penalties) checkHeaviest(o *penalty) error {
	best := p.heaviestWaiting(o)
	if o.heaviest = max(o.heaviest, best.stake); o.isAnnounced {
		return nil
	}
	stages := p.stagesOf(o)
	if len(stages) == 0 {
		return fmt.Errorf("the provider keeps no record of the penalty of %s", o.validator)
	}
	claim := stages[0]
	if claim.ProviderHeight != best.providerHeight || claim.Stake < best.stake {
		return fmt.Errorf("%s is charged on a stake of %d after provider block %d, though %d after %d was proven in time",
			o.validator, claim.Stake, claim.ProviderHeight, best.stake, best.providerHeight)
	}
	if !slices.ContainsFunc(p.inbox.proofs[o.charge], func(f *proof) bool {
		return f.ledger == claim.LedgerID && f.height == claim.Height && f.providerHeight == claim.ProviderHeight
	}) || claim.Amount != floorOf(o.fraction, claim.Stake) {
		return fmt.Errorf("the record of %s has a slash of %d for height %d, which no evidence proves", o.validator, claim.Amount, claim.Height)
	}
	return nil
}

// announce takes a slash or a raise, whose amount checkDocket judges once the block's charges are known.
func (p *penalties) announce(b *block, event chain.Event) error {
	i := slices.IndexFunc(p.open, func(o *penalty) bool {
		if o.validator != event.Subject || o.docket == nil || !o.swept {
			return false
		}
		if event.Kind == provider.EventSlash {
			return !o.isAnnounced
		}
		return o.isAnnounced && b.Height <= o.deadline && o.announced < o.mostAnnounced()
	})
	if i < 0 {
		return fmt.Errorf("%s is slashed, with no ban %d blocks before that still lacked its slash, and no higher peak", event.Subject, slashDelay)
	}
	p.open[i].announced += event.Amount
	p.open[i].isAnnounced = true
	return nil
}

func (o *penalty) paidInAll() (sum uint64) {
	for _, amount := range o.paid {
		sum += amount
	}
	return sum
}

// mostAnnounced is the fraction of the peaks, or more if earlier rules charged heights that are gone.
func (o *penalty) mostAnnounced() uint64 {
	most := floorOf(o.fraction, max(o.sum, o.heaviest))
	if !o.inherited {
		return most
	}
	burnable := o.paidInAll()
	for _, s := range o.owed {
		burnable += s.amount
	}
	return max(most, burnable)
}

// checkDocket demands each sweep in time, and a slash that grows to the exact amount as it is collected.
func (p *penalties) checkDocket(b *block, o *penalty) error {
	due := o.since + slashDelay
	if o.swept {
		// It waits for the last sweep, whose deadline has slashDelay to spare.
		due = max(due, o.deadline-slashDelay+1)
	}
	if len(o.waiting) > 0 && b.Height >= due || o.swept && !o.isAnnounced {
		return fmt.Errorf("%s was found guilty at height %d and is not slashed", o.validator, o.since)
	}
	if !o.swept || b.Height > o.deadline {
		return nil
	}
	least := max(floorOf(o.fraction, o.heaviest), o.paidInAll())
	if b.Height == o.deadline {
		least = max(least, floorOf(o.fraction, o.sum))
	}
	if o.announced < least || o.announced > o.mostAnnounced() {
		return fmt.Errorf("%s is slashed %d, where %v of %d is %d", o.validator, o.announced, o.fraction, o.sum, floorOf(o.fraction, o.sum))
	}
	return nil
}

// checkAllRecorded demands that no proof of this block is ignored, and keeps only those that may still be recorded.
func (p *penalties) checkAllRecorded(b *block, o *penalty) error {
	horizon := p.inbox.book.horizon
	isRecorded := func(f *proof) bool {
		if o.docket == nil {
			return o.collection != nil && (f.providerHeight == o.providerHeight || o.isFinal(horizon))
		}
		return o.proven[f.providerHeight]
	}
	// What a ban has excused joins a penalty as that begins, if the block surely had room for it.
	takesExcused := o.offence == provider.OffenceDowntime && o.banned == b.Height && b.count(provider.EventProven) < mostJoined
	for _, f := range p.inbox.proofs[o.charge] {
		isDue := f.offered == b.Height || takesExcused && f.rules >= chain.StrictRules && f.providerHeight >= horizon
		if f.binding && isDue && !isRecorded(f) && !p.inbox.mayHaveLapsed(b, f.providerHeight) {
			return fmt.Errorf("block %d proved %s of %s after provider block %d, and its penalty ignores that", f.offered, o.offence, o.validator, f.providerHeight)
		}
	}
	if o.collection != nil {
		p.inbox.proofs[o.charge] = slices.DeleteFunc(p.inbox.proofs[o.charge], func(f *proof) bool { return f.providerHeight < horizon || isRecorded(f) })
	}
	return nil
}

// lowestWaiting returns the lowest height that a sweep has yet to begin for.
func (d *docket) lowestWaiting() uint64 {
	if len(d.waiting) == 0 {
		return math.MaxUint64
	}
	return slices.Min(d.waiting)
}
