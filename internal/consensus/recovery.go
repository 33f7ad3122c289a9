package consensus

import (
	"slices"

	"harbor/chain"
)

// Recovery decides where a node that has just started, from a disk of any age, may sign.
type Recovery struct {
	answers map[chain.PublicKey]chain.Position
	// cleared is the last position found safe. A verdict is never carried to another height: a set
	// that left long ago may since have wiped its disks, and would vouch for anything.
	cleared chain.Position
	own     []chain.PublicKey
	// lostData means that rule R4 applies.
	lostData bool
}

// NewRecovery starts with the node's own disk as the answer of its own keys.
func NewRecovery(own []chain.PublicKey, onDisk chain.Position) *Recovery {
	r := &Recovery{answers: map[chain.PublicKey]chain.Position{}, own: own}
	for _, key := range own {
		r.answers[key] = onDisk
	}
	return r
}

// LoseData says that the node's disk is not the one that it last signed with, so that rule R4 applies.
func (r *Recovery) LoseData() { r.lostData = true }

// HasLostData reports whether R4 still applies.
func (r *Recovery) HasLostData() bool { return r.lostData }

// Recovers takes the height of a flushed final block, and reports whether that ends R4. The node was then
// cleared at or below it, so its former self signed at no later height.
func (r *Recovery) Recovers(final uint64) bool {
	recovers := r.lostData && r.cleared.Height != 0 && r.cleared.Height <= final
	r.lostData = r.lostData && !recovers
	return recovers
}

// OnAnswer takes a position that the holder of key stated after this node started.
func (r *Recovery) OnAnswer(key chain.PublicKey, position chain.Position) {
	if lowest, answered := r.answers[key]; !answered || position.Before(lowest) {
		r.answers[key] = position
	}
}

// HasAnswered reports whether the holder of key has.
func (r *Recovery) HasAnswered(key chain.PublicKey) bool {
	_, answered := r.answers[key]
	return answered
}

// Forget drops an answer, which bounds what strangers can make a node remember. It is always safe.
func (r *Recovery) Forget(key chain.PublicKey) { delete(r.answers, key) }

// MaySign applies R1 and R2. set is that of the position's height, and previous that of the height
// before, or nil at height 1.
func (r *Recovery) MaySign(at chain.Position, set, previous *chain.Set) bool {
	// A set that handed over at this height may have wiped its disks since, so its heirs must not be past it.
	r2 := func() bool {
		return previous != nil && r.QuorumBefore(previous, chain.Position{Height: at.Height - 1}) &&
			r.QuorumBefore(set, chain.Position{Height: at.Height + 1})
	}
	if at == r.cleared || r2() ||
		at.Round >= 1 && r.QuorumBefore(set, chain.Position{Height: at.Height, Round: at.Round - 1}) { // R1
		r.cleared = at
	}
	return at == r.cleared
}

// QuorumBefore reports whether a quorum of set answered with a position before limit.
func (r *Recovery) QuorumBefore(set *chain.Set, limit chain.Position) bool {
	var power, leftOut uint64
	for _, member := range set.Members() {
		if r.lostData && slices.Contains(r.own, member.Key) {
			leftOut += member.Power
		} else if answer, answered := r.answers[member.Key]; answered && answer.Before(limit) {
			power += member.Power
		}
	}
	if leftOut > 0 {
		return 3*power > 2*(set.Power()-leftOut) // R4
	}
	return set.IsQuorum(power)
}
