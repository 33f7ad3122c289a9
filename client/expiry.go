package client

import (
	"context"
	"errors"
	"slices"

	"harbor/chain"
)

// ErrExpired is a proven and final no: the transaction is in no block, and none can hold it any
// more. It is safe to sign afresh.
var ErrExpired = errors.New("the transaction expired without being saved; it is safe to send a new one")

// ValidFrom is the time of the earliest block that could hold a transaction.
func ValidFrom(id chain.TxID) chain.Time {
	return id.Expiry() - min(id.Expiry(), chain.Time(chain.MaxTxLifetime))
}

// A verdict is a transaction's receipt, or else why it has none that counts: ErrExpired or ErrVoid.
type verdict struct {
	receipt *Receipt
	absence error
}

// verdictOf is for the result of a search of every block that could hold a transaction.
func verdictOf(receipt *Receipt) verdict {
	if receipt == nil {
		return verdict{absence: ErrExpired}
	}
	return verdict{receipt: receipt}
}

// settle decides each id that a final block has outlived. No node's word counts, or one lie could make a user pay
// twice. An error is about the ids that the map lacks. For those, askRetirement may show that no block will come.
func (l *Ledger) settle(ctx context.Context, ids []chain.TxID, askRetirement func(context.Context) *retirement) (map[chain.TxID]verdict, error) {
	var found map[chain.TxID]*Receipt
	newest, unread := l.header(ctx, 0)
	if unread == nil {
		outlived := slices.DeleteFunc(slices.Clone(ids), func(id chain.TxID) bool { return id.Expiry() >= newest.Header.Time })
		found, unread = l.search(ctx, outlived, newest)
	}
	if len(found) < len(ids) {
		if r := askRetirement(ctx); r != nil {
			return l.settleRetired(ctx, r, ids, newest, unread)
		}
	}
	settled := map[chain.TxID]verdict{}
	for id, receipt := range found {
		settled[id] = verdictOf(receipt)
	}
	return settled, unread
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
	height, err := l.verifier.FirstSince(ctx, earliest)
	if err != nil {
		return nil, err
	}
	for height <= newest.Header.Height {
		blocks, err := l.verifier.FinalBlocks(ctx, BlockRange{From: height, Results: true})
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
	header := &Header{CertifiedHeader: block.CertifiedHeader, Signers: block.Signers}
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
