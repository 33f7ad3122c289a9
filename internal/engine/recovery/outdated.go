package recovery

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/peerset"
)

// FindsOutdated applies R9 to the parent of h, and reports whether that has put the node under R4. Its peers must then be told, and asked again.
func (r *Recovery) FindsOutdated(h *height.Height) bool {
	defer r.findOutdatedPeers(h)
	vote, found := r.forgottenVote(h)
	if !found {
		return false
	}
	if r.Seat.TakesShifts {
		r.Log.Info("a block holds a vote from another of this validator's hosts", "height", vote.Height)
	} else {
		r.Log.Warn("a block holds a vote of this validator that its record lacks, so this home is not the one that signed last; "+
			"it signs only once the other validators have answered", "height", vote.Height)
	}
	r.Seat.Restart.LoseData()
	r.Seat.Pen.Outdate(vote, h.Set)
	for _, p := range r.Peers.All() {
		if !p.Intact {
			r.dropAnswers(p)
		}
	}
	return true
}

// forgottenVote passes over the blocks that the node started with, which an operator may have told the signer to forget.
func (r *Recovery) forgottenVote(h *height.Height) (_ chain.Vote, found bool) {
	commit := h.ParentCommit
	if commit == nil || commit.Height <= r.accountedFor || !r.Seat.Signed().Lacks(commit.Statement) {
		return chain.Vote{}, false
	}
	self := r.Seat.In(h.Parent.Signers)
	for vote := range commit.Votes() {
		if int(vote.Signer) == self {
			return vote, true
		}
	}
	return chain.Vote{}, false
}

// findOutdatedPeers has a node that has lost its data judge answers by the blocks that it fetches, as another does by those that
// it started with. A peer with as old a disk may be slower to find its own vote. To forget an answer is always safe.
func (r *Recovery) findOutdatedPeers(h *height.Height) {
	commit := h.ParentCommit
	if commit == nil || !r.Seat.Restart.HasLostData() || h.Parent.Time.Add(h.Parent.Settings.ClockAllowance) >= r.startTime {
		return
	}
	for seat, member := range h.Parent.Signers.Members() {
		if !commit.Has(seat) || slices.Contains(r.Seat.Keys, member.Key) {
			continue
		}
		r.votedAt[member.Key] = max(r.votedAt[member.Key], commit.Height)
		if answer, found := r.Seat.Restart.AnswerOf(member.Key); found && !answer.Lost && r.hasForgotten(answer.Position, member.Key) {
			r.Seat.Restart.Forget(member.Key)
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

// blocksRecalled is how many certificates a node reads as it starts. Each may leave out a third of the power.
const blocksRecalled = 16

// recallVotes notes the newest height at which the log shows each key to have voted. A block that cannot be read shows nothing.
func (r *Recovery) recallVotes() {
	r.votedAt, r.caughtAt = map[chain.PublicKey]uint64{}, map[chain.PublicKey]uint64{}
	blocks := r.Seat.Blocks
	for number := max(blocks.Last(), blocksRecalled) - blocksRecalled + 1; number <= blocks.Last(); number++ {
		header, headerErr := blocks.Header(number)
		set, setErr := blocks.Signers(number)
		if headerErr != nil || setErr != nil {
			continue
		}
		for seat, member := range set.Members() {
			if header.Certificate.Has(seat) {
				r.votedAt[member.Key] = number
			}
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
