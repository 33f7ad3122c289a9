package verify

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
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

// verifyVoted believes a header with a blank certificate, if a vote has ended the ledger there. A link or a tip
// would not do: a node could then strip any block, and leave its receipts unable to verify offline.
func (l *Ledger) verifyVoted(ctx context.Context, header *Header) error {
	blank := header.Verify(l.Pool.Domain, header.Signers)
	if !errors.Is(blank, chain.ErrBlankCertificate) || l.IsProvider() {
		return blank
	}
	answer, err := Query(ctx, l.network.Provider, provider.LineageQuery, provider.LedgerRequest{ID: l.Pool.Domain.Ledger})
	if err != nil {
		return fmt.Errorf("%w; the provider is needed to show that: %w", blank, err)
	}
	if answer.Value.End.Voted() != header.Header.Hash() {
		return blank
	}
	l.keep(header, light.Checkpoint{})
	return nil
}
