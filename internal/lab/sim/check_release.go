package sim

import (
	"fmt"
	"slices"
)

// releaseCheck judges each acknowledgement when a consumer makes it, and each payout by those that
// have reached the provider.
type releaseCheck struct {
	*world
	acknowledged []uint64
}

func (r *releaseCheck) check(b *block) error {
	if !b.ledger.isProvider() {
		return r.checkMaturity(b)
	}
	for _, packet := range b.packets() {
		taken := &r.acknowledged[packet.Header.Ledger]
		*taken = max(*taken, packet.Header.MaturedThrough)
	}
	for _, paid := range r.stake.paid {
		r.reach("payout")
		if paid.of == nil || paid.of.amount != paid.Amount {
			return fmt.Errorf("it paid %d from %s, and the holder's oldest withdrawal was %+v", paid.Amount, paid.Subject, paid.of)
		}
		if err := r.checkFree(b, paid.of.height); err != nil {
			return fmt.Errorf("it paid stake that left in block %d: %w", paid.of.height, err)
		}
	}
	if horizon := b.Header.MaturedThrough; horizon > 0 {
		if err := r.checkFree(b, horizon); err != nil {
			return fmt.Errorf("its horizon is %d: %w", horizon, err)
		}
		if len(r.stake.exits) > 0 && r.stake.exits[0].height <= horizon {
			return fmt.Errorf("its horizon is %d, and it left unpaid %+v", horizon, r.stake.exits[0])
		}
	}
	return nil
}

func (r *releaseCheck) checkFree(b *block, height uint64) error {
	if age := b.Header.Time.Since(b.ledger.blocks[height].Header.Time); age < r.plan.settings.UnbondingPeriod {
		return fmt.Errorf("that is only %v old", age)
	}
	for _, c := range r.ledgers[1:] {
		if through := r.acknowledged[c.genesis.Ledger]; through < height {
			return fmt.Errorf("%v has acknowledged only %d", c, through)
		}
	}
	return nil
}

func (r *releaseCheck) checkMaturity(b *block) error {
	through, settings := b.Header.MaturedThrough, &r.plan.settings
	if through == b.parent().Header.MaturedThrough {
		return nil
	}
	first := slices.IndexFunc(b.ledger.blocks, func(signed *block) bool { return signed.Header.ProviderHeight >= through })
	if first < 0 {
		return fmt.Errorf("it acknowledges provider block %d, whose set has signed nothing", through)
	}
	age, blocks := b.Header.Time.Since(b.ledger.blocks[first].Header.Time), b.Header.Height-uint64(first)
	if age < settings.MaturityPeriod || blocks < uint64(settings.MaturityPeriod/settings.BlockInterval) {
		return fmt.Errorf("it acknowledges provider block %d after only %v and %d blocks", through, age, blocks)
	}
	return nil
}
