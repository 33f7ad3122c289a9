package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// slashDelay is how many blocks after the ban the slash comes.
const slashDelay = 5

// penalties checks that each proven offence gets one ban at once and one slash five blocks later, and
// that nothing else is ever slashed. The amounts are in sweeps.go. Before version 3 of the rules, the slash
// was on the heaviest proof by then, and a later proof on a stake over a tenth larger raised it.
type penalties struct {
	counter
	inbox  *inbox
	claims []provider.Penalty
	// answered holds the penalty of each offence that has had one.
	answered map[charge]*penalty
	// open are the penalties that are not yet wholly collected, in the order in which they were last opened.
	open    []*penalty
	begun   int
	charged map[chain.Address]lastCharges
	// paying is the holder's share whose places the next events name.
	paying payment
}

type penalty struct {
	charge
	// opened is the height of the ban, or of the graver proof behind the last of its raises.
	banned, opened uint64
	number, raises int
	fraction       chain.Fraction
	// stake is what the slash was last fixed on, and paid what each holder has paid toward it.
	stake uint64
	paid  map[chain.Address]uint64
	// oldRules means that it was first fixed under version 1, when the provider kept no payments.
	// othersTook means that another slash may have left some holder too little for its first share.
	oldRules, othersTook bool
	// collection is nil until the slash or its raise is fixed.
	*collection
	// fixedOn are the provider heights that the slash was fixed on before version 3, and docket is nil until that.
	fixedOn []uint64
	*docket
}

// isFinal reports whether nothing tells any more who paid a slash under version 1.
func (o *penalty) isFinal(horizon uint64) bool {
	return o.oldRules && o.raises == 0 && len(o.paid) > 0 && o.providerHeight < horizon
}

// isRaisedBy reports whether a proof in a block is a graver offence than the slash was fixed on.
func (o *penalty) isRaisedBy(f *proof, b *block, horizon uint64) bool {
	if b.rules < chain.AssetRules || o.collection == nil || b.rules >= chain.FairRules || o.isFinal(horizon) {
		return false
	}
	return f.stake > o.stake && f.stake-o.stake > o.stake/10
}

func (p *penalties) check(b *block) error {
	book := p.inbox.book
	for c, o := range p.answered {
		// A new outage after an unjailing is a new offence.
		if v := book.validators[c.validator]; c.offence == provider.OffenceDowntime && c.until == 0 && v.unjailedAt > o.banned {
			delete(p.answered, c)
			delete(p.inbox.proofs, c)
			if b.rules >= chain.StrictRules {
				o.until = v.unjailedAt
				p.answered[o.charge] = o
			}
		}
	}
	for _, o := range p.open {
		if o.collection != nil {
			o.noteNewMoves(book.validators[o.validator], b.Height)
		}
	}
	fix := p.announce
	if b.rules < chain.FairRules {
		fix = p.fix
	}
	for _, event := range b.ownEvents() {
		var err error
		switch event.Kind {
		case provider.OffenceDoubleSign, provider.OffenceDowntime:
			err = p.begin(b, charge{validator: event.Subject, offence: event.Kind})
		case provider.EventGraver:
			err = p.reopen(b, event.Subject)
		case provider.EventSlash, provider.EventRaise:
			err = fix(b, event)
		case provider.EventProven:
			err = p.record(b, event.Subject)
		case provider.EventSweep:
			err = p.sweep(b, event.Subject)
		case provider.EventCharge:
			err = p.collect(b, event)
		case provider.EventChargedBond, provider.EventChargedExit:
			err = p.take(b, event)
		}
		if err != nil {
			return err
		}
	}
	p.sortOpen()
	if err := p.paying.checkWhole(); err != nil {
		return err
	}
	return p.checkDeadlines(b)
}

// sortOpen puts slashes that are fixed in one block in the order of their first proofs, as they are collected.
func (p *penalties) sortOpen() {
	slices.SortFunc(p.open, func(a, b *penalty) int {
		return cmp.Or(cmp.Compare(a.opened, b.opened), cmp.Compare(a.number, b.number))
	})
}

func (p *penalties) begin(b *block, c charge) error {
	if earlier, answered := p.answered[c]; answered {
		return fmt.Errorf("%s gets a second penalty for %s, after that of height %d", c.validator, c.offence, earlier.banned)
	}
	if v := p.inbox.book.validators[c.validator]; !v.banned && (c.offence == provider.OffenceDoubleSign || !v.jailed) {
		return fmt.Errorf("%s is found guilty of %s and not banned", c.validator, c.offence)
	}
	// The timeline still ends before this block, whose deliveries ran under the settings there.
	settings := p.inbox.timeline.newest().settings
	fraction := settings.DoubleSignSlash
	if c.offence == provider.OffenceDowntime {
		fraction = settings.DowntimeSlash
		if err := p.checkNotExcused(b, c, fraction); err != nil {
			return err
		}
	}
	p.begun++
	p.answered[c] = &penalty{charge: c, number: p.begun, banned: b.Height, opened: b.Height, fraction: fraction, paid: map[chain.Address]uint64{}}
	p.open = append(p.open, p.answered[c])
	return nil
}

// stagesOf returns what the provider's own record says of a penalty, first and after each raise.
func (p *penalties) stagesOf(o *penalty) []provider.PenaltyStage {
	for _, claim := range p.claims {
		if claim.Validator == o.validator && claim.Offence == o.offence && claim.BanHeight == o.banned {
			return claim.Stages()
		}
	}
	return nil
}

// reopen checks that a graver offence is proven. What was still owed for the lesser one is owed no more.
func (p *penalties) reopen(b *block, validator string) error {
	var o *penalty
	for _, offence := range []string{provider.OffenceDoubleSign, provider.OffenceDowntime} {
		one := p.answered[charge{validator: validator, offence: offence}]
		if one == nil || !slices.ContainsFunc(p.inbox.proofs[one.charge], func(f *proof) bool { return one.isRaisedBy(f, b, p.inbox.book.horizon) }) {
			continue
		}
		// The record says which of two penalties was raised. But the move to version 3 takes a raise that still waits out of it.
		later := p.stagesOf(one)
		later = later[min(one.raises+1, len(later)):]
		if len(later) == 0 && o == nil || len(later) > 0 && later[0].SlashHeight == b.Height+slashDelay {
			o = one
		}
	}
	if o == nil {
		return fmt.Errorf("the penalty of %s is raised, with no proof on a stake over a tenth larger", validator)
	}
	o.opened, o.raises, o.collection = b.Height, o.raises+1, nil
	p.open = append(slices.DeleteFunc(p.open, func(other *penalty) bool { return other == o }), o)
	return nil
}

// fix checks a slash against the proofs. Where the provider was free to have weighed a proof or not,
// its own record says which it chose.
func (p *penalties) fix(b *block, event chain.Event) error {
	i := slices.IndexFunc(p.open, func(o *penalty) bool {
		return o.validator == event.Subject && o.collection == nil && o.opened+slashDelay == b.Height &&
			(o.raises > 0) == (event.Kind == provider.EventRaise)
	})
	if i < 0 {
		return fmt.Errorf("%s is slashed, with no ban %d blocks before that still lacked its slash", event.Subject, slashDelay)
	}
	due := p.open[i]
	stages := p.stagesOf(due)
	if len(stages) <= due.raises {
		return fmt.Errorf("the provider keeps no record of the penalty of %s", due.validator)
	}
	claim, proofs := &stages[due.raises], p.inbox.proofs[due.charge]
	k := slices.IndexFunc(proofs, func(f *proof) bool {
		return f.ledger == claim.LedgerID && f.height == claim.Height && f.providerHeight == claim.ProviderHeight && f.stake == claim.Stake
	})
	if k < 0 {
		return fmt.Errorf("%s is charged on a stake of %d after provider block %d, which no evidence proves", due.validator, claim.Stake, claim.ProviderHeight)
	}
	for _, other := range proofs {
		if other.binding && other.offered >= due.opened && other.outweighs(proofs[k]) {
			return fmt.Errorf("%s is charged on a stake of %d after provider block %d, though %d after %d was proven in time",
				due.validator, claim.Stake, claim.ProviderHeight, other.stake, other.providerHeight)
		}
	}
	slashed := floorOf(due.fraction, due.stake) + event.Amount
	if exact := floorOf(due.fraction, claim.Stake); slashed != exact || claim.Amount != exact {
		return fmt.Errorf("%s is slashed %d, recorded as %d, where %v of %d is %d", due.validator, slashed, claim.Amount, due.fraction, claim.Stake, exact)
	}
	due.stake, due.oldRules = claim.Stake, due.oldRules || b.rules < chain.AssetRules
	due.collection, due.fixedOn = p.newCollection(due, claim.ProviderHeight), append(due.fixedOn, claim.ProviderHeight)
	p.setDeadline(b, due)
	return nil
}

func (p *penalties) setDeadline(b *block, due *penalty) {
	due.deadline = b.Height + slashDelay
	for _, o := range p.open {
		if o.collection != nil {
			due.deadline += o.blocksAllowed
		}
	}
}

func (p *penalties) checkDeadlines(b *block) error {
	for _, o := range p.open {
		if o.docket != nil {
			if err := p.checkDocket(b, o); err != nil {
				return err
			}
		}
		switch {
		case o.collection == nil && b.Height >= o.opened+slashDelay:
			return fmt.Errorf("%s was found guilty at height %d and is not slashed", o.validator, o.opened)
		case o.collection != nil && o.firm > 0 && b.Height >= o.deadline:
			return fmt.Errorf("%d holders have still not paid their share of the slash of %s", o.firm, o.validator)
		}
	}
	p.open = slices.DeleteFunc(p.open, func(o *penalty) bool {
		return o.collection != nil && o.firm == 0 && b.MaturedThrough > o.providerHeight &&
			(o.docket == nil || len(o.waiting) == 0 && b.Height >= o.deadline)
	})
	for c, proofs := range p.inbox.proofs {
		if o := p.answered[c]; o != nil && (o.collection != nil || b.rules >= chain.FairRules) {
			check := p.checkAllRecorded
			if b.rules < chain.FairRules {
				check = p.checkNoGraver
			}
			if err := check(b, o); err != nil {
				return err
			}
			continue
		} else if o != nil {
			continue
		}
		for _, f := range proofs {
			if (f.binding || b.MaturedThrough > f.providerHeight) && !p.mayBeExcused(b, f) {
				return fmt.Errorf("block %d proved %s of %s, and it goes unpunished", f.offered, c.offence, c.validator)
			}
		}
	}
	return nil
}

// checkNotExcused demands that a penalty for downtime which begins after a ban has a proof that outweighs the ban.
func (p *penalties) checkNotExcused(b *block, c charge, fraction chain.Fraction) error {
	ban := p.answered[charge{validator: c.validator, offence: provider.OffenceDoubleSign}]
	if ban == nil {
		return nil
	}
	least := p.slashSoFar(b, ban)
	if !slices.ContainsFunc(p.inbox.proofs[c], func(f *proof) bool { return floorOf(fraction, f.stake) > least }) {
		return fmt.Errorf("%s is punished for downtime, which its ban with a slash of %d excuses", c.validator, least)
	}
	return nil
}

// slashSoFar returns what is fixed of a slash. From version 4 of the rules, a recorded height counts before its sweep.
func (p *penalties) slashSoFar(b *block, o *penalty) uint64 {
	if o.docket == nil {
		return floorOf(o.fraction, o.stake)
	}
	if b.rules < chain.StrictRules || len(o.waiting) == 0 {
		return o.announced
	}
	return max(o.announced, floorOf(o.fraction, p.heaviestWaiting(o).stake))
}

// mayBeExcused reports whether a ban may have excused a proof that has opened no penalty. Each is judged in the block that brings it,
// or from version 6 of the rules once the sweep that was then the ban's last must have ended.
func (p *penalties) mayBeExcused(b *block, f *proof) bool {
	if f.offence != provider.OffenceDowntime || !p.inbox.book.validators[f.validator].banned {
		return false
	}
	ban := p.answered[charge{validator: f.validator, offence: provider.OffenceDoubleSign}]
	if ban == nil || !f.binding || f.offered != b.Height && f.awaitedSweep == 0 || b.rules < chain.AssetRules {
		return true
	}
	if f.offered == b.Height && b.rules >= chain.GuardedRules && ban.docket != nil && len(ban.proven) > 1 {
		f.awaitedSweep = ban.lastSweep()
	}
	if f.awaitedSweep > 0 && ban.mayStillSweep(b, f.awaitedSweep) {
		return true
	}
	f.awaitedSweep = 0
	// The ban's slash was no more than what is fixed by now, or than the fraction of a proof that awaits that.
	most := p.slashSoFar(b, ban)
	for _, other := range p.inbox.proofs[ban.charge] {
		most = max(most, floorOf(ban.fraction, other.stake))
	}
	return floorOf(p.inbox.timeline.newest().settings.DowntimeSlash, f.stake) <= most
}

// checkNoGraver demands that no proof which had to raise a fixed slash is left, and keeps only those
// that still may.
func (p *penalties) checkNoGraver(b *block, o *penalty) error {
	horizon := p.inbox.book.horizon
	graver := slices.DeleteFunc(p.inbox.proofs[o.charge], func(f *proof) bool {
		return f.providerHeight < horizon || f.stake <= o.stake || f.binding && !o.isRaisedBy(f, b, horizon)
	})
	if i := slices.IndexFunc(graver, func(f *proof) bool { return f.binding }); i >= 0 {
		return fmt.Errorf("block %d proved %s of %s on a stake of %d, and its slash stays on %d", graver[i].offered, o.offence, o.validator, graver[i].stake, o.stake)
	}
	if p.inbox.proofs[o.charge] = graver; len(graver) == 0 {
		delete(p.inbox.proofs, o.charge)
	}
	return nil
}

// lowestOpen returns the lowest provider height whose stake may yet be charged for a proven offence.
func (p *penalties) lowestOpen() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, o := range p.open {
		if o.collection != nil && o.firm > 0 {
			lowest = min(lowest, o.providerHeight)
		}
		if o.docket != nil {
			lowest = min(lowest, o.lowestWaiting())
		} else if o.collection == nil {
			// Any of the proofs may still be the one, so only passing them all is surely wrong.
			var highest uint64
			for _, f := range p.inbox.proofs[o.charge] {
				highest = max(highest, f.providerHeight)
			}
			lowest = min(lowest, highest)
		}
	}
	return lowest
}
