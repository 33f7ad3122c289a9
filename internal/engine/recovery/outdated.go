package recovery

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
)

// FindsOutdated applies R9 to the parent of h, and reports whether that has put the node under R4. Its peers must then be told, and asked again.
func (r *Recovery) FindsOutdated(h *height.Height) bool {
	shown := r.turnouts(h)
	defer r.findOutdatedPeers(h, shown)
	vote, found := r.forgottenVote(shown)
	if !found {
		return false
	}
	if r.Seat.TakesShifts {
		r.Log.Info("a block holds a vote from another of this validator's hosts", "height", vote.Height)
	} else {
		r.Log.Warn("a block holds a vote of this validator that its record lacks, so this home is not the one that signed last; "+
			"it signs only once the other validators have answered", "height", vote.Height)
	}
	// Whoever cast that vote may still run, and may have started after the last call.
	r.rollCall.twin.carriers = nil
	r.Seat.Restart.LoseData()
	r.Seat.Pen.Outdate(vote, h.Set)
	for _, p := range r.Peers.All() {
		if !p.Intact {
			r.dropAnswers(p)
		}
	}
	return true
}

// A turnout is who has committed one block.
type turnout struct {
	height uint64
	set    *chain.Set
	has    func(seat int) bool
	// certificate may have to be read from the log.
	certificate func() (*chain.Certificate, error)
}

// turnouts returns what the parent of h shows: its attendance, and its certificate, which may leave out a third of the power.
func (r *Recovery) turnouts(h *height.Height) (shown []turnout) {
	before, parent := r.newest, h.Parent
	r.newest = parent
	if before != nil && before.Height > 0 && before.Height+1 == parent.Height && !parent.IsQuick() {
		set := before.FullSigners()
		shown = append(shown, turnout{
			height: before.LastFull().Height, set: set,
			has:         func(seat int) bool { return !slices.Contains(parent.Absent, set.Members()[seat].Name) },
			certificate: func() (*chain.Certificate, error) { return r.attendanceIn(parent.Height) },
		})
	}
	if commit := h.ParentCommit; commit != nil {
		shown = append(shown, turnout{commit.Height, parent.Signers, commit.Has, func() (*chain.Certificate, error) { return commit, nil }})
	}
	return shown
}

// attendanceIn is nil for a quick block.
func (r *Recovery) attendanceIn(number uint64) (*chain.Certificate, error) {
	record, err := r.Seat.Blocks.Record(number)
	if err != nil {
		return nil, err
	}
	body, err := chain.DecodeBody(record.Body)
	if err != nil {
		return nil, err
	}
	return body.Attendance, nil
}

// forgottenVote passes over the blocks that the node started with, which an operator may have told the signer to forget.
func (r *Recovery) forgottenVote(shown []turnout) (_ chain.Vote, found bool) {
	for _, t := range shown {
		self, signed := r.Seat.In(t.set), r.Seat.Signed()
		if t.height <= r.accountedFor || t.height < signed.Position.Height || self < 0 || !t.has(self) {
			continue
		}
		if commit, err := t.certificate(); err == nil && commit != nil && signed.Lacks(commit.Statement) {
			for vote := range commit.Votes() {
				if int(vote.Signer) == self {
					return vote, true
				}
			}
		}
	}
	return chain.Vote{}, false
}

// findOutdatedPeers has a node that has lost its data judge answers by the blocks that it fetches, as another does by those that
// it started with. A peer with as old a disk may be slower to find its own vote. To forget an answer is always safe.
func (r *Recovery) findOutdatedPeers(h *height.Height, shown []turnout) {
	if !r.Seat.Restart.HasLostData() || h.Parent.Time.Add(h.Parent.Settings.ClockAllowance) >= r.startTime {
		return
	}
	for _, t := range shown {
		for seat, member := range t.set.Members() {
			if !t.has(seat) || slices.Contains(r.Seat.Keys, member.Key) {
				continue
			}
			r.votedAt[member.Key] = max(r.votedAt[member.Key], t.height)
			if answer, found := r.Seat.Restart.AnswerOf(member.Key); found && !answer.Lost && r.hasForgotten(answer.Position, member.Key) {
				r.Seat.Restart.Forget(member.Key)
			}
		}
	}
}

// dropAnswers forgets what a peer said before it knew of its loss.
func (r *Recovery) dropAnswers(p *peerset.Peer) {
	for _, key := range p.Keys {
		if !slices.Contains(r.Seat.Keys, key) {
			r.Seat.Restart.Forget(key)
		}
	}
}

// turnsRecalled is how far back a node reads its log as it starts. A turn lasts a block interval, however many quick blocks it has.
const turnsRecalled = 16

// recallVotes notes the newest height at which the log shows each key to have voted. A block that cannot be read
// shows nothing, and counts as a turn.
func (r *Recovery) recallVotes() {
	r.votedAt, r.caughtAt = map[chain.PublicKey]uint64{}, map[chain.PublicKey]uint64{}
	for number, turns := r.Seat.Blocks.Last(), 0; number > 0 && turns < turnsRecalled; number-- {
		if header, err := r.Seat.Blocks.Header(number); err == nil {
			r.noteVotes(&header.Certificate)
		}
		if attendance, err := r.attendanceIn(number); err != nil || attendance != nil {
			r.noteVotes(attendance)
			turns++
		}
	}
}

func (r *Recovery) noteVotes(commit *chain.Certificate) {
	if commit == nil {
		return
	}
	set, err := r.Seat.Blocks.Signers(commit.Height)
	if err != nil {
		return
	}
	for seat, member := range set.Members() {
		if commit.Has(seat) {
			r.votedAt[member.Key] = max(r.votedAt[member.Key], commit.Height)
		}
	}
}

// hasForgotten is R9 for a peer that does not know it yet: it says that it stands below one of its own votes.
// One that has said so cannot find that vote until it has saved the vote's block, so it is distrusted at that height too.
func (r *Recovery) hasForgotten(at chain.Position, keys ...chain.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key chain.PublicKey) bool {
		if at.Height < r.votedAt[key] {
			r.caughtAt[key] = r.votedAt[key]
		}
		forgotten, isCaught := r.caughtAt[key]
		return isCaught && at.Height <= forgotten
	})
}
