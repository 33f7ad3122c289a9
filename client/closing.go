package client

import (
	"context"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// ClosedUnverified reports whether a quorum of set has signed that no block follows last, both as from SignersAfter.
// The closings that the caller has kept count with the nodes'. They are only the signers' word, who may have been paid.
func (l *Ledger) ClosedUnverified(ctx context.Context, set *chain.Set, last chain.Hash, kept []chain.Closing) bool {
	return isClosedByQuorum(set, l.closers(ctx, last, kept...))
}

// SignersAfter returns the set that would sign a header's next block, and the hash that would be its parent.
func (l *Ledger) SignersAfter(ctx context.Context, header *chain.Header) (*chain.Set, chain.Hash, error) {
	if header.Height > 0 {
		set, err := l.NextSigners(ctx, &Header{CertifiedHeader: chain.CertifiedHeader{Header: *header}})
		return set, header.Hash(), err
	}
	genesis, err := Query(ctx, l.client.anyProvider, provider.GenesisQuery, provider.LedgerRequest{ID: l.domain.Ledger})
	if err != nil {
		return nil, chain.Hash{}, err
	}
	set, err := chain.NewSet(genesis.Value.Validators)
	return set, genesis.Value.Hash(), err
}

// closers returns a test of whether a key has closed the ledger at a block, by what any node has gathered.
func (l *Ledger) closers(ctx context.Context, last chain.Hash, kept ...chain.Closing) func(chain.PublicKey) bool {
	answers, _ := l.Survey(ctx)
	offered := map[string][]chain.Signature{}
	for _, closing := range kept {
		offered[closing.Key.String()] = []chain.Signature{closing.Signature}
	}
	for _, status := range answers {
		// Each node gets one try for each key, which bounds what a liar costs.
		tried := map[string]bool{}
		for _, closing := range status.Node.GetClosings() {
			if !tried[closing.Key] && len(closing.Signature) == len(chain.Signature{}) {
				tried[closing.Key], offered[closing.Key] = true, append(offered[closing.Key], chain.Signature(closing.Signature))
			}
		}
	}
	digest := chain.ClosingDigest(l.domain, last)
	return func(key chain.PublicKey) bool {
		return slices.ContainsFunc(offered[key.String()], func(signature chain.Signature) bool { return key.Verify(digest, signature) })
	}
}

func isClosedByQuorum(set *chain.Set, hasClosed func(chain.PublicKey) bool) bool {
	var power uint64
	for _, member := range set.Members() {
		if hasClosed(member.Key) {
			power += member.Power
		}
	}
	return set.IsQuorum(power)
}
