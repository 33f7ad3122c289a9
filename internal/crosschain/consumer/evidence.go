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
	// evidencePerOffender bounds what one key can put in the outbox while its stake is liable. The
	// first piece already bans it, and any other can still go straight to the provider.
	evidencePerOffender = 32
)

// errBlockFull refuses evidence that a later block can take.
var errBlockFull = errors.New("the block holds as much evidence as it may")

// charged lists, for each offender, the Ps that the outbox has evidence on. One piece for each is
// enough, because the penalty depends on nothing else.
var charged = app.NewMap[string, []uint64]("charged")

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
	if len(heights) >= evidencePerOffender || slices.Contains(heights, charge.ProviderHeight) {
		return fmt.Errorf("evidence against %s is %w", offender, ledger.ErrRedundant)
	}
	if p.Outbox.Length-b.Previous.Log.Length >= evidencePerBlock {
		return errBlockFull
	}
	if err := charge.Verify(); err != nil {
		return err
	}
	charged.Set(b.Context, offender, append(heights, charge.ProviderHeight))
	p.report(b.Context, chain.Report{DoubleSign: evidence})
	return nil
}
