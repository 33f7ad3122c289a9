// Package closing proves where a retired ledger ended.
//
// Once its ledger is retired, each validator signs a closing: that its newest block is the last. Nodes ask their peers
// for the closings that they lack (WantClosings), and check and keep those that come (Closings).
//
// A validator closes only if it is sure that it has committed no later block, and it signs nothing afterwards. A later
// block would need a quorum's commits, and any two quorums share an honest validator. So a quorum's closings prove the end.
package closing

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// An Ending is the closings that a node has gathered of one block. Each node gathers everyone's, since a reader
// cannot reach every validator, and they outlast the keys that made them.
type Ending struct {
	Last chain.Hash
	// Own means that this very disk has closed the ledger there. A peer's word that the validator has is not enough to
	// sign that again under a new key, since the old one may have been stolen.
	Own      bool
	Closings []chain.Closing `max:"1024"`
}

func (n *Ending) has(key chain.PublicKey) bool {
	return slices.ContainsFunc(n.Closings, func(c chain.Closing) bool { return c.Key == key })
}

// A Gatherer holds one node's Ending.
type Gatherer struct {
	*part.Env
	Seat   *seat.Seat
	Blocks *blockstore.Store
	// Checkpoint is the one with which the node started, or nil.
	Checkpoint *light.Checkpoint

	ending Ending
	// closingTurn picks the peer to ask for more.
	closingTurn int
	holders     []string
	// heirs is what LearnHeirs last gave.
	heirs    *chain.Set
	closedAt atomic.Pointer[chain.Hash]
}

// ClosedAt returns the block at which a quorum has closed a retired ledger, or nil. Any goroutine may call it.
func (g *Gatherer) ClosedAt() *chain.Hash { return g.closedAt.Load() }

// Ending returns what the node holds of its head.
func (g *Gatherer) Ending(head *ledger.Head) Ending {
	if g.ending.Last != head.Hash {
		return Ending{Last: head.Hash}
	}
	return g.ending
}

// Holders names the validators of the last set whose nodes have sent back every closing of a seat that this node
// holds, its own included. The caller must not change the list.
func (g *Gatherer) Holders() []string { return g.holders }

// Recall takes what Ending and Holders returned before a restart.
func (g *Gatherer) Recall(kept Ending, holders []string) {
	digest := chain.ClosingDigest(g.Domain, kept.Last)
	kept.Closings = slices.DeleteFunc(kept.Closings, func(c chain.Closing) bool { return !c.Key.Verify(digest, c.Signature) })
	g.ending, g.holders = kept, holders
}

// Close signs that a retired ledger ends at the head, if the node is sure to know all that it has signed. The
// caller must first have made the retirement outlast a restart. It reports whether it signed.
func (g *Gatherer) Close(h *height.Height) (signed bool) {
	head := h.Parent
	if !g.Seat.Retired() || g.Blocks.Last() != head.Height {
		return false
	}
	held := g.Ending(head)
	isSure := !g.Seat.Restart.HasLostData() && g.Seat.Twin() == "" && h.Final() == nil
	if !held.Own && (!isSure || !g.Seat.Signer.MayClose(head.NextSigners, head.Height)) {
		return false
	}
	if !held.Own || slices.ContainsFunc(g.Seat.Keys, func(key chain.PublicKey) bool { return !held.has(key) }) {
		own := g.Seat.Signer.SignClosing(head.Hash)
		g.addClosings(head, own)
		g.ending.Own = true
		// A validator that has left stops soon after it has closed, so it cannot wait to be asked.
		g.Out.Send(outbox.Control, peerset.To(g.Peers.All()...), &wire.Message{Closings: &wire.Closings{Last: head.Hash, Closings: own}})
		return true
	}
	return false
}

// addClosings drops those whose keys no longer count, which bounds the list. Readers may hold the old one.
func (g *Gatherer) addClosings(head *ledger.Head, news []chain.Closing) {
	held, counted := g.Ending(head), slices.Concat(g.closingKeys(head), g.Seat.Keys)
	// A reader's checkpoint may be older than the newest, so what counted at the start still does.
	if g.Checkpoint != nil {
		counted = append(counted, g.changedKeys(head, g.Checkpoint.Set)...)
	}
	if held.Last != g.ending.Last {
		g.holders = nil
	}
	g.ending = Ending{Last: held.Last, Own: held.Own}
	for _, c := range slices.Concat(held.Closings, news) {
		if slices.Contains(counted, c.Key) && !g.ending.has(c.Key) {
			g.ending.Closings = append(g.ending.Closings, c)
			if _, isSeated := head.NextSigners.ByKey(c.Key); isSeated && !held.has(c.Key) {
				g.holders = nil
			}
		}
	}
	var power uint64
	for _, member := range head.NextSigners.Members() {
		if g.ending.has(member.Key) {
			power += member.Power
		}
	}
	if head.NextSigners.IsQuorum(power) && g.Seat.Retired() {
		g.closedAt.Store(new(head.Hash))
	}
}

// LearnHeirs takes the provider's validators as a checkpoint has them that is newer than the one of the start.
func (g *Gatherer) LearnHeirs(set *chain.Set) { g.heirs = set }

// Heirs is nil without a checkpoint.
func (g *Gatherer) Heirs() *chain.Set {
	if g.heirs == nil && g.Checkpoint != nil {
		return g.Checkpoint.Set
	}
	return g.heirs
}

// closingKeys are those of the next block's signers, and the keys to which they are last known to have changed.
func (g *Gatherer) closingKeys(head *ledger.Head) (keys []chain.PublicKey) {
	for _, member := range head.NextSigners.Members() {
		keys = append(keys, member.Key)
	}
	if heirs := g.Heirs(); heirs != nil {
		keys = append(keys, g.changedKeys(head, heirs)...)
	}
	return keys
}

// changedKeys are those of the next block's signers that are new in a later set.
func (g *Gatherer) changedKeys(head *ledger.Head, later *chain.Set) (keys []chain.PublicKey) {
	for _, member := range head.NextSigners.Members() {
		if seat, stays := later.ByName(member.Name); stays && later.Members()[seat].Key != member.Key {
			keys = append(keys, later.Members()[seat].Key)
		}
	}
	return keys
}

// MayHaveEnded reports whether the node seeks closings. A follower is not told of a retirement, so it does in any halt.
func (g *Gatherer) MayHaveEnded(head *ledger.Head) bool {
	return g.Seat.Retired() || g.Seat.IsFollower() && g.IsHalted(head)
}

// seatClosings are those that count towards a quorum.
func (g *Gatherer) seatClosings(head *ledger.Head) []chain.Closing {
	return slices.DeleteFunc(slices.Clone(g.Ending(head).Closings), func(c chain.Closing) bool {
		_, isSeated := head.NextSigners.ByKey(c.Key)
		return !isSeated
	})
}

// missingHolder returns the validator whose node a peer is, if that could be among the Holders and is not yet.
func (g *Gatherer) missingHolder(head *ledger.Head, p *peerset.Peer) (name string, isMissing bool) {
	for _, set := range []*chain.Set{head.NextSigners, cmp.Or(g.Heirs(), head.NextSigners)} {
		if seat := p.SeatIn(set); seat >= 0 {
			name = set.Members()[seat].Name
			_, isSeated := head.NextSigners.ByName(name)
			return name, isSeated && !g.Seat.IsFollower() && !slices.Contains(g.holders, name)
		}
	}
	return "", false
}

// Seek asks the next peer for those that the node lacks. Until a validator is among the Holders, it is also given the
// node's closings and asked for them again, since this node may leave with the only copy. It reports whether it is time to seek any.
func (g *Gatherer) Seek(head *ledger.Head) (seeks bool) {
	if !g.MayHaveEnded(head) || g.Blocks.Last() != head.Height {
		return false
	}
	// What was recalled counts only now that the log has been replayed.
	g.addClosings(head, nil)
	if peers := g.Peers.All(); len(peers) > 0 {
		// The turn of peerset.Next is shared with the question that a stopped ledger asks each second, so it would skip peers.
		g.closingTurn++
		p, wanted, held := peers[g.closingTurn%len(peers)], g.closingKeys(head), g.seatClosings(head)
		if _, isMissing := g.missingHolder(head, p); isMissing && len(held) > 0 {
			g.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Closings: &wire.Closings{Last: head.Hash, Closings: held}})
		} else {
			wanted = slices.DeleteFunc(wanted, g.ending.has)
		}
		if len(wanted) > 0 {
			g.Out.Send(outbox.Control, peerset.To(p), &wire.Message{WantClosings: &wire.WantClosings{Last: head.Hash, Keys: wanted}})
		}
	}
	return true
}

// OnWantClosings sends those that the node holds of the closings that a peer asks for.
func (g *Gatherer) OnWantClosings(p *peerset.Peer, want *wire.WantClosings) {
	if want.Last != g.ending.Last || !g.Affords(p, peerset.CostOfAnswer) {
		return
	}
	wanted := slices.DeleteFunc(slices.Clone(g.ending.Closings), func(c chain.Closing) bool { return !slices.Contains(want.Keys, c.Key) })
	if len(wanted) > 0 {
		g.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Closings: &wire.Closings{Last: want.Last, Closings: wanted}})
	}
}

// OnClosings takes closings from a peer. An error means that one is forged.
func (g *Gatherer) OnClosings(head *ledger.Head, p *peerset.Peer, sent *wire.Closings) error {
	if sent.Last != head.Hash || g.Blocks.Last() != head.Height || !g.Affords(p, peerset.CostOfDelivery) {
		return nil
	}
	held, digest := g.Ending(head), chain.ClosingDigest(g.Domain, sent.Last)
	lacking := slices.DeleteFunc(g.closingKeys(head), held.has)
	var news []chain.Closing
	for _, c := range sent.Closings {
		i := slices.Index(lacking, c.Key)
		if i < 0 {
			continue
		}
		if !c.Key.Verify(digest, c.Signature) {
			return errors.New("a closing is not signed by its key")
		}
		news, lacking = append(news, c), slices.Delete(lacking, i, i+1)
	}
	g.addClosings(head, news)
	shown := Ending{Closings: sent.Closings}
	isUnsent := func(c chain.Closing) bool { return !shown.has(c.Key) }
	if holder, isMissing := g.missingHolder(head, p); isMissing && len(sent.Closings) > 0 && !slices.ContainsFunc(g.seatClosings(head), isUnsent) {
		g.holders = append(slices.Clip(g.holders), holder)
	}
	// The sender may have been away when this node closed.
	own := slices.DeleteFunc(slices.Clone(held.Closings), func(c chain.Closing) bool { return !slices.Contains(g.Seat.Keys, c.Key) })
	if len(news) > 0 && len(own) > 0 {
		g.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Closings: &wire.Closings{Last: sent.Last, Closings: own}})
	}
	return nil
}
