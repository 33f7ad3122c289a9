package server

import (
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/blockstore"
)

func (s *service) GetBlocks(ctx context.Context, request *harborv1.GetBlocksRequest) (*harborv1.GetBlocksResponse, error) {
	count, err := checkCount(request.Count, api.MaxPageBlocks)
	if err != nil {
		return nil, err
	}
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	if request.FromHeight == 0 {
		return nil, invalid("from_height", errors.New("heights start at 1"))
	}
	head := s.awaitHeightFor(ctx, request.FromHeight, wait)
	response := &harborv1.GetBlocksResponse{Height: head.Height}
	return response, s.workers.do(ctx, func() error {
		signers := request.KnownSigners
		for height, size := request.FromHeight, 0; height <= head.Height && len(response.Blocks) < count && size < api.MaxPageBytes; height++ {
			block, err := s.encodedBlock(height, request, signers)
			if err != nil {
				return s.storeError(height, err)
			}
			response.Blocks, signers = append(response.Blocks, block), block.Block.Header.Signers
			size += proto.Size(block)
		}
		return nil
	})
}

// encodedBlock reads no more of a block than the request needs.
func (s *service) encodedBlock(height uint64, request *harborv1.GetBlocksRequest, knownSigners string) (*harborv1.EncodedBlock, error) {
	store := s.node.Blocks()
	header, err := store.Header(height)
	if err != nil {
		return nil, err
	}
	block := &harborv1.EncodedBlock{Block: api.CertifiedHeader(header)}
	if block.Block.Header.Signers != knownSigners {
		signers, err := store.Signers(height)
		if err != nil {
			return nil, err
		}
		block.Signers = api.Validators(signers.Members())
	}
	if request.WithBody {
		record, err := store.Record(height)
		if err != nil {
			return nil, err
		}
		if block.Body = record.Body; request.WithResults {
			block.Results = record.Results
		}
	} else if request.WithResults {
		block.Results, err = store.Results(height)
	}
	return block, err
}

func (s *service) block(height uint64) (*blockstore.Record, *chain.Body, error) {
	record, err := s.node.Blocks().Record(height)
	if err != nil {
		return nil, nil, s.storeError(height, err)
	}
	body, err := chain.DecodeBody(record.Body)
	return record, body, err
}

func (s *service) GetBlock(ctx context.Context, request *harborv1.GetBlockRequest) (*harborv1.GetBlockResponse, error) {
	count, err := checkCount(request.Count, api.MaxPageTxs)
	if err != nil {
		return nil, err
	}
	height, err := s.finalHeight(ctx, request.Height, 0)
	if err != nil {
		return nil, err
	}
	response := new(harborv1.GetBlockResponse)
	return response, s.workers.do(ctx, func() error { return s.describeBlock(height, int(request.FromIndex), count, response) })
}

func (s *service) describeBlock(height uint64, from, count int, response *harborv1.GetBlockResponse) error {
	record, body, err := s.block(height)
	if err != nil {
		return err
	}
	own, err := decodeResult(record.Results[len(body.Txs)])
	if err != nil {
		return err
	}
	response.Block, response.Events = api.CertifiedHeader(&record.CertifiedHeader), own.Events
	if body.Attendance != nil {
		response.Attendance = api.Certificate(body.Attendance)
	}
	for i := range body.Deliveries {
		text, err := json.Marshal(&body.Deliveries[i])
		if err != nil {
			return err
		}
		response.DeliveriesJson = append(response.DeliveriesJson, string(text))
	}
	for index := from; index < min(from+count, len(body.Txs)); index++ {
		tx, err := s.decodeTx(body.Txs[index])
		if err != nil {
			return err
		}
		result, err := decodeResult(record.Results[index])
		if err != nil {
			return err
		}
		response.Transactions, response.Results = append(response.Transactions, tx), append(response.Results, result)
	}
	return nil
}

func decodeResult(encoded []byte) (*harborv1.Result, error) {
	result, err := codec.DecodeShared[chain.Result](encoded)
	return api.Result(&result), err
}
