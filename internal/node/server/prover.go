package server

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
)

// provenBlocks is how many blocks' result trees are kept. Nearly all receipts are of the newest.
const provenBlocks = 4

// A prover makes receipts. However many calls await one block, its tree is built once.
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
		results, err := p.node.Blocks().Results(height)
		if err != nil {
			return nil, err
		}
		return &provenBlock{api.CertifiedHeader(header), results, chain.NewResultTree(results)}, nil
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

func (b *provenBlock) prove(index uint32) (*harborv1.ProvenResult, error) {
	result, err := codec.DecodeShared[chain.Result](b.results[index])
	if err != nil {
		return nil, err
	}
	return api.ProvenResult(&chain.ProvenResult{Result: result, Index: index, Proof: b.tree.Prove(index)}), nil
}
