package light

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// Apply returns the set after updates, in order. Without a change to its members, that is set itself.
func Apply(set *chain.Set, updates ...chain.Update) (*chain.Set, error) {
	if !slices.ContainsFunc(updates, func(u chain.Update) bool { return len(u.Records)+len(u.Powers) > 0 }) {
		return set, nil
	}
	members := make(map[string]chain.Validator, set.Len())
	for _, member := range set.Members() {
		members[member.Name] = member
	}
	for i := range updates {
		for _, record := range updates[i].Records {
			members[record.Name] = record
		}
		for _, change := range updates[i].Powers {
			member, known := members[change.Name]
			switch {
			case change.Power == 0:
				delete(members, change.Name)
			case known:
				member.Power = change.Power
				members[change.Name] = member
			default:
				return nil, fmt.Errorf("the update of provider block %d gives power to %q, who is not in the set", updates[i].Height, change.Name)
			}
		}
	}
	// NewSet sorts, so the order of the map leaves no trace.
	return chain.NewSet(slices.Collect(maps.Values(members)))
}

// VerifyUpdates checks a packet from the provider, for a reader who has applied the log up to read
// and so trusts the set that those updates make. It returns the updates that are new to the reader,
// and the set after them, which is the one to trust next.
//
// The packet carries no set. Its signers follow from its own updates, since each provider block is
// signed by the stake after the block before. So ErrTooFar never applies to a packet that ends at
// the block of the reader's next update, and smaller steps always get through.
func VerifyUpdates(network chain.Hash, read chain.LogEnd, trusted *chain.Set, packet *chain.Packet) ([]chain.Update, *chain.Set, error) {
	entries, err := Unread(packet, read)
	if err != nil {
		return nil, nil, err
	}
	updates := make([]chain.Update, len(entries))
	earlier := 0
	for i, entry := range entries {
		if updates[i], err = codec.Decode[chain.Update](entry); err != nil {
			return nil, nil, fmt.Errorf("update %d has a %w", read.Length+uint64(i)+1, err)
		}
		if updates[i].Height < packet.Header.Height {
			earlier = i + 1
		}
	}
	signers, err := Apply(trusted, updates[:earlier]...)
	if err != nil {
		return nil, nil, err
	}
	domain := chain.Domain{Network: network, Ledger: chain.ProviderID}
	if err := Verify(domain, trusted, &packet.CertifiedHeader, signers); err != nil {
		return nil, nil, err
	}
	next, err := Apply(signers, updates[earlier:]...)
	if err != nil {
		return nil, nil, err
	}
	if next.Hash() != packet.Header.NextSigners {
		return nil, nil, errors.New("the updates do not make the set that the header names next")
	}
	return updates, next, nil
}
