// Package rounds opens each height and round, and learns from those that end.
//
// Opening a height fixes who sits where, when its block is due and how long the node will wait for it. The end of a
// round shows how long blocks take, and which leaders and helpers were late or silent. That sets the next one's waits.
//
// Only times and the choice of helpers follow from this, so a wrong lesson can cost a round, and never a wrong vote.
package rounds

import (
	"cmp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/ahead"
	"harbor/internal/engine/attendance"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/trace"
	"harbor/internal/engine/verify"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
)

// A Planner opens one node's heights and rounds.
type Planner struct {
	*part.Env
	// Slot is the ledger's, which sets its place on the grid of due times.
	Slot       uint8
	Seat       *seat.Seat
	Tallies    *voting.Tallies
	Attendance *attendance.Register
	Rider      *carry.Rider
	Window     *flow.Window
	Verifier   *verify.Verifier
	Past       *roundblock.Past
	Ahead      *ahead.Blocks
	Blocks     *blockstore.Store
	Review     *spread.Review

	bench pace.Bench
	// lastRoute is that of the newest round, whose failures the next height's route allows for.
	lastRoute *voting.Route
	// tenure is that of the newest height.
	tenure *height.Tenure
	// duties are by leader, for the first rounds of that turn.
	duties map[int]*spread.Duty
}

// OpenHeight returns the height after a final block, as entered at an uptime. It has no round yet.
func (p *Planner) OpenHeight(parent *ledger.Head, commit *chain.Certificate, now time.Duration) *height.Height {
	set := parent.NextSigners
	self := p.Seat.In(set)
	p.Peers.Seat(set, self)
	if !parent.IsQuick() {
		p.Peers.NoteAttendance(parent.Absent)
	}
	p.Peers.QuickBlocks = parent.MostQuickBlocks()
	p.Pace.SetGap(parent.Gap().Std())
	p.Pace.SetInterval(parent.Settings.BlockInterval.Std())
	h := &height.Height{
		Set: set, Tally: p.Tallies.Enter(parent, commit), Blocks: map[chain.Hash]*chain.Block{},
		Parent: parent, ParentCommit: commit, OpenedAt: now, EnteredAt: p.Now(),
		Forecast: height.ForecastAfter(parent, func(seat int) bool { return p.Rider.MayLead(seat, now) }),
	}
	h.Tenure, p.tenure = p.tenureAfter(parent, now), &h.Tenure
	var leeway time.Duration
	h.Awaited, leeway = p.Attendance.Plan(parent, h.BegunAt)
	clock := p.AgreedTime()
	wait, place := pace.Due(parent, p.Slot, clock, h.FullCommit != nil && h.FullCommit.Round > 0)
	// After a stamp from the future, that would slide on with each quick block, past the two patiences that voters allow
	// the turn. Half of one is left for following the agreed clock.
	if h.OnGrid != 0 {
		wait = min(wait, max(h.OnGrid+p.Pace.Patience()/2-now, 0))
	}
	// Entry nodes learn only now what the parent lacks, and must send that across the world.
	if commit != nil && commit.Round > 0 {
		wait = max(wait, 2*p.Pace.Gather())
	}
	due, patience := now+wait, p.Pace.Patience()
	if len(h.Awaited) > 0 {
		patience += max(h.Awaited[0].Until-due, 0)
	}
	h.Rules = consensus.New(consensus.Height{
		Number: parent.Height + 1, Schedule: parent.Schedule(0),
		Self: self, Due: due, Leeway: leeway, Patience: patience, Beat: p.Pace.Beat(), Gather: p.Pace.Gather(), Hurries: parent.Gap() > 0,
		SpokeAt: h.LastOutlineAt, ClockAllowance: parent.Settings.ClockAllowance, LeaseEnd: parent.LeaseEnd,
	}, now)
	h.OnGrid, h.Stamp, h.DueAt = cmp.Or(h.OnGrid, now+place), clock.Add(chain.DurationOf(wait)), h.EnteredAt.Add(chain.DurationOf(wait))
	h.Benched = h.Leader() != self && p.bench.Holds(h.Member(h.Leader()).Name, now)
	// A quorum has given up on this leader, though its last quick block was locked.
	h.Benched = h.Benched || parent.IsQuick() && commit.Round > 0
	return h
}

// tenureAfter returns what the height after a block has in common with the rest of its turn.
func (p *Planner) tenureAfter(parent *ledger.Head, now time.Duration) height.Tenure {
	if p.tenure != nil && p.tenure.Turn == parent.NextTurn() && p.tenure.FullTally == p.Tallies.At(parent.LastFull().Height) {
		return *p.tenure
	}
	full := parent.LastFull().Height
	p.duties = map[int]*spread.Duty{}
	return height.Tenure{Turn: parent.NextTurn(), BegunAt: now, FullCommit: p.Tallies.Commit(full), FullTally: p.Tallies.At(full)}
}

// findFullCommit looks in the log for what a node that has started within a turn needs to end it. Peers may be yet to bring that.
func (p *Planner) findFullCommit(h *height.Height) {
	if h.FullCommit != nil || !h.Parent.IsQuick() {
		return
	}
	if header, err := p.Blocks.Header(h.Parent.LastFull().Height); err == nil {
		h.FullCommit = &header.Certificate
		h.FullTally.Reach(header.Certificate.Round)
	}
}

// PrepareToLead has the recent blocks indexed, if this validator will soon make one that refers to them. Quick blocks come too fast for that.
func (p *Planner) PrepareToLead(h *height.Height) {
	switch {
	case h.Self < 0 || h.Behind || h.Parent.Gap() > 0:
	case h.Leads():
		p.Past.PrepareToLead(h.Number, p.Background)
	case h.LeadsNext():
		p.Past.PrepareToLead(h.Number+1, p.Background)
	}
}

// NewBlock starts the block of a position, whose leader has that seat in the set of h.
func (p *Planner) NewBlock(h *height.Height, at chain.Position, leader int) *roundblock.Block {
	// The next height keeps the stream, which must not keep this height, and so every one before it.
	set := h.Set
	blocks := roundblock.Config{
		Config: spread.Config{
			Domain: p.Domain, Peers: p.Peers, Pace: p.Pace, BlockBytes: p.Window.OwnBytes, Sending: p.Window.Sending, Work: p.Work,
			Beside: p.Background, Uptime: p.Uptime, Fail: p.Fail,
			Sign: func(word []byte, then func(chain.Signature)) { p.Seat.Pen.Seal(set, word, then) },
		},
		Verifier: p.Verifier, Background: p.Window.Checking(p.Background), Past: p.Past,
		OnPart: p.Window.Count, Clock: p.Now,
	}
	if at.Round == 0 {
		blocks.Duty = cmp.Or(p.duties[leader], new(spread.Duty))
		p.duties[leader] = blocks.Duty
	}
	return roundblock.New(blocks, verify.Parent{Head: h.Parent, Commit: h.FullCommit}, at, leader)
}

// OpenRound gives h the round that its rules have reached.
func (p *Planner) OpenRound(h *height.Height, now time.Duration) {
	leader := h.Leader()
	round := &height.Round{Position: h.Position(), Route: voting.NewRoute(p.Peers, p.Pace, leader)}
	p.findFullCommit(h)
	round.Block, round.Lead = p.Ahead.Enter(h, now)
	if h.Round != nil {
		round.Route = h.Round.Route.Next(leader)
	} else if p.lastRoute != nil {
		round.Route.Follow(p.lastRoute)
	}
	h.Round, p.lastRoute = round, round.Route
	p.Review.Advance(now)
	p.Review.Add(round.Block.Stream())
}

// OnSkipped learns from the round of h, which a quorum has skipped.
func (p *Planner) OnSkipped(h *height.Height, now time.Duration) {
	round := h.Round
	p.missLeaders(h, now)
	// One that had fallen behind would otherwise count as gone until a block shows it, and that block may need it.
	for vote := range h.Opening().Votes() {
		p.Peers.Vouch(int(vote.Signer))
	}
	if round.Block.IsOpen() && p.Peers.IsPresent(h.Schedule.Leader(round.Round)) {
		h.Failed++
	}
}

// missLeaders notes which leaders were silent while the round of h was skipped. The live ones have sent everyone
// their skip or the certificate. If one has skipped and was not heard, silence shows only that this node's links are bad.
func (p *Planner) missLeaders(h *height.Height, now time.Duration) {
	since, leaders := h.Round.FirstSkip, h.ComingLeaders()
	hasSpoken := func(peer *peerset.Peer) bool { return peer.HeardAt >= since }
	isUnheard := func(seat int) bool {
		return seat != h.Self && h.HasSkipped(seat) && !slices.ContainsFunc(p.Peers.At(seat), hasSpoken)
	}
	if since == 0 || slices.ContainsFunc(leaders, isUnheard) {
		return
	}
	if h.Round.Block.Stream().HeardAt == 0 && h.Round.Block.Proposal() == nil {
		leaders = append(leaders, h.Schedule.Leader(h.Round.Round))
	}
	for _, seat := range slices.DeleteFunc(leaders, h.HasSkipped) {
		for _, peer := range p.Peers.At(seat) {
			peer.Miss(since, now)
		}
	}
}

// Took returns the time from when the final block of h was due until now, or 0 if the node only caught up on it.
func (p *Planner) Took(h *height.Height) time.Duration {
	if h.Round.Block.Proposal() == nil || h.Final().Round != h.Round.Round || h.Behind {
		return 0
	}
	if h.IsQuick(h.Final().Block) {
		return max(p.Uptime()-workableAt(h), 1)
	}
	return max(p.Uptime()-h.Due, 1)
}

// workableAt returns when this node had both the proposal or outline of the block of h and its parent.
func workableAt(h *height.Height) time.Duration {
	block := h.Round.Block
	return max(block.EndedAt(), min(h.OpenedAt, cmp.Or(block.Run().SteppedAt, h.OpenedAt)))
}

// Trace completes the record of the final block of h, which has just been saved.
func (p *Planner) Trace(h *height.Height, header *chain.Header) (t trace.Block) {
	round := h.Final().Round
	if round == h.Round.Round {
		stream := h.Round.Block.Stream()
		t = h.Round.Block.Trace
		t.Parts, t.Pulls = stream.Len(), stream.Pulls()
	}
	t.Height, t.Round, t.Leader = header.Height, round, h.Member(h.Schedule.Leader(round)).Name
	t.Txs, t.Stamp, t.Entered, t.Due, t.Final = int(header.TxCount), header.Time, h.EnteredAt, h.DueAt, p.Now()
	if h.Round.Block.Outline() != nil {
		t.Due = t.Stamp
	}
	return t
}

// OnFinal learns from the saved block of h. took is what Took returned as it was saved, and detour is the proposer's.
func (p *Planner) OnFinal(h *height.Height, block *chain.Block, took, detour time.Duration) {
	if took > 0 && h.Parent.Gap() > 0 {
		p.Pace.ObserveSpan(p.Uptime()-workableAt(h), detour, p.Uptime(), h.Leads())
	}
	if took > 0 && !block.IsQuick() {
		// A block that may have waited for attendance says nothing of the pace, and clears no late leader.
		isPlain := h.Leeway == 0
		if late := p.Pace.IsLate(took - h.Leeway); !h.Benched && (late || h.Final().Round == 0 && isPlain) {
			p.bench.Observe(h.Set, h.Schedule.Leader(0), late, p.Uptime())
		}
		if isPlain && h.Round.Block.Outline() != nil {
			p.Pace.Observe(p.Uptime() - workableAt(h) + p.Peers.TripTo(h.Leader())/2)
		} else if isPlain {
			p.Pace.Observe(p.Uptime() - h.RoundStart())
		}
	}
	h.LastOutlineAt = h.Round.Block.OutlinedAt()
	p.Past.Add(block)
	if h.Behind {
		p.Review.Forget()
	}
	p.Peers.Judge(h.Round.Route.Chores(), p.Uptime())
	p.Peers.PayForBlock(len(block.Body))
}
