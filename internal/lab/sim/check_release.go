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
		r.stake.Acknowledge(*taken, packet.Header.MaturedThrough)
		*taken = max(*taken, packet.Header.MaturedThrough)
	}
	lowest := b.Header.Height
	for _, c := range r.ledgers[1:] {
		lowest = min(lowest, r.acknowledged[c.genesis.Ledger])
	}
	return r.stake.Release(b.Header.MaturedThrough, lowest, b.events)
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
	age, blocks := b.Header.Time.Since(b.ledger.blocks[first].Header.Time), b.turn-b.ledger.blocks[first].turn
	if age < settings.MaturityPeriod || blocks < uint64(settings.MaturityPeriod/settings.BlockInterval) {
		return fmt.Errorf("it acknowledges provider block %d after only %v and %d blocks", through, age, blocks)
	}
	return nil
}
