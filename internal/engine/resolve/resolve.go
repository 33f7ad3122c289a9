// Package resolve gets the block of a height when its leader's parts have not brought it, and serves peers that lack theirs.
//
// A block is taken only if a certificate names its hash, or over a third of the power has committed it. So a peer that
// lies or stays silent costs only time.
package resolve

import (
	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/thinlink"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// A Resolver finds one node's blocks.
type Resolver struct {
	*part.Env
	Blocks *blockstore.Store
	Sync   *catchup.Sync
	Server *catchup.Server
	Rider  *carry.Rider
	Window *flow.Window
	Link   *thinlink.Link
	Dialer *peerset.Dialer
}

// A Search is the resolver's work at one height.
type Search struct {
	*Resolver
	height     *height.Height
	fetch      fetch
	succession succession
}

// Open begins the search of a height.
func (r *Resolver) Open(h *height.Height) *Search { return &Search{Resolver: r, height: h} }

// Found is a final block of the height, or a state far ahead of it. Its Header is nil if there is neither.
type Found struct {
	catchup.Found
	// InLog means that the block is from the node's own log.
	InLog bool
}

// Advance asks for what the height lacks, and returns what has been found.
func (s *Search) Advance(alarm *pace.Alarm) Found {
	h := s.height
	if h.Saving {
		return Found{}
	}
	waits := s.Link.AwaitsParts(h, alarm)
	if !h.IsHistory() && !waits {
		s.askCommitters(alarm)
		s.fetchCandidate(alarm)
	}
	if !h.LogRead && h.Number <= s.Blocks.Last() {
		h.LogRead = true
		// A block that is absent or damaged comes from peers instead.
		if record, err := s.Blocks.Record(h.Number); err == nil && record.Header.Parent == h.Parent.Hash {
			header := &chain.CertifiedHeader{Header: record.Header, Certificate: record.Certificate}
			return Found{catchup.Found{Header: header, Block: &chain.Block{Header: record.Header, Body: record.Body}}, true}
		}
	}
	if waits {
		return Found{}
	}
	found, at, err := s.Sync.Advance(h.Parent, h.Round.Block.IsBegun(), alarm.Now)
	if alarm.Set(at); !s.Dialer.WholeSet && s.Sync.WantsOtherPeers(alarm.Now) {
		s.Dialer.Swap()
	}
	if err != nil {
		s.Fail(err)
		return Found{}
	}
	if found.Block != nil {
		s.Work.VoteSignatures.Add(uint64(len(found.Header.Certificate.Signatures)))
	}
	return Found{Found: found}
}

// OnUnlinked forgets a peer's requests, and those that it owes.
func (r *Resolver) OnUnlinked(id peer.ID) {
	r.Sync.Unlinked(id)
	r.Server.Unlinked(id)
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
