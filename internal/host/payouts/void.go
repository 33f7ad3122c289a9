package payouts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// reopenVoid takes back each noted receipt that its block no longer holds, since validators may have abandoned that block
// and made another. The row's transaction is then open again, for a later block may still hold it.
func (b *Batch) reopenVoid(ctx context.Context, ledger *client.Ledger) error {
	id, byHeight := ledger.Domain().Ledger, map[uint64][]*Payment{}
	for _, p := range b.Payments {
		if p.Height > 0 && p.ledger == id {
			byHeight[p.Height] = append(byHeight[p.Height], p)
		}
	}
	var void []*Payment
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		holds, err := standingBlockAt(ctx, ledger, height, byHeight[height])
		if errors.Is(err, errAbandoned) {
			// The node that showed this is now the first to be asked.
			if again, unread := standingBlockAt(ctx, ledger, height, byHeight[height]); unread == nil {
				holds, err = again, nil
			}
		}
		if err != nil {
			// A retired ledger's nodes may be gone for good, and then its last block decides.
			if lineage, unknown := ledger.Lineage(ctx); unknown == nil && lineage.State == provider.StateRetired && !errors.Is(err, errAbandoned) {
				break
			}
			b.unchecked = append(b.unchecked, id)
			return fmt.Errorf("%v does not show whether block %d still holds this batch's payments: %w", ledger, height, err)
		}
		void = append(void, slices.DeleteFunc(byHeight[height], holds)...)
	}
	if len(void) == 0 {
		return nil
	}
	for _, p := range void {
		p.open, p.Outcome = p.newest, Outcome{Status: api.StatusUnknown, ID: p.newest.ID}
	}
	if err := b.record.note(void); err != nil {
		return err
	}
	return b.markSent()
}

// standingBlockAt is blockAt, and fails if that would confirm one of the rows by a block that is not shown to stand.
func standingBlockAt(ctx context.Context, ledger *client.Ledger, height uint64, rows []*Payment) (holds func(*Payment) bool, _ error) {
	header, holds, err := blockAt(ctx, ledger, height)
	if err == nil && slices.ContainsFunc(rows, holds) {
		err = checkHeader(ctx, ledger, header)
	}
	return holds, err
}

// blockAt returns whether the block at a height holds a row's transaction. Of a pruned block only the header is left.
func blockAt(ctx context.Context, ledger *client.Ledger, height uint64) (_ *chain.Header, holds func(*Payment) bool, _ error) {
	header, saved, err := idsAt(ctx, ledger, height)
	if connect.CodeOf(err) != connect.CodeOutOfRange {
		return header, func(p *Payment) bool { return saved[p.ID] }, err
	}
	pruned, err := ledger.Header(ctx, height)
	if err != nil {
		return nil, nil, err
	}
	return &pruned.Header, func(p *Payment) bool { return p.fits(&pruned.Header) }, nil
}

// fits reports whether a header may be that of a row's receipt. A block's replacement is later, and usually empty.
func (p *Payment) fits(header *chain.Header) bool {
	if p.savedAt != 0 {
		return header.Time == p.savedAt
	}
	return header.TxCount > 0 && header.Time <= p.ID.Expiry()
}

// idsAt returns a block's header and the ids of its transactions.
func idsAt(ctx context.Context, ledger *client.Ledger, height uint64) (*chain.Header, map[chain.TxID]bool, error) {
	// After an empty page, the next call asks another node.
	for range len(ledger.Nodes()) + 1 {
		blocks, err := ledger.Blocks(ctx, client.BlockRange{From: height, Count: 1, Results: true})
		if err != nil {
			return nil, nil, err
		}
		if len(blocks) == 0 {
			continue
		}
		saved := map[chain.TxID]bool{}
		for i := range blocks[0].Results {
			result, err := blocks[0].Result(i)
			if err != nil {
				return nil, nil, err
			}
			saved[result.Tx] = true
		}
		return &blocks[0].Header, saved, nil
	}
	return nil, nil, errors.New("no node has that block")
}
