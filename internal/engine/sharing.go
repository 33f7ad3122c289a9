package engine

import (
	"slices"

	"harbor/chain"
	"harbor/internal/peer"
	"harbor/internal/wire"
)

// One connection carries little to a distant leader in the few round trips that there are. So a node
// that clients favour shares their transactions with nearby validators, which each have their own.
// It keeps them too, and forwards any that is no longer young.

// sharedFrom is how many transactions a node takes at a height before it shares.
const sharedFrom = 256

// sharing is the state of that, for one height.
type sharing struct {
	taken int
	// neighbours take turns with this node, from the first share on.
	neighbours []*link
	turn       int
}

// share takes transactions that clients have just put in the pool.
func (e *Engine) share(txs []*chain.Tx) {
	h := e.height
	s := &h.sharing
	before := s.taken
	if s.taken += len(txs); s.taken <= sharedFrom || before > chain.MaxBlockTxs/2 || h.rules.Self < 0 {
		return
	}
	if before <= sharedFrom {
		s.neighbours, s.turn = e.neighbours(), int(e.config.Salt%chain.MaxValidators)+int(h.rules.Number)
	}
	s.neighbours = slices.DeleteFunc(s.neighbours, func(l *link) bool { return e.links.byID[l.id] == nil || l.isQuiet() })
	// One that waits for another stays where that one is known.
	for batch := range slices.Chunk(slices.DeleteFunc(txs, func(tx *chain.Tx) bool { return tx.After != nil }), forwardTxs) {
		s.turn++
		if turn := s.turn % (len(s.neighbours) + 1); turn < len(s.neighbours) {
			e.config.Network.SendBulk(s.neighbours[turn].id, wire.Encode(&wire.Message{Forward: &wire.Forward{Txs: rawOf(batch)}}))
			for _, tx := range batch {
				e.txs.MarkShared(tx.ID)
			}
		}
	}
}

// neighbours returns the nearby validators that attend, or none if no validator is far.
func (e *Engine) neighbours() (near []*link) {
	h, anyFar := e.height, false
	for _, index := range h.rules.Schedule.Attending(0) {
		switch trip := e.roundTrip(index); {
		case index == h.rules.Self || trip == unreachable:
		case trip < peer.Nearby:
			near = append(near, e.linksTo(index)[0])
		default:
			anyFar = true
		}
	}
	if !anyFar {
		return nil
	}
	return near
}

// isWithNeighbour reports whether another validator can still be expected to forward a transaction.
func (e *Engine) isWithNeighbour(tx *chain.Tx) bool { return e.txs.IsShared(tx.ID) && e.isYoung(tx) }
