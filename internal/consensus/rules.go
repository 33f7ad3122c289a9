package consensus

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
)

// A Height is what is fixed before voting on a height begins.
type Height struct {
	Number   uint64
	Schedule *schedule.Schedule
	// Self is this validator's index in the set, or −1 if it is not a member.
	Self int
	// Due is when the block should be proposed. Like all instants here, it is on a clock that
	// never steps.
	Due time.Duration
	// Leeway is how much later a leader may propose, if it keeps its beat, because it waits for attendance.
	Leeway time.Duration
	// Patience is how long the first round waits for what is overdue.
	Patience time.Duration
	// Beat is the longest that a leader stays silent before its proposal.
	Beat time.Duration
	// SpokeAt is when the parent's outline came, if its leader goes on to round 0 of this height, and otherwise 0.
	SpokeAt time.Duration
	// Gather is how long the leader of a later round lets transactions reach it.
	Gather time.Duration
	// Hurries means that a later round waits for neither Due nor Gather, since its block lets the next leader make quick ones.
	Hurries        bool
	ClockAllowance chain.Duration
	LeaseEnd       chain.Time
}

// Rules is one validator's state at one height. Events are told to it as they come, with their
// signatures already checked. Next then says what follows from all that it knows.
type Rules struct {
	Height
	round    uint32
	opening  *chain.Certificate
	lock     *chain.Certificate
	final    *chain.Certificate
	runnable []chain.Hash
	current  round
}

// round is what is forgotten when a skip certificate opens the next one.
type round struct {
	// opened is when the round began here, and start when the proposal is due.
	opened, start time.Duration
	proposal      *proposal
	signed        [chain.KindSkip + 1]bool
	// skippedAt is when this validator gave the round up, and joinedAt when over half of the power had too. Either may be 0.
	skippedAt, joinedAt time.Duration
	// repeatAt is when a validator that has skipped next sends again what peers may have missed.
	repeatAt    time.Duration
	repeatAfter time.Duration
}

type proposal struct {
	block  chain.Hash
	hasTxs bool
	// fresh means that the block is the leader's own, and that its time was near the clock.
	fresh bool
}

// New starts a height in round 0.
func New(height Height, now time.Duration) *Rules {
	return &Rules{Height: height, current: round{opened: now, start: max(now, height.Due)}}
}

// Position returns the height and the round being voted on.
func (r *Rules) Position() chain.Position { return chain.Position{Height: r.Number, Round: r.round} }

// Leader returns the index of the current round's leader.
func (r *Rules) Leader() int { return r.Schedule.Leader(r.round) }

// RoundStart returns when the current round's proposal was due.
func (r *Rules) RoundStart() time.Duration { return r.current.start }

// Opening returns the skip certificate that opened the current round, or nil in round 0.
func (r *Rules) Opening() *chain.Certificate { return r.opening }

// Lock returns the prepare certificate of the highest round known, or nil.
func (r *Rules) Lock() *chain.Certificate { return r.lock }

// Final returns the commit certificate, or nil. Once there is one, its block is final (C4).
func (r *Rules) Final() *chain.Certificate { return r.final }

// Needs reports whether a certificate for a statement would be news, and so is worth checking.
func (r *Rules) Needs(s chain.Statement) bool {
	if s.Height != r.Number || r.final != nil {
		return false
	}
	switch s.Kind {
	case chain.KindPrepare:
		return r.lock == nil || s.Round > r.lock.Round
	case chain.KindSkip:
		return s.Round >= r.round
	default:
		return s.Kind == chain.KindCommit
	}
}

// OnCertificate takes a certificate of any kind and round.
func (r *Rules) OnCertificate(c *chain.Certificate, now time.Duration) {
	if !r.Needs(c.Statement) {
		return
	}
	switch c.Kind {
	case chain.KindPrepare:
		r.lock = c
	case chain.KindSkip: // C5
		r.Patience = max(r.Patience, r.SkipTook(now))
		r.round, r.opening, r.current = c.Round+1, c, round{opened: now, start: max(now+r.Gather, r.Due)}
		if r.Hurries {
			r.current.start = now
		}
	default: // C4
		r.final = c
	}
}

// OnProposal takes the current leader's proposal at the moment that its header arrived, and reports
// whether it is the round's first. Any certificate that came with it goes to OnCertificate.
func (r *Rules) OnProposal(header *chain.Header, arrived chain.Time) bool {
	if r.current.proposal != nil {
		return false
	}
	timely := header.Time.Since(arrived) <= r.ClockAllowance &&
		arrived.Since(header.Time) <= r.ClockAllowance+chain.DurationOf(r.timeout())
	own := header.Leader == r.Schedule.Set().Members()[r.Leader()].Name
	r.current.proposal = &proposal{block: header.Hash(), hasTxs: header.TxCount > 0, fresh: timely && own}
	return true
}

// Refuse treats the current proposal like one whose time is wrong: it is prepared only under a lock.
func (r *Rules) Refuse() {
	if p := r.current.proposal; p != nil {
		p.fresh = false
	}
}

// OnValid takes the news that a block is whole, and has been run to the roots in its header.
func (r *Rules) OnValid(block chain.Hash) {
	if !slices.Contains(r.runnable, block) {
		r.runnable = append(r.runnable, block)
	}
}

// OnDropped takes the news that a block is no longer at hand.
func (r *Rules) OnDropped(block chain.Hash) {
	r.runnable = slices.DeleteFunc(r.runnable, func(each chain.Hash) bool { return each == block })
}

// OnSigned takes the news that this validator has signed a statement, now or before a restart.
func (r *Rules) OnSigned(s chain.Statement) {
	if s.Position == r.Position() {
		r.current.signed[s.Kind] = true
	}
}

// Signed reports whether this validator has signed a statement of that kind in the current round.
func (r *Rules) Signed(kind chain.Kind) bool { return r.current.signed[kind] }

// A Situation is what the rules need to know of the world at the moment that they are asked.
type Situation struct {
	Now   time.Duration
	Clock chain.Time
	// MaySign is the verdict of R1 and R2 on the current position.
	MaySign bool
	// MayLackLock means that R8 is not met, so that the validator prepares nothing.
	MayLackLock bool
	// AwaitsRoll means that R1 can clear no round until peers have carried more answers here.
	AwaitsRoll bool
	// CanBuild is false when no new block could be valid, as on a halted ledger without a packet.
	CanBuild bool
	// OthersSkip means that some have sent skip for this round, and that they and those out of
	// reach hold at least a third of the power.
	OthersSkip bool
	// HalfSkips means that over half of the power has skipped the round.
	HalfSkips bool
	Leader    Presence
	// RoundTrip is that to the leader, and HeardAt when its newest part of this round came.
	RoundTrip, HeardAt time.Duration
	// WorkedAt is when this validator last worked on those parts.
	WorkedAt time.Duration
	// OutlinedAt is when the leader said that its block has all its parts, if it signs no header, and otherwise 0. The
	// proposal is then the header that those parts lead to here.
	OutlinedAt time.Duration
	// QuietSince is when a Quiet leader should first have spoken.
	QuietSince time.Duration
	// Building means that this validator leads, and is at work on a new block. Built is that block
	// once it is finished.
	Building bool
	Built    chain.Hash
}

// Presence is what is known of a leader.
type Presence uint8

// The degrees of presence.
const (
	// Present is the usual case.
	Present Presence = iota
	// Quiet means that it has sent nothing since a round in which it should have spoken.
	Quiet
	// Gone means that there is no link to it, or that it has itself skipped this round.
	Gone
	// Faulty means that its block is not valid, or that this validator has benched it.
	Faulty
)

// An Action is the one thing to do next. After doing it, tell the rules and ask again.
type Action struct {
	// Sign, unless its Kind is zero, is to be flushed, signed and sent.
	Sign chain.Statement
	// Repeat asks to send again what a peer may have missed.
	Repeat bool
	// Wake, when there is nothing to do, is when to ask again if no event comes first.
	Wake time.Duration
	// TimesOut means that at Wake the validator will give up on the round.
	TimesOut bool
}

// Forever is the Wake of a validator that waits only for events.
const Forever = time.Duration(1<<63 - 1)

// Next applies the rules.
func (r *Rules) Next(s Situation) Action {
	if r.Self < 0 || r.final != nil {
		return Action{Wake: Forever}
	}
	if !s.MaySign { // R3
		// The answers that are missing would come from ever later rounds, and the two after those must time out.
		if s.AwaitsRoll && r.round > 0 && r.Leader() != r.Self && !r.Signed(chain.KindSkip) {
			return Action{Wake: Forever}
		}
		return r.skip(s)
	}
	signed, proposal := &r.current.signed, r.current.proposal
	switch {
	case !signed[chain.KindPrepare] && proposal != nil && !s.MayLackLock && r.acceptable(proposal, s.Clock): // C2
		return r.sign(chain.KindPrepare, proposal.block)
	case !signed[chain.KindCommit] && r.lock != nil && r.lock.Round == r.round: // C3
		return r.sign(chain.KindCommit, r.lock.Block)
	case signed[chain.KindSkip] || s.OthersSkip && !r.doubtsOthers(s): // C5
		return r.skip(s)
	case !s.CanBuild && r.lock == nil && proposal == nil:
		// There is nothing to agree on, so the round's time has not begun to run.
		r.current.start = Forever
		return Action{Wake: Forever}
	}
	if r.current.start == Forever {
		r.current.opened, r.current.start = s.Now, max(s.Now, r.Due)
	}
	if r.Leader() == r.Self && !signed[chain.KindProposal] && s.OutlinedAt == 0 { // C1
		switch {
		case s.Now < r.current.start:
			return Action{Wake: r.current.start}
		case r.lock != nil && slices.Contains(r.runnable, r.lock.Block):
			return r.sign(chain.KindProposal, r.lock.Block)
		case r.lock == nil && s.Built != chain.Hash{}:
			return r.sign(chain.KindProposal, s.Built)
		case r.lock == nil && s.Building && !s.OthersSkip:
			// Whether it is too slow is for the others to say.
			return Action{Wake: Forever}
		}
	}
	if deadline := r.deadline(s); s.Now < deadline {
		return Action{Wake: deadline, TimesOut: true}
	}
	return r.skip(s) // C5
}

func (r *Rules) acceptable(p *proposal, clock chain.Time) bool {
	if !slices.Contains(r.runnable, p.block) {
		return false
	}
	if r.lock != nil {
		return r.lock.Block == p.block
	}
	return p.fresh && (!p.hasTxs || clock <= r.LeaseEnd)
}

func (r *Rules) sign(kind chain.Kind, block chain.Hash) Action {
	return Action{Sign: chain.Statement{Kind: kind, Position: r.Position(), Block: block}}
}

// Attend returns the commit that a validator may still add to a final block of its current round,
// so that being slow does not count as being absent. It cannot conflict with any other commit: a
// round has one prepare certificate.
func (r *Rules) Attend(maySign bool) (chain.Statement, bool) {
	if !maySign || r.Self < 0 || r.final == nil || r.final.Round != r.round || r.current.signed[chain.KindCommit] {
		return chain.Statement{}, false
	}
	return r.final.Statement, true
}
