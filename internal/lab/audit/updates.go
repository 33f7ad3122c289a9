package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

// updates checks that a consumer reads the provider's log in order with nothing left out, that
// those updates really make the provider's set, and that its headers hand over to the right one.
type updates struct {
	counter
	provider *timeline
	// read is the provider height of the newest packet applied, and p that of the newest fresh one.
	read, p uint64
	// members is the set that the updates read so far make.
	members map[string]chain.Validator
}

func newUpdates(genesis *chain.Genesis, provider *timeline) *updates {
	u := &updates{counter{invariant: UpdateOrder}, provider, genesis.ProviderHeight, genesis.ProviderHeight, map[string]chain.Validator{}}
	for _, member := range genesis.Validators {
		u.members[member.Name] = member
	}
	return u
}

func (u *updates) check(b *block) error {
	for _, packet := range b.packets() {
		if err := u.apply(packet, b); err != nil {
			return fmt.Errorf("the packet of provider block %d: %w", packet.Header.Height, err)
		}
	}
	if b.NextProviderHeight != u.p {
		return fmt.Errorf("the header hands over to provider block %d, where the packets lead to %d", b.NextProviderHeight, u.p)
	}
	if b.NextSigners != u.provider.moments[u.p].set.Hash() {
		return fmt.Errorf("the next signers are not the stake after provider block %d", u.p)
	}
	return nil
}

func (u *updates) apply(packet *chain.Packet, b *block) error {
	to, err := u.provider.at(packet.Header.Height)
	_, transfers := packet.SplitTransfers()
	mayRepeat := transfers != nil && b.rules >= chain.StrictRules
	switch {
	case err != nil:
		return err
	case packet.Header.Hash() != to.hash:
		return errors.New("its header is not the provider's final one, as after a fork, or after operators have given up that block by force")
	case packet.Header.Height < u.read || packet.Header.Height == u.read && !mayRepeat:
		return fmt.Errorf("it comes after that of block %d", u.read)
	}
	entries, err := unread(packet, u.provider.moments[u.read].log)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		update, err := codec.Decode[chain.Update](entry)
		if err != nil {
			return err
		}
		u.take(&update)
	}
	if len(entries) > 0 && !sameMembers(to.set, slices.Collect(maps.Values(u.members))) {
		return errors.New("its updates do not make the set that the provider's stake does")
	}
	if u.read = packet.Header.Height; b.Time <= to.time.Add(to.settings.TrustPeriod) {
		u.p = u.read
	}
	return nil
}

func (u *updates) take(update *chain.Update) {
	for _, record := range update.Records {
		u.members[record.Name] = record
	}
	for _, change := range update.Powers {
		member := u.members[change.Name]
		member.Power = change.Power
		if u.members[change.Name] = member; change.Power == 0 {
			delete(u.members, change.Name)
		}
	}
	u.checked++
}

func sameMembers(set *chain.Set, members []chain.Validator) bool {
	other, err := chain.NewSet(members)
	return err == nil && other.Hash() == set.Hash()
}

// unread returns the entries of a packet that follow a reader's place in the log. They must lead
// from exactly there to the end that the packet's header commits to.
func unread(packet *chain.Packet, place chain.LogEnd) ([]chain.Bytes, error) {
	packet, _ = packet.SplitTransfers()
	if packet.After.Length > place.Length {
		return nil, fmt.Errorf("it skips entries %d to %d", place.Length+1, packet.After.Length)
	}
	entries := packet.Entries[min(place.Length-packet.After.Length, uint64(len(packet.Entries))):]
	for _, entry := range entries {
		place = place.Append(entry)
	}
	if place != packet.Header.Log {
		return nil, errors.New("its entries are not those of the log, in order")
	}
	return entries, nil
}
