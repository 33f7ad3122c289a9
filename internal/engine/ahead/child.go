package ahead

import (
	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/p2p/wire"
)

// childLeader returns who leads the height after h if the block of round 0 becomes final, or −1 if that is not known yet.
func childLeader(h *height.Height) int {
	switch outline := h.Round.Block.Outline(); {
	case h.Round.Round > 0 || h.Parent.Gap() == 0:
		return -1
	case h.EndsAt == h.Number:
		return h.Successor()
	case outline == nil || outline.IsQuick():
		return h.Leader()
	default:
		return -1
	}
}

// Child returns the block of the height after h as far as it is here, or nil, and its leader.
func (b *Blocks) Child(h *height.Height) (*roundblock.Block, int) {
	leader := childLeader(h)
	if leader == h.Self {
		return b.own[h.Number+1], leader
	}
	return b.children[place{h.Number + 1, leader}], leader
}

// Gather adds a message that will be held to the block of the next height. Any fault in it is found again there.
func (b *Blocks) Gather(h *height.Height, p *peerset.Peer, m *wire.Message, at chain.Position, arrived chain.Time) {
	key := place{h.Number + 1, childLeader(h)}
	if at != (chain.Position{Height: key.height}) || key.leader < 0 || key.leader == h.Self || p.Seat < 0 || m.Shard == nil && m.Part == nil && m.Proposal == nil {
		return
	}
	if b.children[key] == nil {
		if b.children == nil {
			b.children = map[place]*roundblock.Block{}
		}
		b.children[key] = b.New(h, at, key.leader)
	}
	switch child := b.children[key]; {
	case m.Shard != nil:
		_, _ = child.OnPart(&m.Shard.Of, m.Shard, p, b.Uptime())
	case m.Part != nil:
		_, _ = child.OnPart(m.Part, nil, p, b.Uptime())
	case p.SpeaksFor(h.Set, key.leader) && m.Proposal.IsOutline() && m.Proposal.Lock == nil && child.Outline() == nil:
		child.TakeOutline(m.Proposal, arrived, b.Uptime())
	}
}

// adopt returns the block of round 0 of h that was gathered early, unless it has another leader or rests on another parent.
func (b *Blocks) adopt(h *height.Height) *roundblock.Block {
	child := b.children[place{h.Number, h.Leader()}]
	if clear(b.children); child == nil || child.Run().Result == nil || !restsOn(child, h) || h.Position().Round > 0 {
		return nil
	}
	h.NoteProposal(child.Outline())
	return child
}

func restsOn(block *roundblock.Block, h *height.Height) bool {
	result := block.Run().Result
	return result == nil || result.Block.Header.Parent == h.Parent.Hash
}
