package server

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

func (s *service) roleView(head *ledger.Head, version *state.Version) *app.View {
	return app.NewUnmeteredView(version, s.node.Rules().Role.Namespace(), head.Moment())
}

// withLastState reads what a relay carries away. That proves itself and does no harm if it is old, so the
// node need not be current, which one of a dead ledger never is again after a restart.
func (s *service) withLastState(ctx context.Context, read func(*ledger.Head, *state.Version) error) error {
	return s.relayWorkers.read(ctx, func() error {
		head, version := s.node.PinLast()
		defer version.Release()
		return read(head, version)
	})
}

func (s *service) GetLog(ctx context.Context, request *harborv1.GetLogRequest) (*harborv1.GetLogResponse, error) {
	count, err := checkCount(request.Count, chain.MaxPacketEntries)
	if err != nil {
		return nil, err
	}
	response := new(harborv1.GetLogResponse)
	return response, s.withLastState(ctx, func(head *ledger.Head, version *state.Version) error {
		response.End, response.Height = api.LogEnd(head.Log), head.Height
		view := s.roleView(head, version)
		for after, size := request.After, 0; after < head.Log.Length && len(response.Entries) < count; after++ {
			entry, before, found := s.node.Rules().Role.Entry(view, after)
			if !found {
				return refuse(connect.CodeNotFound, "entry %d has been dropped, since every reader has passed it", after+1)
			}
			if size += len(entry); after == request.After {
				response.Before = api.LogEnd(before)
			} else if size > chain.MaxPacketBytes {
				break
			}
			// The entry may point into the state, which is released before the answer is sent.
			response.Entries = append(response.Entries, append([]byte{}, entry...))
		}
		return nil
	})
}

func (s *service) GetTransfers(ctx context.Context, request *harborv1.GetTransfersRequest) (*harborv1.GetTransfersResponse, error) {
	var response *harborv1.GetTransfersResponse
	err := s.withLastState(ctx, func(head *ledger.Head, version *state.Version) error {
		// A request does not say whether the provider awaits a proof of this ledger's rules, so it always gets one.
		to := chain.LedgerID(request.ToLedgerId)
		offer := transfer.Prove(version, head.Moment(), transfer.Place{Ledger: to, Received: request.After, Rules: request.ToRules, AwaitsProof: to == chain.ProviderID})
		response = &harborv1.GetTransfersResponse{Sent: offer.Sent, Received: offer.Received, Proof: offer.Proof, Height: offer.Height}
		return nil
	})
	return response, err
}

func (s *service) GetInbox(ctx context.Context, request *harborv1.GetInboxRequest) (*harborv1.GetInboxResponse, error) {
	var response *harborv1.GetInboxResponse
	read := func(head *ledger.Head, version *state.Version) error {
		inbox, reads := s.node.Rules().Role.Inbox(s.roleView(head, version), chain.LedgerID(request.FromLedgerId))
		if !reads {
			return refuse(connect.CodeNotFound, "this ledger takes no packets from ledger %d", request.FromLedgerId)
		}
		response = &harborv1.GetInboxResponse{
			Height: inbox.Height, TimeMs: uint64(inbox.Time), Log: api.LogEnd(inbox.Log), MaturedThrough: inbox.MaturedThrough,
			OwnTimeMs: uint64(head.Time), Settings: api.Settings(&head.Settings), OwnLedgerId: uint32(head.Domain.Ledger),
		}
		if place := transfer.PlaceOf(version, head.Moment(), chain.LedgerID(request.FromLedgerId)); place != nil {
			response.TakesTransfers, response.TransfersReceived, response.TransfersConfirmed = true, place.Received, place.Confirmed
			response.Rules, response.AwaitsProofOfTransfers = place.Rules, place.AwaitsProof
		}
		if request.WithTrusted && inbox.Trusted != nil {
			response.Trusted = api.Validators(inbox.Trusted.Members())
		}
		return nil
	}
	// A halted node wants a packet even if it cannot prove that it is current.
	var err error
	if wanted, _ := s.node.Turn(); wanted {
		err = s.withLastState(ctx, read)
	} else {
		err = s.withState(ctx, 0, s.relayWorkers, read)
	}
	return response, err
}

func (s *service) Deliver(ctx context.Context, request *harborv1.DeliverRequest) (*harborv1.DeliverResponse, error) {
	delivery, err := codec.DecodeShared[chain.Delivery](request.Delivery)
	if err == nil {
		err = delivery.Check()
	}
	if err != nil {
		return nil, invalid("delivery", err)
	}
	response := new(harborv1.DeliverResponse)
	return response, s.relayWorkers.read(ctx, func() error {
		err := s.node.Deliver(&delivery)
		switch response.Redundant = errors.Is(err, ledger.ErrRedundant); {
		case err == nil || response.Redundant:
			return nil
		case errors.Is(err, engine.ErrCatchingUp):
			return connect.NewError(connect.CodeUnavailable, err)
		}
		return refuse(connect.CodeFailedPrecondition, "the delivery is refused: %s", validText(err.Error()))
	})
}

func (s *service) WaitTurn(ctx context.Context, request *harborv1.WaitTurnRequest) (*harborv1.WaitTurnResponse, error) {
	wait, err := checkWait(request.WaitMs)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		wanted, changed := s.node.Turn()
		head, next := s.node.Head()
		response := &harborv1.WaitTurnResponse{Wanted: wanted, Height: head.Height + 1}
		response.Evidence, response.EvidenceDigest = encodeEvidence(s.node.Evidence())
		if wanted && response.Height > request.ServedHeight || response.EvidenceDigest != request.EvidenceDigest || ctx.Err() != nil {
			status := s.node.Status()
			response.Halted = status.Halted || wanted && !status.CaughtUp
			return response, nil
		}
		// A new block matters only to a node that goes on wanting packets.
		if !wanted {
			next = nil
		}
		select {
		case <-changed:
		case <-next:
		case <-ctx.Done():
		}
	}
}

func encodeEvidence(all []*chain.Evidence) (encoded [][]byte, digest string) {
	if len(all) == 0 {
		return nil, ""
	}
	hasher := sha256.New()
	for _, evidence := range all {
		encoded = append(encoded, codec.Encode(evidence))
		hasher.Write(encoded[len(encoded)-1])
	}
	return encoded, hex.EncodeToString(hasher.Sum(nil))
}
