package client

import (
	"context"

	"harbor/chain"
	"harbor/light"
)

// isClosedAt reports whether a retired ledger's validators prove that no block can ever follow a header.
func (l *Ledger) isClosedAt(ctx context.Context, header *Header) bool {
	set, err := l.NextSigners(ctx, header)
	if err != nil {
		return false
	}
	closed, isQuorum := l.closers(ctx, set, header.Header.Hash())
	checkpoint, err := l.client.checkpoint()
	if err != nil || !isQuorum || l.everywhere().IsFollowed(ctx, &header.Header) {
		return false
	}
	// Those who have been paid can say anything at no cost.
	return light.CoversAmong(checkpoint.Set, set, closed) || l.client.VerifyLiable(ctx, header.Header.NextProviderHeight, set) == nil
}

// ClosedUnverified reports whether a quorum of a retired ledger's last validators has signed that no block follows a
// header, or the genesis if its height is 0. That is only their word, since they may have been paid.
func (l *Ledger) ClosedUnverified(ctx context.Context, header *chain.Header) bool {
	set, last, err := l.signersAfter(ctx, header)
	if err != nil {
		return false
	}
	_, isQuorum := l.closers(ctx, set, last)
	return isQuorum
}

// signersAfter returns the set that would sign a header's next block, and the hash that would be its parent.
func (l *Ledger) signersAfter(ctx context.Context, header *chain.Header) (*chain.Set, chain.Hash, error) {
	if header.Height > 0 {
		set, err := l.NextSigners(ctx, &Header{CertifiedHeader: chain.CertifiedHeader{Header: *header}})
		return set, header.Hash(), err
	}
	// No block proves the genesis of a ledger that has made none.
	genesis, err := ask(ctx, l, 0, askGenesis)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	set, err := chain.NewSet(genesis.Validators)
	return set, genesis.Hash(), err
}

// closers returns, by seat, who has closed the ledger at a block.
func (l *Ledger) closers(ctx context.Context, set *chain.Set, last chain.Hash) (closed []bool, isQuorum bool) {
	answers, _ := l.Survey(ctx)
	digest, closed := chain.ClosingDigest(l.domain, last), make([]bool, set.Len())
	var power uint64
	for _, status := range answers {
		seat, isMember := set.ByName(status.Node.GetValidator())
		signature := status.Node.GetClosing()
		if isMember && !closed[seat] && len(signature) == len(chain.Signature{}) && set.Members()[seat].Key.Verify(digest, chain.Signature(signature)) {
			closed[seat] = true
			power += set.Members()[seat].Power
		}
	}
	return closed, set.IsQuorum(power)
}
