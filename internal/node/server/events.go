package server

import (
	"bytes"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
)

const (
	// maxMessageEvents bounds the events of one message.
	maxMessageEvents = 1000
	// maxHeldEvents bounds those that a stream holds decoded. The largest block has more than the budget could pay for.
	maxHeldEvents = 32 * maxMessageEvents
	// progressEvery is how many old blocks without a match pass between two reports of the cursor.
	progressEvery = 256
)

func (s *service) StreamEvents(ctx context.Context, request *harborv1.StreamEventsRequest, stream *connect.ServerStream[harborv1.StreamEventsResponse]) error {
	var account chain.Address
	if err := account.UnmarshalText([]byte(request.Account)); err != nil {
		return invalid("account", err)
	}
	if !request.Follow && !s.node.CaughtUp() {
		return connect.NewError(connect.CodeUnavailable, engine.ErrCatchingUp)
	}
	if err := s.checkCursor(request.After); err != nil {
		return err
	}
	after := s.cursorAt(1, 0, 0)
	if request.After.GetHeight() > 0 {
		after = s.cursorAt(request.After.Height, request.After.Index, request.After.Mark)
	}
	head, _ := s.node.Head()
	if err := s.checkMark(after, head.Height); err != nil {
		return err
	}
	isUnchecked := after.Height > head.Height
	if isUnchecked {
		if err := stream.Send(&harborv1.StreamEventsResponse{Cursor: after}); err != nil {
			return err
		}
	}
	for ; request.Follow || after.Height <= head.Height; after, isUnchecked = s.cursorAt(after.Height+1, 0, 0), false {
		if request.Follow {
			head = s.awaitHeight(ctx, after.Height)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if isUnchecked {
			if err := s.checkMark(after, head.Height); err != nil {
				return err
			}
		}
		if err := s.sendBlock(ctx, stream.Send, after, account, after.Height == head.Height || after.Height%progressEvery == 0); err != nil {
			return err
		}
	}
	return nil
}

// checkMark refuses a cursor that has read another block than this node has, if the node has reached it.
func (s *service) checkMark(cursor *harborv1.Cursor, newest uint64) error {
	marked := cursor.Height
	if cursor.Index == 0 {
		marked--
	}
	if cursor.Mark == 0 || marked == 0 || marked > newest {
		return nil
	}
	// The block before a cursor may have been pruned, and its child names it.
	certified, err := s.header(min(cursor.Height, newest))
	if err != nil {
		return err
	}
	standing := certified.Header.Parent
	if certified.Header.Height == marked {
		standing = certified.Header.Hash()
	}
	if standing.Mark() != cursor.Mark {
		return refuse(connect.CodeFailedPrecondition, "block %d was replaced after it was read, so what followed was undone; "+
			"settle that, and go on from its start with no mark, or from the first block that was given up", marked)
	}
	return nil
}

// checkCursor refuses a place that may be on another ledger, since the stream would skip this one's events before it.
func (s *service) checkCursor(cursor *harborv1.Cursor) error {
	own := uint32(s.node.Genesis().Ledger)
	isStart := cursor.GetHeight() == 0 || cursor.Height == 1 && cursor.Index == 0
	switch namesLedger := cursor.GetLedgerId() != 0 || cursor.GetOnProvider(); {
	case namesLedger && cursor.LedgerId != own:
		return refuse(connect.CodeFailedPrecondition,
			`the cursor is from ledger %d, and this is ledger %d; the provider's query "lineage" says which follows which`, cursor.LedgerId, own)
	case !namesLedger && !isStart:
		return refuse(connect.CodeFailedPrecondition,
			"the cursor names no ledger; add the ledger_id of the consumer that it came from, or on_provider if it came from the provider")
	}
	return nil
}

func (s *service) cursorAt(height uint64, index, mark uint32) *harborv1.Cursor {
	ledger := s.node.Genesis().Ledger
	return &harborv1.Cursor{Height: height, Index: index, LedgerId: uint32(ledger), OnProvider: ledger == chain.ProviderID, Mark: mark}
}

// sendBlock sends the matching events of the cursor's block. If there are none, it sends only when it must.
func (s *service) sendBlock(ctx context.Context, send func(*harborv1.StreamEventsResponse) error, after *harborv1.Cursor, account chain.Address, must bool) (err error) {
	for ; after != nil && err == nil; must = true {
		after, err = s.sendShare(ctx, send, after, account, must)
	}
	return err
}

// sendShare sends at most maxHeldEvents of a block's. It returns where the rest begin, or nil.
func (s *service) sendShare(ctx context.Context, send func(*harborv1.StreamEventsResponse) error, after *harborv1.Cursor, account chain.Address, must bool) (rest *harborv1.Cursor, _ error) {
	var events []*harborv1.PlacedEvent
	var cost int
	err := s.workers.read(ctx, func() (err error) {
		if events, err = s.eventsAfter(after, account); err != nil {
			return err
		}
		for _, event := range events {
			cost += eventBytes + proto.Size(event)
		}
		return callOf(ctx).hold(cost)
	})
	if err != nil || len(events) == 0 && !must {
		return nil, err
	}
	defer callOf(ctx).release(cost)
	header, err := s.header(after.Height)
	if err != nil {
		return nil, err
	}
	// Only the cursor of the block's last message is past the block.
	end := s.cursorAt(after.Height+1, 0, header.Header.Hash().Mark())
	if len(events) == maxHeldEvents {
		rest = events[len(events)-1].Cursor
		end = rest
	}
	return rest, sendEvents(send, events, end)
}

func sendEvents(send func(*harborv1.StreamEventsResponse) error, events []*harborv1.PlacedEvent, end *harborv1.Cursor) error {
	for ; len(events) > maxMessageEvents; events = events[maxMessageEvents:] {
		part := events[:maxMessageEvents]
		if err := send(&harborv1.StreamEventsResponse{Events: part, Cursor: part[len(part)-1].Cursor}); err != nil {
			return err
		}
	}
	return send(&harborv1.StreamEventsResponse{Events: events, Cursor: end})
}

// eventsAfter returns the matching events of the cursor's block that follow the cursor, up to maxHeldEvents.
func (s *service) eventsAfter(after *harborv1.Cursor, account chain.Address) (events []*harborv1.PlacedEvent, _ error) {
	results, err := s.node.Blocks().ResultsNaming(after.Height, account)
	if err != nil {
		return nil, s.storeError(after.Height, err)
	}
	// Most results do not mention the account, and need no decoding.
	mayMatch := func(result []byte) bool { return account.IsZero() || bytes.Contains(result, account[:]) }
	if !slices.ContainsFunc(results, mayMatch) {
		return nil, nil
	}
	header, err := s.header(after.Height)
	if err != nil {
		return nil, err
	}
	mark := header.Header.Hash().Mark()
	var index uint32
	var body *chain.Body
	for place, encoded := range results {
		if count := chain.CountEvents(encoded); index+count <= after.Index || !mayMatch(encoded) {
			index += count
			continue
		}
		result, err := codec.DecodeShared[chain.Result](encoded)
		if err != nil {
			return nil, err
		}
		var memo string
		if result.Tx != (chain.TxID{}) {
			if body == nil {
				if _, body, err = s.block(after.Height); err != nil {
					return nil, err
				}
			}
			tx, err := chain.ParseTx(header.Header.Network, body.Txs[place])
			if err != nil {
				return nil, err
			}
			memo = tx.Memo
		}
		for _, event := range result.Events {
			if index++; index <= after.Index || !account.IsZero() && event.From != account && event.To != account {
				continue
			}
			placed := &harborv1.PlacedEvent{
				Cursor: s.cursorAt(after.Height, index, mark), TimeMs: uint64(header.Header.Time), Event: api.Event(&event), Memo: memo,
			}
			if result.Tx != (chain.TxID{}) {
				placed.Id = result.Tx.String()
			}
			if events = append(events, placed); len(events) == maxHeldEvents {
				return events, nil
			}
		}
	}
	return events, nil
}
