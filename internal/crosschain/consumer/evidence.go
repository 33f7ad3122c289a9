package consumer

import (
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/light"
)

const (
	// evidencePerBlock keeps one block's outbox within one packet, which must end at a header.
	evidencePerBlock = 16
	// evidencePerOffender bounds what one key can put in the outbox about its past while its stake is
	// liable. Any more can still go straight to the provider.
	evidencePerOffender = 128
	// Evidence about the last recentBlocks turns, which is what nodes detect, is recorded even so, or an offender
	// could use up the room with trifles. It adds at most one piece for each new P until the ban.
	recentBlocks = 64
	// evidenceBeforeFairRules was the bound, except for a stake over a hundredth larger than any before.
	evidenceBeforeFairRules = 32
)

// errBlockFull refuses evidence that a later block can take.
var errBlockFull = errors.New("the block holds as much evidence as it may")

// charged lists, for each offender, the Ps that the outbox has evidence on. One piece for each is
// enough, because the penalty depends on nothing else.
var charged = app.NewMap[string, []uint64]("charged")

// gravest is the largest stake that the outbox has had evidence on, for each offender, to a hundredth.
// Only version 2 of the rules uses it.
var gravest = app.NewMap[string, uint64]("gravest")

// recordEvidence puts evidence in the outbox. It checks all that the provider will: an offender who
// could get a flawed copy recorded first would thereby keep the sound one out.
func (p *progress) recordEvidence(b *ledger.Block, evidence *chain.Evidence) error {
	charge, err := light.ReadEvidence(b.Domain, p.LaunchHeight, evidence, func(providerHeight uint64) (*chain.Set, error) {
		if providerHeight < p.MaturedThrough {
			return nil, fmt.Errorf("provider block %d has matured: %w", providerHeight, ErrTooOld)
		}
		if providerHeight == b.Previous.NextProviderHeight {
			return b.Previous.NextSigners, nil
		}
		return setAt(b, providerHeight)
	})
	if err != nil {
		return err
	}
	offender := charge.Offender.Name
	heights, _ := charged.Get(b, offender)
	heights = slices.DeleteFunc(heights, func(height uint64) bool { return height < p.MaturedThrough })
	stake := charge.Offender.Power
	largest, _ := gravest.Get(b, offender)
	graver := b.Rules == chain.AssetRules && stake > largest+largest/100
	full := b.Rules >= chain.FairRules && len(heights) >= evidencePerOffender
	switch {
	case slices.Contains(heights, charge.ProviderHeight), b.Rules < chain.FairRules && len(heights) >= evidenceBeforeFairRules && !graver:
		return fmt.Errorf("evidence against %s is %w", offender, ledger.ErrRedundant)
	case full && charge.Height+recentBlocks*(1+chain.MostQuickBlocks(p.Settings.BlockInterval, b.Previous.BlockGap)) < b.Number:
		return fmt.Errorf("the outbox holds %d pieces against %s: %w", len(heights), offender, ErrTooOld)
	case p.Outbox.Length-b.Previous.Log.Length >= evidencePerBlock:
		return errBlockFull
	}
	// The provider may be on older rules than this ledger. Only by granting a gap has it shown that it can check bound prepares.
	rules := b.Rules
	if !blockGap.Has(b, struct{}{}) {
		rules = min(rules, chain.StrictRules)
	}
	if err := charge.VerifyUnder(rules); err != nil {
		return err
	}
	if full {
		// The lowest is of no recent block, so it cannot come again while the list is full.
		slices.Sort(heights)
		heights = heights[1:]
	}
	charged.Set(b.Context, offender, append(heights, charge.ProviderHeight))
	if graver {
		gravest.Set(b.Context, offender, stake)
	}
	p.report(b.Context, chain.Report{DoubleSign: evidence})
	return nil
}
