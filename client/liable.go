package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/light"
)

// horizonWithin is how old a provider's header may be and still say who is liable. False nodes can
// show a set as liable for that long after its release, but only if no honest one answers.
const horizonWithin = time.Minute

// VerifyLiable proves that set is the provider's after a block, and that its stake can still be
// slashed. That holds for a halted consumer's set, however long ago it was replaced.
func (c *Client) VerifyLiable(ctx context.Context, providerHeight uint64, set *chain.Set) error {
	horizon, err := c.horizon(ctx)
	if err != nil {
		return fmt.Errorf("%w, and the provider is needed to show that they are still liable: %w", light.ErrOldSet, err)
	}
	checkpoint, err := c.checkpoint()
	if err != nil {
		return err
	}
	return c.withProvider(ctx, func(provider light.Fetch) error {
		return checkpoint.VerifyLiable(providerHeight, set, horizon, provider)
	})
}

// horizon is never from before the checkpoint, nor from long ago.
func (c *Client) horizon(ctx context.Context) (uint64, error) {
	profile := c.Profile()
	newest, err := c.anyProvider.Header(ctx, 0)
	if err == nil && !c.isRecent(newest.Header.Time) {
		// Either the provider has stopped, or these nodes hide a release. Any other node would show that.
		newest, err = c.anyProvider.Newest(ctx)
	}
	if err != nil {
		return 0, err
	}
	within := horizonWithin
	if profile.TrustFor != 0 {
		within = min(within, profile.TrustFor.Std()/2)
	}
	header := &newest.Header
	if header.Height < profile.Checkpoint.ProviderHeight || time.Since(header.Time.Std()) > within {
		return 0, orTheClock(fmt.Errorf("its newest block, %d of %v, is too old", header.Height, header.Time))
	}
	return header.MaturedThrough, nil
}

// verifyOldSet believes a header, whose certificate is good, if its set is liable or it is the tip. The
// provider's own newest set is never older than a checkpoint, so its old headers are believed only by links.
func (l *Ledger) verifyOldSet(ctx context.Context, header *Header) error {
	if l.domain.Ledger == chain.ProviderID {
		return light.ErrOldSet
	}
	err := l.client.VerifyLiable(ctx, header.Header.ProviderHeight, header.Signers)
	if _, unserved := errors.AsType[*NodeError](err); err != nil && !unserved && l.isTip(ctx, &header.Header) {
		return nil
	}
	return err
}
