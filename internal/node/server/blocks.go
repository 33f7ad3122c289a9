package server

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/blockstore"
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
	read := func(page pageRequest) ([]*harborv1.EncodedBlock, error) { return s.readPage(page, head.Height) }
	page := pageRequest{request.FromHeight, count, request.WithBody, request.WithResults, request.KnownSigners}
	blocks := s.ahead.take(page)
	if blocks == nil {
		if err := s.workers.read(ctx, func() (err error) { blocks, err = read(page); return err }); err != nil {
			return nil, err
		}
	}
	// A page that ends short of both the count and the ledger has reached its limit in bytes.
	if page.from += uint64(len(blocks)); len(blocks) < count && page.from <= head.Height {
		s.ahead.start(s.workers, page, read)
	}
	return &harborv1.GetBlocksResponse{Height: head.Height, Blocks: blocks}, nil
}

func (s *service) readPage(page pageRequest, last uint64) (blocks []*harborv1.EncodedBlock, _ error) {
	for size := 0; page.from <= last && len(blocks) < page.count && size < api.MaxPageBytes; page.from++ {
		block, err := s.encodedBlock(page)
		if err != nil {
			return nil, s.storeError(page.from, err)
		}
		if size += proto.Size(block); len(blocks) > 0 && !fitsPage(size) {
			break
		}
		blocks, page.knownSigners = append(blocks, block), block.Block.Header.Signers
	}
	return blocks, nil
}

// fitsPage reports whether any client can read a page whose blocks take so many bytes. It leaves room for the other fields.
func fitsPage(size int) bool { return size <= api.UsualResponseBytes-64<<10 }

// encodedBlock reads no more of a page's first block than the request needs.
func (s *service) encodedBlock(request pageRequest) (*harborv1.EncodedBlock, error) {
	store, height := s.node.Blocks(), request.from
	header, err := store.Header(height)
	if err != nil {
		return nil, err
	}
	block := &harborv1.EncodedBlock{Block: api.CertifiedHeader(header)}
	if block.Block.Header.Signers != request.knownSigners {
		signers, err := store.Signers(height)
		if err != nil {
			return nil, err
		}
		block.Signers = api.Validators(signers.Members())
	}
	if request.withBody {
		record, err := store.Record(height)
		if err != nil {
			return nil, err
		}
		if block.Body = record.Body; request.withResults {
			block.Results = record.Results
		}
	} else if request.withResults {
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
	return response, s.show(ctx, argumentsLimit, func(deadline time.Time) error {
		return s.describeBlock(height, int(request.FromIndex), count, deadline, response)
	})
}

func (s *service) describeBlock(height uint64, from, count int, deadline time.Time, response *harborv1.GetBlockResponse) error {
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
	for _, delivery := range body.Relayed() {
		text, err := json.Marshal(&delivery)
		if err != nil {
			return err
		}
		response.DeliveriesJson = append(response.DeliveriesJson, string(text))
	}
	budget := &argumentsBudget{deadline: deadline}
	for index := from; index < min(from+count, len(body.Txs)); index++ {
		tx, err := s.decodeTx(body.Txs[index], record.Header.Time, budget)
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
