package fault

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/lab/netview"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

const (
	// watchedHeights is how far back nodes look for conflicting votes, less a margin for the blocks
	// that are made while these are on their way.
	watchedHeights = 5
	// linkWithin is how long peers get to answer, and lingerFor how long after the last new link
	// the votes get to leave.
	linkWithin = 5 * time.Second
	lingerFor  = 400 * time.Millisecond
)

// An Offence is a double-sign that was committed.
type Offence struct {
	Validator string `json:"validator"`
	Ledger    string `json:"ledger"`
	Height    uint64 `json:"height"`
	// Stake is the validator's after provider block ProviderHeight, which is what the offence puts at risk.
	ProviderHeight uint64 `json:"provider_height"`
	Stake          uint64 `json:"stake"`
	// Peers counts the nodes that were sent the votes.
	Peers    int             `json:"peers"`
	Evidence *chain.Evidence `json:"-"`
}

// DoubleSign signs two conflicting votes with a validator's key and sends them to its peers over
// links of its own, as a thief of that key would. The nodes must notice by themselves.
func (d *Devnet) DoubleSign(ctx context.Context, validator string, ledger netview.Ledger) (*Offence, error) {
	keys, err := d.signingKeys(validator)
	if err != nil {
		return nil, err
	}
	anchor, set, err := lastDuty(ctx, ledger.Ledger, validator)
	if err != nil {
		return nil, err
	}
	index, _ := set.ByName(validator)
	member := set.Members()[index]
	at := slices.IndexFunc(keys, func(key chain.PrivateKey) bool { return key.Public() == member.Key })
	if at < 0 {
		return nil, fmt.Errorf("the key that %s signs %s with is not on this host; run this where it is", validator, ledger.Name())
	}
	offence := &Offence{
		Validator: validator, Ledger: ledger.Name(), Height: anchor.Header.Height + 1,
		ProviderHeight: anchor.Header.NextProviderHeight, Stake: member.Power,
	}
	vote := func(parent chain.Hash) chain.Vote {
		statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: offence.Height}}
		rand.Read(statement.Block[:])
		return chain.SignVote(statement.DomainOn(ledger.Domain(), parent), keys[at], index, statement)
	}
	// A quick ledger's nodes count only the prepares that are bound to the parent, and other nodes only the plain ones.
	parent := anchor.Header.Hash()
	votes := []chain.Vote{vote(chain.Hash{}), vote(chain.Hash{}), vote(parent), vote(parent)}
	offence.Evidence = &chain.Evidence{Ledger: ledger.Record.ID, First: votes[0], Second: votes[1], Anchor: &anchor.CertifiedHeader}

	peers := peersOf(set, ledger, validator)
	if offence.Peers, err = spread(ctx, ledger.Domain(), keys[at], peers, votes); err == nil && offence.Peers == 0 {
		return nil, fmt.Errorf("no peer of %s on %s took a link; heal the network, or restart its nodes", validator, ledger.Name())
	}
	return offence, err
}

// lastDuty returns the newest header whose next block the validator must sign, and that block's set.
// That is the current height, unless an earlier offence has just cost it its seat.
func lastDuty(ctx context.Context, ledger *client.Ledger, validator string) (*client.Header, *chain.Set, error) {
	var height uint64
	for range watchedHeights {
		header, err := ledger.Header(ctx, height)
		if err != nil {
			return nil, nil, err
		}
		set, err := ledger.NextSigners(ctx, header)
		if err != nil {
			return nil, nil, err
		}
		if _, seated := set.ByName(validator); seated {
			return header, set, nil
		}
		if height = header.Header.Height - 1; height == 0 {
			break
		}
	}
	return nil, nil, fmt.Errorf("%s is not in the set of %s, so nothing that it signs is an offence; choose another validator", validator, ledger.Name())
}

// spread sends both votes to each peer that takes a link, and returns how many did.
func spread(ctx context.Context, domain chain.Domain, key chain.PrivateKey, peers []peer.Target, votes []chain.Vote) (int, error) {
	links := make(listener, len(peers))
	mesh, err := linkTo(peers, domain, []chain.PrivateKey{key}, links)
	if err != nil {
		return 0, err
	}
	defer mesh.Close()

	reached, quiet := map[peer.ID]bool{}, time.NewTimer(linkWithin)
	defer quiet.Stop()
	for {
		select {
		case id := <-links:
			for _, vote := range votes {
				mesh.Send(id, wire.Encode(&wire.Message{Vote: &wire.Vote{Vote: vote}}))
			}
			if !reached[id] {
				reached[id] = true
				quiet.Reset(lingerFor)
			}
		case <-quiet.C:
			return len(reached), nil
		case <-ctx.Done():
			return len(reached), ctx.Err()
		}
	}
}
