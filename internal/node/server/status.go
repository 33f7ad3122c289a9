package server

import (
	"context"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/engine"
	"harbor/internal/ledger"
)

func (s *service) GetStatus(_ context.Context, request *harborv1.GetStatusRequest) (*harborv1.GetStatusResponse, error) {
	genesis, status, logHeight := s.node.Genesis(), s.node.Status(), s.node.Blocks().Last()
	head, updates := s.headAndUpdates()
	response := &harborv1.GetStatusResponse{
		Network: genesis.Network.String(), LedgerId: uint32(genesis.Ledger), Name: genesis.Name, Slot: uint32(genesis.Slot),
		State: stateOf(head, status.Status, chain.TimeOf(time.Now())), Height: head.Height, TimeMs: uint64(head.Time),
		Terms: api.Terms(head.Terms), Settings: api.Settings(&head.Settings),
		ProviderHeight: head.NextProviderHeight, MaturedThrough: head.MaturedThrough, Updates: updates,
		FirstHeight: s.node.Blocks().First(), LogHeight: logHeight, Rules: head.Rules,
		StateBytes: head.Room.Size, StateLimitBytes: head.Room.Limit(), StatePrice: head.StateTerms.Price,
		Node: &harborv1.NodeStatus{
			Round: status.Round, NetworkHeight: status.NetworkHeight, CaughtUp: status.CaughtUp,
			Validator: status.Validator, Signing: status.Signing, Missed: status.Missed, Peers: uint32(status.Peers),
			PoolTxs: uint32(status.PoolTxs), PoolBytes: uint32(status.PoolBytes), Problem: status.Problem,
			WindowMissed: status.Window.Missed, WindowAttended: status.Window.Attended, WrongKey: status.WrongKey, Absent: status.Absent,
		},
	}
	switch {
	case genesis.Ledger != chain.ProviderID:
		response.LeaseEndMs = uint64(head.LeaseEnd)
	case request.ConsumerId != 0:
		response.ReadHeight = s.readHeight(chain.LedgerID(request.ConsumerId))
	case request.ListConsumers:
		response.Consumers = s.consumers()
	}
	for _, closing := range status.Closings {
		response.Node.Closings = append(response.Node.Closings, &harborv1.Closing{Key: closing.Key.String(), Signature: closing.Signature[:]})
	}
	if head.Retiring {
		response.RetireAtMs = uint64(head.RetireAt)
	}
	return response, nil
}

// headAndUpdates counts no updates on a consumer that is catching up, whose state is not to be read.
func (s *service) headAndUpdates() (*ledger.Head, uint64) {
	head, _ := s.node.Head()
	if head.Domain.Ledger == chain.ProviderID {
		return head, head.Log.Length
	}
	pinned, version, err := s.node.Pin()
	if err != nil {
		return head, 0
	}
	var updates uint64
	// A failed read stops the node, and its status still answers meanwhile.
	_ = version.Use(func() {
		inbox, _ := s.node.Rules().Role.Inbox(s.roleView(pinned, version), chain.ProviderID)
		updates = inbox.Log.Length
	})
	return pinned, updates
}

// readHeight needs no current state, since it is asked while the provider waits.
func (s *service) readHeight(consumer chain.LedgerID) (height *uint64) {
	head, version := s.node.PinLast()
	defer version.Release()
	failed := readState(version, func() error {
		if inbox, reads := s.node.Rules().Role.Inbox(s.roleView(head, version), consumer); reads {
			height = &inbox.Height
		}
		return nil
	})
	if failed != nil {
		return nil
	}
	return height
}

// consumers needs no current state either.
func (s *service) consumers() *harborv1.ConsumerList {
	head, version := s.node.PinLast()
	defer version.Release()
	list := new(harborv1.ConsumerList)
	failed := readState(version, func() error {
		for _, r := range ledgers.Consumers(s.roleView(head, version)) {
			list.Entries = append(list.Entries, &harborv1.ConsumerList_Entry{LedgerId: uint32(r.ID), Name: r.Name, Slot: uint32(r.Slot)})
		}
		return nil
	})
	if failed != nil {
		return nil
	}
	return list
}

func stateOf(head *ledger.Head, status engine.Status, now chain.Time) string {
	switch {
	case head.Retiring && now > head.RetireAt:
		return api.StateRetired
	case head.Retiring:
		return api.StateRetiring
	case status.Halted:
		return api.StateHalted
	case status.Stalled:
		return api.StateStalled
	case head.Height == 0:
		return api.StateLaunching
	}
	return api.StateRunning
}

func (s *service) GetGenesis(context.Context, *harborv1.GetGenesisRequest) (*harborv1.GetGenesisResponse, error) {
	return &harborv1.GetGenesisResponse{Genesis: api.Genesis(s.node.Genesis())}, nil
}
