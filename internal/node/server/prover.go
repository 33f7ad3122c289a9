package server

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
)

// provenBlocks is how many blocks' result trees are kept. Nearly all receipts are of the newest.
// A block of more than mostKeptResults pushes all the others out.
const provenBlocks, mostKeptResults = 4, chain.MaxBlockTxs / 4

// A prover makes receipts. However many calls await one block, its tree is built once, and
// not at all if it is the block that the node has just run.
type prover struct {
	node   Node
	blocks *lru.Cache[uint64, func() (*provenBlock, error)]
}

type provenBlock struct {
	header  *harborv1.CertifiedHeader
	results [][]byte
	tree    chain.ResultTree
}

func newProver(node Node) *prover {
	// Only a size below one is an error.
	blocks, _ := lru.New[uint64, func() (*provenBlock, error)](provenBlocks)
	return &prover{node, blocks}
}

func (p *prover) block(height uint64) (*provenBlock, error) {
	build := sync.OnceValues(func() (*provenBlock, error) {
		header, err := p.node.Blocks().Header(height)
		if err != nil {
			return nil, err
		}
		if header.Header.TxCount > mostKeptResults {
			p.keepOnly(height)
		}
		results, err := p.node.Blocks().Results(height)
		if err != nil {
			return nil, err
		}
		return &provenBlock{api.CertifiedHeader(header), results, p.treeOf(height, results)}, nil
	})
	if earlier, found, _ := p.blocks.PeekOrAdd(height, build); found {
		build = earlier
	}
	block, err := build()
	if err != nil {
		p.blocks.Remove(height)
	}
	return block, err
}

func (p *prover) keepOnly(height uint64) {
	for _, other := range p.blocks.Keys() {
		if other != height {
			p.blocks.Remove(other)
		}
	}
}

func (p *prover) treeOf(height uint64, results [][]byte) chain.ResultTree {
	if head, _ := p.node.Head(); head.Height == height && head.Results != nil {
		return head.Results
	}
	return chain.NewResultTree(results)
}

// costOf returns the memory that receipts take at their most.
func (b *provenBlock) costOf(indexes []uint32) (cost int) {
	for _, index := range indexes {
		cost += receiptBytes + 2*len(b.results[index])
	}
	return cost
}

// receipts takes indexes in order. One may repeat, if a call has asked again for what it was about to be told.
func (b *provenBlock) receipts(indexes []uint32, compact bool) (_ *harborv1.Receipts, err error) {
	if compact {
		return api.CompactReceipts(b.header, b.results, b.tree, slices.Compact(indexes)), nil
	}
	group := &harborv1.Receipts{Block: b.header, Results: make([]*harborv1.ProvenResult, len(indexes))}
	for i, index := range indexes {
		if group.Results[i], err = b.prove(index); err != nil {
			return nil, err
		}
	}
	return group, nil
}

func (b *provenBlock) prove(index uint32) (*harborv1.ProvenResult, error) {
	result, err := codec.DecodeShared[chain.Result](b.results[index])
	if err != nil {
		return nil, err
	}
	return api.ProvenResult(&chain.ProvenResult{Result: result, Index: index, Proof: b.tree.Prove(index)}), nil
}
