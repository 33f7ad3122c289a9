// Package seat answers one question for the other parts: may this node act as a validator at a height? It is
// also their way to what the signer remembers.
//
// Each answer is stricter than the one before:
//
//	IsSeated    its key is in the set, no twin has been seen, and the ledger is not retired or has a block to finish
//	Holds       and neither log nor signer is at a later position, as while the log is replayed
//	TakesPart   and the height is not known to be decided already
//
// MaySign is apart from those. It applies the restart rules R1 and R2 of package consensus, so that a node which
// started from an old disk signs no block where its former self may have. A validator that takes part and may not
// sign still skips rounds (R3), since a skip conflicts with nothing.
package seat

import (
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/height"
	"harbor/internal/engine/part"
	"harbor/internal/engine/pen"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"time"
)

// A Seat is one node's place among the validators. A follower has one too, which is never seated.
type Seat struct {
	*part.Env
	Pen    *pen.Pen
	Blocks *blockstore.Store
	// Keys are none for a follower, and two around a rotation, the newest first.
	Keys []chain.PublicKey
	// Restart holds the peers' answers, which package recovery gathers.
	Restart *consensus.Recovery
	// Retired reports whether the ledger has ended.
	Retired func() bool
	// EndedBy reports whether the provider has recorded that no block after a height counts.
	EndedBy func(height uint64) bool
	// Finishing is the height at which a retired ledger's validator still votes, since a block may be final there.
	Finishing uint64
	// TakesShifts means that other hosts may share the signer.
	TakesShifts bool

	twin       string
	twinSeenAt time.Duration
	// wasCleared means that MaySign has said yes.
	wasCleared bool
	// sets are those of the height of entered and the two before, if the node has been there. clearedAt is the newest that Q8 has cleared.
	sets               [3]*chain.Set
	entered, clearedAt uint64
}

// IsFollower reports whether the node has no key at all.
func (s *Seat) IsFollower() bool { return len(s.Keys) == 0 }

// In returns this validator's index in a set, or −1.
func (s *Seat) In(set *chain.Set) int { return s.Pen.Seat(set) }

// Signed returns what the signer remembers, with all that this node has asked of it.
func (s *Seat) Signed() *signer.Memory { return s.Pen.Memory() }

// Grounds returns what the node can show the signer of the current round of h.
func Grounds(h *height.Height) pen.Grounds {
	grounds := pen.Grounds{Position: h.Round.Position, Set: h.Set, Binding: h.Parent.Binding(), Opening: h.Opening(), Lock: h.Lock()}
	if h.ParentCommit != nil {
		grounds.Parent, grounds.ParentSet = &chain.CertifiedHeader{Header: *h.Parent.Header, Certificate: *h.ParentCommit}, h.Parent.Signers
	}
	// A commit that is added to a final block may rest on nothing else.
	if final, lock := h.Final(), grounds.Lock; final != nil && (lock == nil || lock.Round != final.Round) {
		grounds.Lock = final
	}
	if lock := grounds.Lock; lock != nil && h.Blocks[lock.Block] != nil {
		grounds.Locked, grounds.IsQuick = &h.Blocks[lock.Block].Header, h.IsQuick(lock.Block)
	}
	return grounds
}

// Leap takes the signer along as the node jumps from h to a snapshot.
func (s *Seat) Leap(h *height.Height, steps []*blockstore.Record) { s.Pen.Leap(Grounds(h), steps) }

// OnDisk is at or after every position at which the signer remembers a commit or a skip.
func (s *Seat) OnDisk() chain.Position {
	return later(chain.Position{Height: s.Blocks.Last() + 1}, s.Signed().Position)
}

// Position is what the node tells its peers. It is ahead of h while the node replays its log.
func (s *Seat) Position(h *height.Height) chain.Position { return later(s.OnDisk(), h.Position()) }

func later(a, b chain.Position) chain.Position {
	if a.Before(b) {
		return b
	}
	return a
}

// IsSeated is false outside the set, once a twin is seen, and on a retired ledger that has no block to finish.
func (s *Seat) IsSeated(h *height.Height) bool {
	return h.Self >= 0 && s.twin == "" && (!s.Retired() || s.finishes(h)) && s.Signed().Closed == nil
}

// finishes needs the lock at hand, so that no leader begins a new block.
func (s *Seat) finishes(h *height.Height) bool {
	return s.Finishing == h.Number && h.Lock() != nil && !s.EndedBy(h.Parent.Height)
}

// Holds is false at a position that the disk is past.
func (s *Seat) Holds(h *height.Height) bool {
	return s.IsSeated(h) && s.Position(h) == h.Round.Position
}

// TakesPart is false at a height that is known to be decided already.
func (s *Seat) TakesPart(h *height.Height) bool { return !h.Behind && s.Holds(h) }

// MaySign applies R1 and R2 to the current round. A yes is remembered, and ends R4 once that height is final.
func (s *Seat) MaySign(h *height.Height) bool {
	may := s.Restart.MaySign(h.Round.Position, h.Set, h.Parent.Signers)
	s.wasCleared = s.wasCleared || may
	return may && (h.Round.Round > 0 || h.Parent.Binding() == chain.Hash{} || s.clearsParent(h))
}

// Enter takes each new height.
func (s *Seat) Enter(h *height.Height) {
	if s.entered+1 != h.Number {
		s.sets[1] = nil
	}
	s.sets, s.entered = [3]*chain.Set{h.Set, h.Parent.Signers, s.sets[1]}, h.Number
}

// clearsParent is Q8: the node's former self may have prepared early from the height before.
func (s *Seat) clearsParent(h *height.Height) bool {
	if s.clearedAt != h.Number && s.Restart.ClearsHeight(h.Parent.Height, s.sets[1], s.sets[2]) {
		s.clearedAt = h.Number
	}
	return s.clearedAt == h.Number
}

// AwaitedLocks returns the seats whose reports could meet R8, while that keeps this validator from preparing.
func (s *Seat) AwaitedLocks(h *height.Height) []int {
	if !s.Restart.HasLostData() || !s.TakesPart(h) {
		return nil
	}
	return s.Restart.AwaitedLocks(h.Round.Position, consensus.Rank(h.Lock(), h.Number), h.Set, h.Parent.Signers)
}

// LockRank is that of the validator's lock at Position. While the log is replayed, only the signer knows it.
func (s *Seat) LockRank(h *height.Height) uint32 {
	at := s.Position(h).Height
	// Peers then ask who cannot close, and a lock that was only heard of binds nobody.
	if s.Retired() && !s.finishes(h) {
		return consensus.Rank(s.Signed().Lock, at)
	}
	return max(consensus.Rank(h.Lock(), at), consensus.Rank(s.Signed().Lock, at))
}

// IsSigning is what the operator is told. A validator takes no part while it saves a block, since its disk and
// quicker peers are then a height ahead of it. That is no break in signing if it has voted for that block.
func (s *Seat) IsSigning(h *height.Height) bool {
	savesItsVote := h.Saving && h.Signed(chain.KindCommit) && h.NetworkHeight <= h.Number+1
	// Nor is the round that it skips at its second height after a restart, if it needs nobody for that.
	if s.wasCleared && s.IsSeated(h) && !s.Restart.HasLostData() && h.Set.IsQuorum(h.Member(h.Self).Power) {
		return true
	}
	return (s.TakesPart(h) || savesItsVote && s.IsSeated(h)) && s.MaySign(h)
}

// HandsOver reports whether this validator may have committed a block, at h or later, that changes the set.
func (s *Seat) HandsOver(h *height.Height) bool {
	lock := s.Signed().Lock
	if lock == nil || lock.Height < h.Number {
		return false
	}
	block := h.Blocks[lock.Block]
	return block == nil || block.Header.NextSigners != block.Header.Signers
}

// MostKeptBlocks is how many full blocks a validator votes for at one height. It must keep each until the height ends.
const MostKeptBlocks = 8

// KeepsEnough reports whether the blocks that the node keeps weigh as much as that many full ones. A count of
// rounds would not keep them within its journal: a restart forgets it, and a faulty leader ignores it.
func (s *Seat) KeepsEnough(h *height.Height) bool {
	bytes := 0
	for _, block := range s.Pen.Kept(h.Number) {
		bytes += len(block.Body)
	}
	return bytes >= MostKeptBlocks*chain.MaxBlockTxBytes
}
