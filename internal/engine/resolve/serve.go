package resolve

import (
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/p2p/wire"
)

// OnWantShards sends a peer shards of the round's block, or of its parent.
func (r *Resolver) OnWantShards(h *height.Height, p *peerset.Peer, want *wire.WantShards) {
	for _, stream := range []*spread.Stream{h.Round.Block.Stream(), h.ParentStream} {
		if stream != nil && stream.Position() == want.Position {
			r.Serve(p, func() int {
				answer, bytes := stream.Serve(want, p)
				r.Out.Post(answer...)
				return bytes
			})
		}
	}
}

// OnWantCandidate sends a peer the block with some hash, from h or else from the log.
func (r *Resolver) OnWantCandidate(h *height.Height, p *peerset.Peer, m *wire.Message) {
	if block := h.Blocks[m.WantCandidate.Hash]; block == nil {
		r.Server.Take(p.ID, p.Seat >= 0, m)
	} else if r.Peers.Queued(p) <= catchup.MaxBacklog {
		r.Serve(p, func() int {
			asker := peerset.To(p)
			r.Background(func() { r.Out.Send(outbox.Repair, asker, wire.NewCandidate(&block.Header, block.Body)) }, func() {})
			return len(block.Body)
		})
	}
}
