package verify

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/light"
)

// VerifyLiable proves that set is the provider's after a block, and that its stake could still be slashed when
// the call began. That holds for a halted consumer's set, however long ago it was replaced.
func (w *Network) VerifyLiable(ctx context.Context, providerHeight uint64, set *chain.Set) error {
	return w.verifyLiable(ctx, providerHeight, set, w.Provider.ProveNewest)
}

// verifyLiable takes the horizon from the provider's newest block, as prove gives it.
func (w *Network) verifyLiable(ctx context.Context, providerHeight uint64, set *chain.Set, prove func(context.Context) (*Newest, error)) error {
	// The horizon only rises, so a header of any age can show that it has passed.
	header := w.Provider.LastSeen()
	if header == nil || header.Header.MaturedThrough <= providerHeight {
		newest, err := prove(ctx)
		if err != nil {
			return needsProvider(err)
		}
		header = newest.Header
	}
	checkpoint, err := w.Memory.Checkpoint()
	if err != nil {
		return err
	}
	return w.withProvider(ctx, func(provider light.Fetch) error {
		return checkpoint.VerifyLiable(providerHeight, set, header.Header.MaturedThrough, provider)
	})
}

// checkLiable is VerifyLiable for a set of this ledger, by a proof that may have been kept. The provider's own newest
// set is never older than a checkpoint, so its old headers are believed only by links.
func (l *Ledger) checkLiable(ctx context.Context, providerHeight uint64, set *chain.Set) error {
	if l.IsProvider() {
		return light.ErrOldSet
	}
	return l.network.verifyLiable(ctx, providerHeight, set, l.network.Provider.KeptNewest)
}

// verifyOldSet believes a header, whose certificate is good, if its set is liable or it is the tip.
func (l *Ledger) verifyOldSet(ctx context.Context, header *Header) error {
	// The tip goes first, since it waits for no block of the provider.
	tip, err := l.tipFrom(ctx, header.Header.Height)
	switch {
	case err == nil && tip.Hash == header.Header.Hash():
		return nil
	case errors.Is(err, nodes.ErrSilent):
		return needsProvider(err)
	}
	return l.checkLiable(ctx, header.Header.ProviderHeight, header.Signers)
}

func needsProvider(silence error) error {
	return fmt.Errorf("%w, and the provider is needed to show that they are still liable: %w", light.ErrOldSet, silence)
}
