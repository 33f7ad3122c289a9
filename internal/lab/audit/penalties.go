package audit

import (
	"fmt"
	"math"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// slashDelay is how many blocks after the ban the slash comes.
const slashDelay = 5

// penalties checks that each proven offence gets one ban at once and one slash five blocks later,
// on the heaviest proof by then, and that nothing else is ever slashed.
type penalties struct {
	counter
	inbox  *inbox
	claims []provider.Penalty
	// answered holds the height of the ban for each offence that has had one.
	answered map[charge]uint64
	// open are the penalties that are not yet wholly collected, oldest first.
	open []*penalty
	// chargedAt is the last height at which each holder paid for any slash.
	chargedAt map[chain.Address]uint64
	// paying is the holder's share whose places the next events name.
	paying payment
}

type penalty struct {
	charge
	banned   uint64
	fraction chain.Fraction
	// collection is nil until the slash is fixed.
	*collection
}

func (p *penalties) check(b *block) error {
	book := p.inbox.book
	for c, height := range p.answered {
		// A new outage after an unjailing is a new offence.
		if c.offence == provider.OffenceDowntime && book.validators[c.validator].unjailedAt > height {
			delete(p.answered, c)
			delete(p.inbox.proofs, c)
		}
	}
	for _, event := range b.ownEvents() {
		var err error
		switch event.Kind {
		case provider.OffenceDoubleSign, provider.OffenceDowntime:
			err = p.begin(b, charge{event.Subject, event.Kind})
		case provider.EventSlash:
			err = p.fix(b, event)
		case provider.EventCharge:
			err = p.collect(b, event)
		case provider.EventChargedBond, provider.EventChargedExit:
			err = p.take(b, event)
		}
		if err != nil {
			return err
		}
	}
	if err := p.paying.checkWhole(); err != nil {
		return err
	}
	return p.checkDeadlines(b)
}

func (p *penalties) begin(b *block, c charge) error {
	if earlier, answered := p.answered[c]; answered {
		return fmt.Errorf("%s gets a second penalty for %s, after that of height %d", c.validator, c.offence, earlier)
	}
	if v := p.inbox.book.validators[c.validator]; !v.banned && (c.offence == provider.OffenceDoubleSign || !v.jailed) {
		return fmt.Errorf("%s is found guilty of %s and not banned", c.validator, c.offence)
	}
	// The timeline still ends before this block, whose deliveries ran under the settings there.
	settings := p.inbox.timeline.newest().settings
	fraction := settings.DoubleSignSlash
	if c.offence == provider.OffenceDowntime {
		fraction = settings.DowntimeSlash
	}
	p.answered[c] = b.Height
	p.open = append(p.open, &penalty{charge: c, banned: b.Height, fraction: fraction})
	return nil
}

// fix checks a slash against the proofs. Where the provider was free to have weighed a proof or not,
// its own record says which it chose.
func (p *penalties) fix(b *block, event chain.Event) error {
	i := slices.IndexFunc(p.open, func(o *penalty) bool {
		return o.validator == event.Subject && o.collection == nil && o.banned+slashDelay == b.Height
	})
	if i < 0 {
		return fmt.Errorf("%s is slashed, with no ban %d blocks before that still lacked its slash", event.Subject, slashDelay)
	}
	due := p.open[i]
	j := slices.IndexFunc(p.claims, func(c provider.Penalty) bool {
		return c.Validator == due.validator && c.Offence == due.offence && c.BanHeight == due.banned
	})
	if j < 0 {
		return fmt.Errorf("the provider keeps no record of the penalty of %s", due.validator)
	}
	claim, proofs := &p.claims[j], p.inbox.proofs[due.charge]
	k := slices.IndexFunc(proofs, func(f *proof) bool {
		return f.ledger == claim.LedgerID && f.height == claim.Height && f.providerHeight == claim.ProviderHeight && f.stake == claim.Stake
	})
	if k < 0 {
		return fmt.Errorf("%s is charged on a stake of %d after provider block %d, which no evidence proves", due.validator, claim.Stake, claim.ProviderHeight)
	}
	for _, other := range proofs {
		if other.binding && other.offered >= due.banned && other.outweighs(proofs[k]) {
			return fmt.Errorf("%s is charged on a stake of %d after provider block %d, though %d after %d was proven in time",
				due.validator, claim.Stake, claim.ProviderHeight, other.stake, other.providerHeight)
		}
	}
	if exact := floorOf(due.fraction, claim.Stake); event.Amount != exact || claim.Amount != exact {
		return fmt.Errorf("%s is slashed %d, recorded as %d, where %v of %d is %d", due.validator, event.Amount, claim.Amount, due.fraction, claim.Stake, exact)
	}
	due.collection = newCollection(p.inbox.book.validators[due.validator], claim.ProviderHeight, due.fraction, p.chargedAt)
	due.deadline = b.Height + slashDelay
	for _, o := range p.open {
		if o.collection != nil {
			due.deadline += o.blocksAllowed
		}
	}
	return nil
}

func (p *penalties) checkDeadlines(b *block) error {
	for _, o := range p.open {
		switch {
		case o.collection == nil && b.Height >= o.banned+slashDelay:
			return fmt.Errorf("%s was banned at height %d and is not slashed", o.validator, o.banned)
		case o.collection != nil && o.firm > 0 && b.Height >= o.deadline:
			return fmt.Errorf("%d holders have still not paid their share of the slash of %s", o.firm, o.validator)
		}
	}
	p.open = slices.DeleteFunc(p.open, func(o *penalty) bool {
		return o.collection != nil && o.firm == 0 && b.MaturedThrough > o.providerHeight
	})
	for c, proofs := range p.inbox.proofs {
		if height, answered := p.answered[c]; answered && b.Height >= height+slashDelay {
			delete(p.inbox.proofs, c)
			continue
		} else if answered || c.offence == provider.OffenceDowntime && p.inbox.book.validators[c.validator].banned {
			continue
		}
		for _, f := range proofs {
			if f.binding || b.MaturedThrough > f.providerHeight {
				return fmt.Errorf("block %d proved %s of %s, and it goes unpunished", f.offered, c.offence, c.validator)
			}
		}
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
		if o.collection == nil {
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
