package verify

import (
	"context"
	"errors"
	"fmt"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
	"harbor/light"
)

var errForged = fmt.Errorf("it is forged: %w, and the ledger has another block at that height", light.ErrOldSet)

// A place is a height of one ledger.
type place struct {
	ledger chain.LedgerID
	height uint64
}

// Refute fails only if nodes prove that the ledger has another block at a header's height.
func (l *Ledger) Refute(ctx context.Context, header *Header) error {
	if hash, unlinked := l.linkedHash(ctx, header.Header.Height); unlinked == nil && hash != header.Header.Hash() {
		return errForged
	}
	return ctx.Err()
}

// linkedHash returns the hash that the ledger has at a height. It walks down from the next milestone.
func (l *Ledger) linkedHash(ctx context.Context, height uint64) (_ chain.Hash, err error) {
	link, known := l.knownLink(height)
	if !known {
		link, err = nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (light.Link, error) { return l.askMilestone(ctx, n, height) })
	}
	for err == nil && link.Height > height {
		top := link
		link, err = nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (light.Link, error) { return l.descend(ctx, n, top, height) })
	}
	return link.Hash, err
}

// knownLink returns a proven hash at or a little above a height, so that a reader of many old
// blocks fetches each header once.
func (l *Ledger) knownLink(height uint64) (light.Link, bool) {
	for _, at := range []uint64{height, (height/light.MilestoneEvery + 1) * light.MilestoneEvery} {
		if hash, known := l.network.links.Get(place{l.Pool.Domain.Ledger, at}); known && at >= height {
			return light.Link{Height: at, Hash: hash}, true
		}
	}
	return light.Link{}, false
}

func (l *Ledger) askMilestone(ctx context.Context, n *nodes.Node, height uint64) (light.Link, error) {
	response, err := n.Service().GetMilestone(ctx, &harborv1.GetMilestoneRequest{Height: height})
	if err != nil {
		return light.Link{}, err
	}
	anchor, err := l.believeAnchor(ctx, n, response.Block)
	if errors.Is(err, light.ErrOldSet) {
		// The node may hold blocks that the provider never read, and for which nobody vouches any more.
		if tip, tipErr := l.tipFrom(ctx, height); tipErr == nil {
			return tip, nil
		}
	}
	if err != nil {
		return light.Link{}, err
	}
	if anchor.Height < height {
		return light.Link{}, fmt.Errorf("its newest block is %d", anchor.Height)
	}
	partial, err := state.OpenProof(anchor.State, response.Proof)
	if err != nil {
		return light.Link{}, fmt.Errorf("it sent a false proof: %w", err)
	}
	link, found := ledger.MilestoneFrom(partial, height)
	if !found {
		link = light.LinkOf(anchor)
	}
	return link, partial.Err()
}

// believeAnchor is Believe for a header that must stand without a link.
func (l *Ledger) believeAnchor(ctx context.Context, n *nodes.Node, message *harborv1.CertifiedHeader) (*chain.Header, error) {
	certified, err := l.parseHeader(message)
	if err != nil {
		return nil, err
	}
	signers, err := l.network.fetchSet(ctx, n, certified.Header.Signers, certified.Header.Height)
	if err != nil {
		return nil, err
	}
	header := &Header{*certified, signers}
	if err = l.Advance(ctx, header); errors.Is(err, light.ErrOldSet) {
		err = l.verifyOldSet(ctx, header)
	}
	return &header.Header, err
}

// descend follows one page of parent hashes from top toward a height, and returns where it got to.
func (l *Ledger) descend(ctx context.Context, n *nodes.Node, top light.Link, height uint64) (light.Link, error) {
	request := &harborv1.GetAncestorsRequest{Height: top.Height, Count: uint32(min(top.Height-height, light.MaxAncestors))}
	response, err := n.Service().GetAncestors(ctx, request)
	if err != nil {
		return top, err
	}
	headers, err := top.Descend(response.Headers[:min(len(response.Headers), int(request.Count))])
	if err != nil {
		return top, fmt.Errorf("it sent false ancestors: %w", err)
	}
	for i := range headers {
		if top = light.Parent(&headers[i]); top.Height-height < light.MilestoneEvery || top.Height%light.MilestoneEvery == 0 {
			l.network.links.Add(place{l.Pool.Domain.Ledger, top.Height}, top.Hash)
		}
	}
	return top, nil
}
