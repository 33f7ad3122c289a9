package client

import (
	"context"

	"harbor/chain"
	"harbor/client/internal/standing"
	"harbor/internal/crosschain/provider"
)

// ErrUnknownStanding means that no node proved how far a ledger has got, or whether it has been taken over. It is an
// outage, and says nothing about the ledger.
var ErrUnknownStanding = standing.ErrUnknown

// A Standing is a light.Standing: a ledger's State, and the Height and Hash of its newest block or, if it has ended,
// of the last that counts.
type Standing = standing.Standing

// Standing proves how far the ledger had got when the call began. On a running ledger that takes a block or two.
// While the provider is down, a ledger that has ended may show as stopped.
func (l *Ledger) Standing(ctx context.Context) (Standing, error) {
	if err := l.ready(ctx); err != nil {
		return Standing{}, err
	}
	return l.tracker.Inquire().Standing(ctx)
}

// A Lineage says whom a ledger succeeded, who succeeded it, and which ledgers only share its name.
type Lineage = provider.Lineage

// Lineage asks the provider. It is a plain read, so it may lack what has just happened.
func (l *Ledger) Lineage(ctx context.Context) (Lineage, error) {
	answer, err := l.tracker.Glimpse(ctx)
	return answer.Value.Lineage, err
}

// VerifyLiable proves that set is the provider's after a block, and that its stake could still be slashed when
// the call began. That holds for a halted consumer's set, however long ago it was replaced.
func (c *Client) VerifyLiable(ctx context.Context, providerHeight uint64, set *chain.Set) error {
	return c.verifier.VerifyLiable(ctx, providerHeight, set)
}
