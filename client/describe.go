package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"harbor/api/harborv1"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// mostEndorsements bounds the signatures that are checked of one node, which has two keys around a rotation.
const mostEndorsements = 4

// Describe returns the ledger's operations and queries, for a program that lacks the application's code. A false
// description could reorder the arguments that a key signs, so validators with over a third of the power must have
// signed it. It asks every node of the profile for their signatures, whatever Options.Node says.
func (l *Ledger) Describe(ctx context.Context) (*schema.Application, error) {
	header, err := l.Header(ctx, 0)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, l.client.options.Patience)
	defer cancel()
	urls := l.everywhere().Nodes()
	answers := make(chan *harborv1.GetApplicationResponse)
	for _, url := range urls {
		go func() {
			// A node that fails only adds no signature.
			response, _ := nodes.Ask(ctx, l.pool.At(url), 0, func(ctx context.Context, n *nodes.Node) (*harborv1.GetApplicationResponse, error) {
				return n.Service().GetApplication(ctx, &harborv1.GetApplicationRequest{})
			})
			select {
			case answers <- response:
			case <-ctx.Done():
			}
		}()
	}
	tally := endorsements{domain: l.domain, set: header.Signers, seats: map[chain.Hash][]int{}}
	var most uint64
	for waiting := len(urls); waiting > 0 && ctx.Err() == nil; waiting-- {
		select {
		case response := <-answers:
			if most = max(most, tally.add(response)); tally.set.IsOverThird(most) {
				return l.parseDescription(response.DescriptionJson)
			}
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("no description of %s's application is signed by over a third of its power, only by %d of %d; "+
		"the profile must reach that many validators, of release 0.3.0 or later, or else use the builder's program", l.name, most, tally.set.Power())
}

// DescribeUnverified takes a node's word for the description. Nothing should be signed on it.
func (l *Ledger) DescribeUnverified(ctx context.Context) (*schema.Application, error) {
	return ask(ctx, l, func(ctx context.Context, n *nodes.Node) (*schema.Application, error) {
		// Nothing else would show that the port has passed to another ledger.
		if _, err := l.pool.Status(ctx, n); err != nil {
			return nil, err
		}
		response, err := n.Service().GetApplication(ctx, &harborv1.GetApplicationRequest{})
		if err != nil {
			return nil, err
		}
		return l.parseDescription(response.DescriptionJson)
	})
}

func (l *Ledger) parseDescription(text string) (*schema.Application, error) {
	described := new(schema.Application)
	if err := json.Unmarshal([]byte(text), described); err != nil {
		return nil, fmt.Errorf("the description of %s's application is malformed: %w", l.name, err)
	}
	return described, nil
}

// endorsements holds, by digest, the members of a set that have signed each description.
type endorsements struct {
	domain chain.Domain
	set    *chain.Set
	seats  map[chain.Hash][]int
}

// add takes a node's answer, and returns the power that has signed its description so far.
func (e *endorsements) add(response *harborv1.GetApplicationResponse) (power uint64) {
	digest, offered := chain.DescriptionDigest(e.domain, response.GetDescriptionJson()), response.GetEndorsements()
	for _, endorsement := range offered[:min(len(offered), mostEndorsements)] {
		var key chain.PublicKey
		var signature chain.Signature
		if key.UnmarshalText([]byte(endorsement.Key)) != nil || signature.UnmarshalText([]byte(endorsement.Signature)) != nil {
			continue
		}
		if seat, isMember := e.set.ByKey(key); isMember && !slices.Contains(e.seats[digest], seat) && key.Verify(digest, signature) {
			e.seats[digest] = append(e.seats[digest], seat)
		}
	}
	for _, seat := range e.seats[digest] {
		power += e.set.Members()[seat].Power
	}
	return power
}
