package engine

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/pool"
	"harbor/internal/engine/spread"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// propose carries out C1: it builds a block unless the statement names one, and spreads it.
func (e *Engine) propose(statement chain.Statement) {
	h := e.height
	if statement.Block == (chain.Hash{}) {
		executed, err := e.build()
		if errors.Is(err, ledger.ErrHalted) || errors.Is(err, ledger.ErrRetired) {
			// The lease ended, or the packet went stale, since the rules were asked.
			e.deliveries = pool.Deliveries{}
			return
		}
		if err != nil {
			e.fail(fmt.Errorf("building block %d: %w", statement.Height, err))
			return
		}
		e.addCandidate(executed.Block, executed)
		statement.Block = executed.Hash
	}
	block := h.blocks[statement.Block]
	rest, splice := h.round.ahead.cutOut(block.Body)
	body, err := spread.Cut(rest, h.relayers, cargoOf(splice))
	if err != nil {
		e.fail(fmt.Errorf("cutting block %d: %w", statement.Height, err))
		return
	}
	vote, ok := e.sign(statement)
	if !ok {
		return
	}
	proposal := &wire.Proposal{Vote: vote, Header: block.Header, Lock: h.rules.Lock(), Layout: body.Layout(), Splice: splice}
	h.round.transfer = &transfer{proposal: proposal, inbound: inbound{shards: body, done: true}, run: true}
	h.rules.OnProposal(&block.Header, block.Header.Time)
	e.broadcast(&wire.Message{Proposal: proposal})
	e.deal(body, false)
}

// deal sends each shard to one validator to pass on, or a small body whole to all.
func (e *Engine) deal(body *spread.Body, ahead bool) {
	h := e.height
	shard := wire.Shard{Position: h.round.Position, Ahead: ahead, Data: body.Shard(0)}
	if body.IsWhole() {
		e.broadcastBy(e.config.Network.SendBulk, &wire.Message{Shard: &shard})
		return
	}
	shard.PassOn = true
	index := 0
	relayers := h.rules.Schedule.Attending(h.round.Round)
	if ahead {
		// Others pass on the parcel than the rest, to share the work.
		relayers = slices.Concat(relayers[len(relayers)/2:], relayers[:len(relayers)/2])
	}
	for _, relayer := range relayers {
		links := e.linksTo(relayer)
		if len(links) == 0 || links[0].isQuiet() {
			continue
		}
		if shard.Index, shard.Data = uint8(index), body.Shard(index); shard.Data == nil {
			return
		}
		e.config.Network.SendBulk(links[0].id, wire.Encode(&wire.Message{Shard: &shard}))
		index++
	}
	// With too few relayers left to make the body whole, the leader sends the rest itself.
	for shard.PassOn = false; index < body.Needed(); index++ {
		shard.Index, shard.Data = uint8(index), body.Shard(index)
		e.broadcastBy(e.config.Network.SendBulk, &wire.Message{Shard: &shard})
	}
}
