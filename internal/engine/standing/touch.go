package standing

import (
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// Touch tells a ledger that has stopped from one that goes on out of a node's hearing.
//
// While certificates come in time there is no question. When one is overdue, the node asks around. No
// block can be final without some of any group that holds over a third of the power, so if such a group
// answers and is not ahead, the node has missed nothing. Otherwise it is not current.
type Touch struct {
	Peers *peerset.Set
	Pace  *pace.Pace
	// WholeSet is false for a follower, which goes by the word of any one validator.
	WholeSet bool

	// Whoever has spoken since heardFrom counts. The others are asked at askAt, and judged at judgeAt.
	heardFrom, askAt, judgeAt time.Duration
	askedAt                   time.Duration
	rounds                    int
	lost                      bool
}

const (
	askEvery    = time.Second
	mostAskGaps = 3
	// longestStall is how late the node itself may be with a check before its answers stop.
	longestStall = 2 * time.Second
)

// Progress takes a fresh certificate, and when the next is overdue.
func (t *Touch) Progress(overdueAt time.Duration) {
	t.heardFrom, t.askAt, t.judgeAt, t.rounds, t.lost = overdueAt-t.Pace.Patience(), overdueAt, 0, 0, false
}

// Skipped takes the node's own skip, after which every live validator speaks within a round trip.
func (t *Touch) Skipped(now time.Duration) {
	if at := now + t.farthest() + t.Pace.Patience()/4; t.rounds == 0 && at < t.askAt {
		t.heardFrom, t.askAt = now-t.Pace.Patience()/2, at
	}
}

func (t *Touch) farthest() (trip time.Duration) {
	for _, p := range t.Peers.All() {
		if p.Seat >= 0 {
			trip = max(trip, t.Peers.Trip(p))
		}
	}
	return trip
}

// Watch returns the peers to ask for their status now, at some height.
func (t *Touch) Watch(height uint64, alarm *pace.Alarm) (ask []*peerset.Peer) {
	if t.lost || t.judgeAt != 0 && alarm.Reached(t.judgeAt) {
		t.lost, t.judgeAt = !t.hearsEnough(height), 0
	}
	if t.judgeAt != 0 || !alarm.Reached(t.askAt) {
		return nil
	}
	if t.rounds++; t.rounds > 1 {
		t.heardFrom = t.askedAt
	}
	// A node that was itself frozen has a queue of old messages to read, which prove nothing.
	if alarm.Now > t.askAt+longestStall {
		t.heardFrom, t.lost = alarm.Now, t.askAt != 0
	}
	t.askedAt, t.askAt = alarm.Now, alarm.Now+askEvery
	if !t.lost {
		t.judgeAt = alarm.Now + t.farthest() + t.Pace.Patience()/2
		t.askAt = max(alarm.Now+askEvery*time.Duration(min(t.rounds, mostAskGaps)), t.judgeAt)
		alarm.Set(t.judgeAt)
	}
	alarm.Set(t.askAt)
	for _, p := range t.Peers.All() {
		if p.Seat >= 0 && (p.HeardAt <= t.heardFrom || !t.WholeSet) {
			ask = append(ask, p)
		}
	}
	return ask
}

func (t *Touch) hearsEnough(height uint64) bool {
	set := t.Peers.Members()
	var power uint64
	for seat, member := range set.Members() {
		heard := seat == t.Peers.Self()
		for _, p := range t.Peers.At(seat) {
			level := p.HeardAt > t.heardFrom && p.Claimed <= height+toleratedLag
			if heard = heard || level; level && p.Current && !t.WholeSet {
				return true
			}
		}
		if heard {
			power += member.Power
		}
	}
	return set.IsOverThird(power)
}

// IsSilent reports whether a validator has no link to this node, or has said nothing for longer than Watch
// leaves a live one unasked. A follower links to few validators, so it calls none silent.
func (t *Touch) IsSilent(seat int, now time.Duration) bool {
	// A peer that answered is asked again in the round after the next. One more gap lets the answer arrive.
	longest := (2*mostAskGaps + 1) * askEvery
	isHeard := func(p *peerset.Peer) bool { return now-p.HeardAt <= longest }
	return t.WholeSet && seat != t.Peers.Self() && !slices.ContainsFunc(t.Peers.At(seat), isHeard)
}

// Until returns the uptime up to which the node is current if nothing more happens, or 0 if it is not.
func (t *Touch) Until() time.Duration {
	if t.lost {
		return 0
	}
	return t.askAt + longestStall
}
