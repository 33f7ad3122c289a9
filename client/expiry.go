package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/api/harborv1"
	"harbor/chain"
)

// ErrExpired is a proven and final no: the transaction is in no block, and none can hold it any
// more. It is safe to sign afresh.
var ErrExpired = errors.New("the transaction expired without being saved; it is safe to send a new one")

// ValidFrom is the time of the earliest block that could hold a transaction.
func ValidFrom(id chain.TxID) chain.Time {
	return id.Expiry() - min(id.Expiry(), chain.Time(chain.MaxTxLifetime))
}

// settle decides each id that a final block has outlived: the map holds its receipt, or nil if it
// expired. No node's word counts, or one lie could make a user pay twice. An error is about the ids
// that the map lacks.
func (l *Ledger) settle(ctx context.Context, ids []chain.TxID) (map[chain.TxID]*Receipt, error) {
	newest, err := l.Header(ctx, 0)
	if r := l.retirement(ctx); r != nil {
		return l.settleRetired(ctx, r, ids, newest, err)
	}
	if err != nil {
		return nil, err
	}
	outlived := slices.DeleteFunc(slices.Clone(ids), func(id chain.TxID) bool { return id.Expiry() >= newest.Header.Time })
	return l.search(ctx, outlived, newest)
}

// search maps each id to its receipt, or to nil if no block up to newest holds it. It reads the
// results of every block that could.
func (l *Ledger) search(ctx context.Context, ids []chain.TxID, newest *Header) (map[chain.TxID]*Receipt, error) {
	found := map[chain.TxID]*Receipt{}
	earliest, latest := chain.EndOfTime, chain.Time(0)
	for _, id := range ids {
		found[id] = nil
		earliest, latest = min(earliest, ValidFrom(id)), max(latest, id.Expiry())
	}
	if earliest > newest.Header.Time {
		return found, nil
	}
	height, err := l.firstSince(ctx, earliest)
	if err != nil {
		return nil, err
	}
	for height <= newest.Header.Height {
		blocks, err := l.finalBlocks(ctx, BlockRange{From: height, Results: true})
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			if block.Header.Time > latest {
				return found, nil
			}
			if err := l.collectReceipts(block, found); err != nil {
				return nil, err
			}
			height++
		}
	}
	return found, nil
}

func (l *Ledger) collectReceipts(block *Block, wanted map[chain.TxID]*Receipt) error {
	var tree chain.ResultTree
	header := &Header{block.CertifiedHeader, block.Signers}
	for index := range block.Header.TxCount {
		// A result starts with its transaction's id.
		var id chain.TxID
		copy(id[:], block.Results[index])
		if _, ok := wanted[id]; !ok {
			continue
		}
		result, err := block.Result(int(index))
		if err != nil {
			return err
		}
		if tree == nil {
			tree = chain.NewResultTree(block.Results)
		}
		wanted[id] = l.newReceipt(header, &chain.ProvenResult{Result: result, Index: index, Proof: tree.Prove(index)})
	}
	return nil
}

// firstSince returns the height of the first block that is not before a time. Its parent proves that.
func (l *Ledger) firstSince(ctx context.Context, since chain.Time) (uint64, error) {
	return ask(ctx, l, 0, func(ctx context.Context, n *node) (uint64, error) {
		first, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{SinceMs: uint64(max(since, 1))})
		if err != nil {
			return 0, err
		}
		height, isFirst := first.Header.Height, first.Header.Time >= since
		if height > 1 {
			parent, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: height - 1})
			if err != nil {
				return 0, err
			}
			isFirst = isFirst && parent.Header.Time < since
		}
		if !isFirst {
			return 0, fmt.Errorf("it falsely named block %d as the first since %v", height, since)
		}
		return height, nil
	})
}

// finalBlocks is Blocks for a height that is known to be final, so an empty page is the node's fault.
func (l *Ledger) finalBlocks(ctx context.Context, span BlockRange) ([]*Block, error) {
	span.Wait = hedgeAfter
	for range max(len(l.nodes()), opinions) {
		if blocks, err := l.Blocks(ctx, span); err != nil || len(blocks) > 0 {
			return blocks, err
		}
	}
	// Each of those tries ended at the first answer, so a quick node without the block may have outrun a slow one with it.
	if blocks, err := l.askBlocks(ctx, span, true); err == nil {
		return blocks, nil
	}
	return nil, fmt.Errorf("no node of %s has block %d, though it is final; try again shortly", l.name, span.From)
}
