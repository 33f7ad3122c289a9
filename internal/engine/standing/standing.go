// Package standing is a node's view of where it stands: whether it has caught up since its start, whether
// it has fallen behind, and whether it still hears from enough validators to know.
package standing

import (
	"cmp"
	"slices"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/peerset"
)

// toleratedLag is how many blocks a node may trail by and still answer.
const toleratedLag = 3

// Trails reports whether a node at one height is too far behind another to answer, or to take a turn.
func Trails(height, other uint64) bool { return other > height && other-height > toleratedLag }

// trailsInTurns is Trails where so many blocks may make one turn. It may excuse an idle ledger's node for longer, and so cannot
// stand in for Trails in a Proof.
func trailsInTurns(height, other, perTurn uint64) bool {
	return other > height && Trails(0, (other-height)/max(perTurn, 1))
}

// Claims weighs what peers say of their heights. Less than a third of the power cannot make a node
// think that it is behind.
type Claims struct {
	Peers *peerset.Set
	// Recovery has the answers that peers gave after the start. It is nil for a node without a key.
	Recovery *consensus.Recovery
	// StartTime is when the node started.
	StartTime chain.Time

	// NetworkHeight is the highest height that over a third of the power has said it is at. That stays true
	// when their links end. It is forgotten when the set changes, since they may have left.
	NetworkHeight uint64
	// Behind means that the current height is already decided, if that third is to be believed.
	Behind bool

	height, perTurn uint64
	set             *chain.Set
	// joined means that the node has, since it started, reached the height that its peers were at.
	joined bool
}

// A View is what a node knows of itself.
type View struct {
	// Height is the one being decided, and HeadTime the time of the block before.
	Height   uint64
	HeadTime chain.Time
	// BlocksPerTurn is above 1 on a quick ledger.
	BlocksPerTurn uint64
	// Seated means that the node is in that height's set.
	Seated bool
	// Replaying means that its own log holds that height.
	Replaying bool
	// Doubts means that the height's validators may have nothing left to lose.
	Doubts bool
	// Halted means that the lease of the block before has run out.
	Halted bool
	// Heirs, if set, are later validators whose claims count toward NetworkHeight as well.
	Heirs *chain.Set
}

// Weigh works everything out afresh, and reports whether the node has just joined its peers.
func (c *Claims) Weigh(v View) (joins bool) {
	// The word of an old set, which may have wiped its disks, counts only for its own height.
	if v.Height != c.height && v.HeadTime < c.StartTime {
		c.joined = false
	}
	c.height, c.perTurn = v.Height, v.BlocksPerTurn
	if set := c.Peers.Members(); c.set == nil || set.Hash() != c.set.Hash() {
		c.set, c.NetworkHeight = set, 0
	}
	claimed := c.heightOfAThird(c.set, c.Peers.At)
	if c.NetworkHeight = max(c.NetworkHeight, claimed); v.Heirs != nil {
		c.NetworkHeight = max(c.NetworkHeight, c.heightOfAThird(v.Heirs, func(seat int) []*peerset.Peer {
			return slices.DeleteFunc(slices.Clone(c.Peers.All()), func(p *peerset.Peer) bool { return !p.SpeaksFor(v.Heirs, seat) })
		}))
	}
	// If those who hold the block are gone, the rest must decide it again, so Behind goes by live links.
	if c.Behind = v.Doubts || claimed > v.Height; v.Doubts {
		c.joined = false
		return false
	}
	joins = !c.joined && !v.Replaying && c.isLevel(v)
	c.joined = c.joined || joins
	return joins
}

func (c *Claims) heightOfAThird(set *chain.Set, at func(seat int) []*peerset.Peer) uint64 {
	return reachedBy(set, set.IsOverThird, c.height, func(seat int) (height uint64) {
		for _, p := range at(seat) {
			height = max(height, p.Claimed)
		}
		return height
	})
}

// reachedBy returns the highest value that enough of the power has reached, or else floor.
func reachedBy[T cmp.Ordered](set *chain.Set, suffices func(power uint64) bool, floor T, of func(seat int) T) T {
	type claim struct {
		value T
		power uint64
	}
	var claims []claim
	for seat, member := range set.Members() {
		if value := of(seat); value > floor {
			claims = append(claims, claim{value, member.Power})
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(b.value, a.value) })
	var power uint64
	for _, each := range claims {
		if power += each.power; suffices(power) {
			return each.value
		}
	}
	return floor
}

// isLevel reports whether the node holds every block that peers had finished with when it started.
func (c *Claims) isLevel(v View) bool {
	if c.Recovery == nil {
		return c.isLevelWithMost()
	}
	// No carrier brings answers to a node without a seat. So with a block that is newer than its start, it may judge as a follower.
	return c.Recovery.QuorumBefore(c.Peers.Members(), chain.Position{Height: c.height + 1}) || v.Halted && c.isHaltedWithAThird() ||
		!v.Seated && v.HeadTime > c.StartTime && c.isLevelWithMost()
}

// isLevelWithMost is for a node that meets too few validators for a quorum, and goes by most of those that it does.
// It trails them by a round trip, which may be several quick blocks. So it must only reach where they were when they
// first spoke, and be within a turn of where they are now.
func (c *Claims) isLevelWithMost() bool {
	level, ahead := 0, 0
	for _, p := range c.Peers.All() {
		if p.Claimed > c.height && (p.Greeting.Height > c.height || p.Claimed-c.height >= c.perTurn) {
			ahead++
		} else if p.Intact && p.Seat >= 0 {
			level++
		}
	}
	return level > ahead
}

// isHaltedWithAThird reports whether over a third of the power stands at this very height past the lease, and no
// validator is ahead. Then no later block can have been built on, and a quorum may never come back to say so.
// An emptied disk comes to this very height by fetching this node's blocks, so it vouches for nothing.
func (c *Claims) isHaltedWithAThird() bool {
	if c.height <= 1 || c.Recovery.HasLostData() {
		return false
	}
	set := c.Peers.Members()
	var power uint64
	for seat, member := range set.Members() {
		level := seat == c.Peers.Self()
		for _, p := range c.Peers.At(seat) {
			if p.Claimed > c.height {
				return false
			}
			level = level || p.Intact && p.Claimed == c.height
		}
		if level {
			power += member.Power
		}
	}
	return set.IsOverThird(power)
}

// CaughtUp reports whether the node's state is recent enough to answer from, by what peers have said.
func (c *Claims) CaughtUp() bool {
	return c.joined && !trailsInTurns(c.height, c.NetworkHeight, c.perTurn)
}
