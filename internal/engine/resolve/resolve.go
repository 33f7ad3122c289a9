// Package resolve gets the block of a height when the leader's parts do not bring it, and serves peers that lack theirs.
// No other part asks for a block, or for any piece of one.
//
// There are four ways to get a block. A Search chooses among them, the cheapest first, and gives each its time before it
// turns to the next. Asking in several ways at once would bring several copies, and on a full link each makes the next later.
//
//  1. From the node's own log, after a restart.
//  2. By shards, while the block is being streamed: only those that are missing (WantShards, in shards.go).
//  3. By hash, once votes name a block that the parts will not bring (WantCandidate, in whole.go).
//  4. By height, when peers say that they are past it. Package catchup does this, within a budget of bytes (WantBlock).
//
// Nothing is taken on a peer's word. A shard must fit the leader's signed list, a block that is asked for by hash must
// have that hash, and one that is asked for by height must come with its commit certificate. Every wait is bounded, and
// each question goes to another peer than the last. So peers that lie or stay silent cost only time.
package resolve

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/thinlink"
	"harbor/internal/p2p/peer"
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
	Seat   *seat.Seat
	Link   *thinlink.Link
	Dialer *peerset.Dialer

	slowDisk
}

// A Search is the resolver's work at one height.
type Search struct {
	*Resolver
	height *height.Height
	fetch  fetch
	// asks counts the requests by hash or for shards, and copies those for a block that was decided while its parts were
	// coming. The next of those may go at copyAt.
	asks, copies int
	copyAt       time.Duration
}

// Open begins the search of a height.
func (r *Resolver) Open(h *height.Height) *Search { return &Search{Resolver: r, height: h} }

// OnUnlinked forgets a peer's requests, and those that it owes.
func (r *Resolver) OnUnlinked(id peer.ID) {
	r.Sync.Unlinked(id)
	r.Server.Unlinked(id)
}

// Found is a final block of the height, or a state far ahead of it. Its Header is nil if there is neither.
type Found struct {
	catchup.Found
	// InLog means that the block is from the node's own log.
	InLog bool
}

const (
	// grace lets a block that is being voted on here finish by itself before it is asked for by height.
	grace = longestWait / 8
	// longestWait is the grace of a block that is on its way by other means.
	longestWait = thinlink.Patience
)

// Advance asks for what the height lacks, and returns what has been found.
func (s *Search) Advance(alarm *pace.Alarm) Found {
	h := s.height
	if h.Saving {
		return Found{}
	}
	if found := s.fromLog(); found.InLog {
		return found
	}
	if s.asks >= asksInVain && (h.Behind || h.Signed(chain.KindSkip)) && !h.HasProposedBlock() && alarm.Reached(h.RoundStart()+max(s.Pace.Period(), longestWait/2)) {
		s.asks = 0
		s.Link.OnAskedInVain(h)
	}
	s.Link.Weigh(h, alarm)
	awaitsParts := s.Link.AwaitsParts(h, alarm) || s.Link.IsBringing(h, alarm)
	if !h.IsHistory() && !s.Link.IsThin(h) && !awaitsParts {
		s.byHashOrShards(alarm)
	}
	return s.byHeight(s.hold(awaitsParts), alarm)
}

// asksInVain is how many requests must have brought nothing before a node blames its own link.
const asksInVain = 2

// byHashOrShards lets the two ways share one wait while a decided block may yet come by its parts. It doubles with each
// request, since the answers to the earlier ones may only be queueing. The next leader cannot afford that.
func (s *Search) byHashOrShards(alarm *pace.Alarm) {
	h := s.height
	isCopy := h.IsDecided() && h.Round.Block.IsBegun()
	if isCopy && !h.LeadsNext() && !alarm.Reached(s.copyAt) {
		return
	}
	hasAsked := s.byHash(alarm)
	if !hasAsked || !isCopy {
		hasAsked = s.byShards(alarm)
	}
	if hasAsked {
		s.asks++
	}
	if hasAsked && isCopy {
		s.copies, s.copyAt = s.copies+1, alarm.Now+s.Pace.Retry()<<min(s.copies, 2)
		alarm.Set(s.copyAt)
	}
}

// hold says for how long the block is left to the cheaper ways before it is asked for by height.
func (s *Search) hold(awaitsParts bool) (hold catchup.Hold) {
	h := s.height
	if s.sharesFlushes && h.Behind {
		return catchup.Hold{WithResults: true}
	}
	hold.Streaming = s.Link.Streaming(h)
	switch final := h.Final(); {
	case awaitsParts, final != nil && h.Holds(final.Block):
		hold.AfterClaim = longestWait
	case h.IsHistory():
	case s.fetch.isPromising(), s.copies > 0 && s.copies <= asksInVain+1 && !s.Link.HasDropped(h):
		hold.AfterClaim = longestWait
	case h.Round.Block.IsBegun():
		hold.AfterClaim = grace
	}
	// One liar can claim every block before it is made. So a validator fetches none that is not overdue, unless a third
	// of the power is past it and nothing of it has come. One that has stopped for a twin asks no collector, and must fetch.
	if h.Self >= 0 && s.Seat.Twin() == "" && (!h.Behind || hold.AfterClaim > 0) {
		hold.Until = h.OnGrid + s.Pace.LedgersPatience()
	}
	if awaitsParts {
		hold.Until = pace.Never
	}
	// Quick blocks have no due time, and a node that gave each of them that long would never draw level.
	if wait := max(s.Pace.Gap(), s.Pace.Cycle()); s.Pace.Gap() > 0 {
		if hold.Until = min(hold.Until, h.OpenedAt+wait); hold.AfterClaim == grace {
			hold.AfterClaim = min(grace, wait)
		}
	}
	return hold
}

// fromLog leaves a block that is absent or damaged to come from peers.
func (s *Search) fromLog() (found Found) {
	h := s.height
	if h.LogRead || h.Number > s.Blocks.Last() {
		return found
	}
	h.LogRead = true
	if record, err := s.Blocks.Record(h.Number); err == nil && record.Header.Parent == h.Parent.Hash {
		found.Header = &chain.CertifiedHeader{Header: record.Header, Certificate: record.Certificate}
		found.Block, found.InLog = &chain.Block{Header: record.Header, Body: record.Body}, true
	}
	return found
}

// byHeight gives catching up its turn.
func (s *Search) byHeight(hold catchup.Hold, alarm *pace.Alarm) Found {
	found, at, err := s.Sync.Advance(s.height.Parent, hold, alarm.Now)
	if alarm.Set(at); !s.Dialer.WholeSet && s.Sync.WantsOtherPeers(alarm.Now) {
		s.Dialer.Swap()
	}
	if err != nil {
		s.Fail(err)
		return Found{}
	}
	if found.Block != nil {
		if final := s.height.Final(); final != nil && s.height.Blocks[final.Block] != nil {
			// It awaits the rest of its turn.
			return Found{}
		}
		s.Link.OnFetched()
		s.Work.VoteSignatures.Add(uint64(len(found.Header.Certificate.Signatures)))
	}
	return Found{Found: found}
}
