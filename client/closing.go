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
	answers, _ := l.Survey(ctx)
	digest, closed := chain.ClosingDigest(l.domain, header.Header.Hash()), make([]bool, set.Len())
	for _, status := range answers {
		seat, isMember := set.ByName(status.Node.GetValidator())
		if signature := status.Node.GetClosing(); isMember && len(signature) == len(chain.Signature{}) {
			closed[seat] = closed[seat] || set.Members()[seat].Key.Verify(digest, chain.Signature(signature))
		}
	}
	var power uint64
	for seat, member := range set.Members() {
		if closed[seat] {
			power += member.Power
		}
	}
	checkpoint, err := l.client.checkpoint()
	if err != nil || !set.IsQuorum(power) {
		return false
	}
	// Those who have been paid can say anything at no cost.
	return light.CoversAmong(checkpoint.Set, set, closed) || l.client.VerifyLiable(ctx, header.Header.NextProviderHeight, set) == nil
}
