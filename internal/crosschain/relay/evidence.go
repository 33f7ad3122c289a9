package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/ledger"
)

// A pouch is a node's list of evidence, less what the provider has applied or can no longer take.
type pouch struct {
	mu        sync.Mutex
	unsettled []*chain.Evidence
}

func (p *pouch) fill(evidence []*chain.Evidence) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsettled = slices.Clone(evidence)
}

func (p *pouch) contents() []*chain.Evidence {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.unsettled)
}

func (p *pouch) drop(evidence *chain.Evidence) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsettled = slices.DeleteFunc(p.unsettled, func(other *chain.Evidence) bool { return other == evidence })
}

func (p *pouch) holdsOldAnchor(horizon uint64) bool {
	return slices.ContainsFunc(p.contents(), func(evidence *chain.Evidence) bool { return outlivesAnchor(evidence, horizon) })
}

// offer takes each piece straight to the provider. A pool can be full or be lost, so a piece stays until
// it has been applied, or the horizon has passed it. Scene is the ledger of the offences.
func (p *pouch) offer(ctx context.Context, scene Source, provider Node) error {
	unsettled := p.contents()
	if len(unsettled) == 0 {
		return nil
	}
	if c, isCrowd := provider.(crowd); isCrowd && len(c.members()) > 1 {
		return p.offerToAll(ctx, scene, c.members())
	}
	return offerEach(ctx, unsettled, scene, provider, func(evidence *chain.Evidence, isSettled bool) {
		if isSettled {
			p.drop(evidence)
		}
	})
}

// offerEach tells of each piece that a node has taken, or has no use for.
func offerEach(ctx context.Context, unsettled []*chain.Evidence, scene Source, provider Node, tell func(_ *chain.Evidence, isSettled bool)) (failure error) {
	newest, err := provider.Header(ctx, 0)
	if err != nil {
		return fmt.Errorf("asking the provider for its horizon: %w", err)
	}
	for _, evidence := range unsettled {
		timely, err := inTime(ctx, evidence, scene, newest.Header.MaturedThrough)
		if err == nil {
			err = provider.Deliver(ctx, &chain.Delivery{Evidence: timely})
		}
		if isSettled := errors.Is(err, ledger.ErrRedundant) || errors.Is(err, errPaid); isSettled || err == nil {
			tell(evidence, isSettled)
		} else {
			failure = err
		}
	}
	return failure
}

var errPaid = errors.New("the horizon has passed the offence")

// inTime returns evidence in a form that needs no set from below the horizon, or errPaid if it has none.
func inTime(ctx context.Context, evidence *chain.Evidence, scene Source, horizon uint64) (*chain.Evidence, error) {
	anchor := evidence.Anchor
	if anchor != nil && anchor.Header.ProviderHeight >= horizon {
		return evidence, nil
	}
	if anchor != nil && !outlivesAnchor(evidence, horizon) {
		return nil, errPaid
	}
	own, err := scene.Header(ctx, evidence.First.Height)
	switch {
	case err != nil:
		// The block may not exist. The genesis then serves as well, and so does an anchor that is the ledger's tip.
		return evidence, nil //nolint:nilerr // The provider refuses it otherwise.
	case own.Header.ProviderHeight < horizon:
		return nil, errPaid
	}
	anchored := *evidence
	anchored.Anchor = own
	return &anchored, nil
}

// outlivesAnchor reports whether the horizon has passed the signers of the block before an offence, but not
// those of the offence. After a halt, the two are as far apart as the halt was long.
func outlivesAnchor(evidence *chain.Evidence, horizon uint64) bool {
	anchor := evidence.Anchor
	return anchor != nil && anchor.Header.Height < evidence.First.Height &&
		anchor.Header.ProviderHeight < horizon && anchor.Header.NextProviderHeight >= horizon
}
