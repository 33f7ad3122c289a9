package server

import (
	"bytes"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/accountindex"
	"harbor/internal/storage/state"
)

// History is what a node with an index has for accounts' histories.
type History struct {
	Index      *accountindex.Index
	FirstState *state.Tree
}

const (
	// A page of history ends after so many blocks, or with the one that takes it past so many bytes.
	historyBlocks, historyBytes = 32, 1 << 20
	// mostUnindexed is how far the index may be behind, as it is while it merges its files.
	mostUnindexed = 1024
)

func (s *service) GetHistory(ctx context.Context, request *harborv1.GetHistoryRequest) (*harborv1.GetHistoryResponse, error) {
	if s.options.History == nil {
		return nil, refuse(connect.CodeFailedPrecondition, "this node keeps no index of accounts; start one with `harbor node run --index`, and ask that")
	}
	account, err := chain.ParseAddress(request.Account)
	if err != nil {
		return nil, invalid("account", err)
	}
	last, err := s.finalHeight(ctx, request.ToHeight, behindWait)
	if err != nil {
		return nil, err
	}
	from := min(max(request.FromHeight, 1), last+1)
	var heights []uint64
	response := new(harborv1.GetHistoryResponse)
	err = s.workers.read(ctx, func() (err error) {
		if from == 1 {
			response.OpeningBalance, response.OpeningProof = s.openingBalance(account)
		}
		heights, response.ToHeight, err = s.heightsNaming(account, from, last)
		return err
	})
	for size := 0; err == nil && len(heights) > 0; heights = heights[1:] {
		if size > historyBytes {
			response.ToHeight = heights[0] - 1
			break
		}
		var block *harborv1.HistoryBlock
		err = s.workers.read(ctx, func() (err error) {
			if block, err = s.historyIn(heights[0], account); block == nil {
				return err
			}
			size += proto.Size(block)
			return callOf(ctx).hold(proto.Size(block))
		})
		if err != nil {
			return nil, err
		}
		if len(response.Blocks) > 0 && !fitsPage(size) {
			response.ToHeight = heights[0] - 1
			break
		}
		if block != nil {
			response.Blocks = append(response.Blocks, block)
		}
	}
	return response, err
}

func (s *service) openingBalance(account chain.Address) (balance uint64, proof []byte) {
	version := s.options.History.FirstState.Pin()
	defer version.Release()
	recorder := version.Record()
	balance = app.NewView(recorder, app.Namespace, app.Moment{}).Balance(account)
	return balance, recorder.Proof()
}

// heightsNaming returns a page of the blocks that may name an account, and the last height that the page covers.
func (s *service) heightsNaming(account chain.Address, from, last uint64) (heights []uint64, covered uint64, err error) {
	index := s.options.History.Index
	if indexed := index.Through(); indexed+mostUnindexed < last {
		return nil, 0, refuse(connect.CodeUnavailable, "this node has indexed %d of %d blocks so far, and holds those from %d", indexed, last, s.node.Blocks().First())
	}
	if heights, covered, err = index.Heights(account, from, historyBlocks); err != nil {
		return nil, 0, connect.NewError(connect.CodeUnavailable, err)
	}
	for covered = max(covered, from-1); covered < last && len(heights) < historyBlocks; covered++ {
		heights = append(heights, covered+1)
	}
	return slices.DeleteFunc(heights, func(height uint64) bool { return height > last }), min(covered, last), nil
}

// historyIn proves the results of a block that name an account. It returns nil if none does.
func (s *service) historyIn(height uint64, account chain.Address) (*harborv1.HistoryBlock, error) {
	results, err := s.node.Blocks().ResultsNaming(height, account)
	if err != nil {
		return nil, s.storeError(height, err)
	}
	var indexes []uint32
	for index, encoded := range results {
		if !bytes.Contains(encoded, account[:]) {
			continue
		}
		result, err := codec.DecodeShared[chain.Result](encoded)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(result.Events, func(e chain.Event) bool { return e.From == account || e.To == account }) {
			indexes = append(indexes, uint32(index))
		}
	}
	if len(indexes) == 0 {
		return nil, nil
	}
	record, body, err := s.block(height)
	if err != nil {
		return nil, err
	}
	block := &harborv1.HistoryBlock{Results: api.CompactReceipts(api.CertifiedHeader(&record.CertifiedHeader), results, chain.NewResultTree(results), indexes)}
	// Copies do not keep the whole block in memory.
	for i, index := range indexes {
		if block.Results.EncodedResults[i] = slices.Clone(results[index]); int(index) < len(body.Txs) {
			block.Transactions = append(block.Transactions, slices.Clone(body.Txs[index]))
		}
	}
	return block, nil
}
