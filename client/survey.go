package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// Survey asks every node at which the ledger may be served, whatever Options.Node says. It returns what
// they say of themselves, and how many were asked.
func (l *Ledger) Survey(ctx context.Context) (answers []*Status, asked int) {
	var mu sync.Mutex
	all := l.everywhere()
	all.pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) {
		if status, err := all.askStatus(ctx, n); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, status)
		}
	})
	return answers, len(all.pool.All())
}

// HeightRead asks every node for the newest block of another ledger that this one has read, and returns the highest. That is
// unproven, so it works while a ledger waits. It fails if no node says, or if one holds later blocks than any has run.
func (l *Ledger) HeightRead(ctx context.Context, other chain.LedgerID) (height uint64, _ error) {
	var mu sync.Mutex
	var held, run uint64
	var isSaid bool
	all := l.everywhere()
	all.pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) {
		m, err := all.pool.StatusFor(ctx, n, &harborv1.GetStatusRequest{ConsumerId: uint32(other)})
		if err != nil || other != chain.ProviderID && m.ReadHeight == nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if isSaid, run = true, max(run, m.Height); !m.Node.GetCaughtUp() { // Any other is only saving a block.
			held = max(held, m.LogHeight)
		}
		if other == chain.ProviderID {
			height = max(height, m.ProviderHeight)
			return
		}
		// The provider is brought back first. A consumer's peers may still claim blocks that are gone.
		if height = max(height, m.GetReadHeight()); !m.Node.GetCaughtUp() {
			held = max(held, m.Node.GetNetworkHeight())
		}
	})
	switch {
	case !isSaid:
		return 0, errors.New("no node answers")
	case held > run:
		return 0, errors.New("its nodes have yet to run its newest blocks")
	}
	return height, nil
}

// ClaimedConsumers returns each consumer that any node of the provider calls running or retiring. That is unproven, so it
// works while the provider waits, and the profile learns nothing from it. A node may have missed a launch, so it fails unless
// validators with over two thirds of the power have run their logs and say. The provider could not go on with fewer.
// The caller may answer for some validators, by name.
func (c *Client) ClaimedConsumers(ctx context.Context, answered ...string) (claimed []*Ledger, _ error) {
	type claim struct {
		name string
		Known
	}
	var mu sync.Mutex
	answered = slices.Clone(answered)
	seen, all := map[claim]bool{}, c.anyProvider.everywhere()
	all.pool.AskAll(ctx, func(ctx context.Context, n *nodes.Node) {
		m, err := all.pool.StatusFor(ctx, n, &harborv1.GetStatusRequest{ListConsumers: true})
		if err != nil || m.Consumers == nil || len(m.Consumers.Entries) >= chain.MaxLedgers {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if m.Node.GetCaughtUp() || m.Height >= m.LogHeight {
			answered = append(answered, m.Node.GetValidator())
		}
		for _, entry := range m.Consumers.Entries {
			one := claim{entry.Name, Known{ID: chain.LedgerID(entry.LedgerId), Slot: uint8(entry.Slot)}}
			if !seen[one] && entry.Slot < chain.MaxLedgers && chain.CheckName(entry.Name) == nil {
				seen[one] = true
				claimed = append(claimed, c.newLedger(c.nodesOf(one.name, one.Known).At()).everywhere())
			}
		}
	})
	var power uint64
	set := c.Profile().Checkpoint.Set
	for _, member := range set.Members() {
		if slices.Contains(answered, member.Name) {
			power += member.Power
		}
	}
	if !set.IsQuorum(power) {
		return claimed, errors.New("too few of the provider's validators list its consumers")
	}
	return claimed, nil
}

// Newest asks every node for its newest block, and returns the highest. It is for saving what is left of a ledger whose
// validators are gone. A silent node may hold a later block, which only Standing rules out.
func (l *Ledger) Newest(ctx context.Context) (*Header, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return l.verifier.Highest(ctx)
}
