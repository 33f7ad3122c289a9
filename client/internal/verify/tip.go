package verify

import (
	"context"
	"errors"

	"harbor/internal/crosschain/provider"
	"harbor/light"
)

var errNoTip = errors.New("the provider has read no header of the ledger that is as new")

// tipFrom returns the newest header that the provider has read of this consumer, if that is not below a
// height. It stands whoever holds the stake now, so it is what vouches for a ledger that has ended.
func (l *Ledger) tipFrom(ctx context.Context, height uint64) (light.Link, error) {
	if l.IsProvider() {
		return light.Link{}, errNoTip
	}
	answer, err := Query(ctx, l.network.Provider, provider.TipQuery, provider.LedgerRequest{ID: l.Pool.Domain.Ledger})
	if err == nil && answer.Value.Height < max(height, 1) {
		err = errNoTip
	}
	return light.Link(answer.Value), err
}
