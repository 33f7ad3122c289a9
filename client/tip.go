package client

import (
	"context"
	"errors"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/light"
)

var errNoTip = errors.New("the provider has read no header of the ledger that is as new")

// tipFrom returns the newest header that the provider has read of this consumer, if that is not below a
// height. It stands whoever holds the stake now, so it is what vouches for a ledger that has ended.
func (l *Ledger) tipFrom(ctx context.Context, height uint64) (light.Link, error) {
	if l.domain.Ledger == chain.ProviderID {
		return light.Link{}, errNoTip
	}
	answer, err := Query(ctx, l.client.anyProvider, provider.TipQuery, provider.LedgerRequest{ID: l.domain.Ledger})
	if err == nil && answer.Value.Height < max(height, 1) {
		err = errNoTip
	}
	return light.Link(answer.Value), err
}

// isTip reports whether the provider proves that a header is the ledger's tip.
func (l *Ledger) isTip(ctx context.Context, header *chain.Header) bool {
	tip, err := l.tipFrom(ctx, header.Height)
	return err == nil && tip.Hash == header.Hash()
}
