package standing

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// Touch tells a ledger that has stopped from one that goes on out of a node's hearing.
//
// While certificates come in time there is no question. When one is overdue, the node asks around. No
// block can be final without some of any group that holds over a third of the power, so if such a group
// speaks and is not ahead, the node has missed nothing. Otherwise it is not current.
//
// It asks a few at a time, and the next few only when those have answered or had their time. So a network
// that is slow gets its questions slowly.
type Touch struct {
	Peers *peerset.Set
	Pace  *pace.Pace
	// WholeSet is false for a follower, which goes by the word of any one validator.
	WholeSet bool

	// Whoever has spoken since heardFrom counts. The next questions are due at askAt.
	heardFrom, askAt time.Duration
	// begunAt is when the newest inquiry began, of so many since the last certificate. It goes on while open.
	begunAt   time.Duration
	inquiries int
	open      bool
	// wave are those who have until judgeAt to answer, or that is 0.
	wave    []*peerset.Peer
	judgeAt time.Duration
	// asked and answered are the power of the waves since the last verdict.
	asked, answered uint64
	lost            bool
}

// AskedAtOnce is how many peers a node asks where they stand.
const AskedAtOnce = 8

const (
	askEvery    = time.Second
	mostAskGaps = 3
	// longestStall is how late the node itself may be with a check before its answers stop.
	longestStall = 2 * time.Second
)

// Progress takes a fresh certificate, and when the next is overdue.
func (t *Touch) Progress(overdueAt time.Duration) {
	*t = Touch{Peers: t.Peers, Pace: t.Pace, WholeSet: t.WholeSet, heardFrom: overdueAt - t.Pace.Patience(), askAt: overdueAt}
}

// Skipped takes the node's own skip, after which every live validator speaks within a round trip.
func (t *Touch) Skipped(now time.Duration) {
	if at := now + t.farthest() + t.Pace.Patience()/4; t.inquiries == 0 && at < t.askAt {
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
func (t *Touch) Watch(height uint64, alarm *pace.Alarm) []*peerset.Peer {
	if t.lost && t.hearsEnough(height) {
		t.lost, t.open, t.judgeAt = false, false, 0
	}
	if t.judgeAt != 0 {
		owes := func(p *peerset.Peer) bool { return p.OwesSince != 0 }
		if slices.ContainsFunc(t.wave, owes) && !alarm.Reached(t.judgeAt) {
			return nil
		}
		t.judge(height, alarm.Now)
	}
	if !alarm.Reached(t.askAt) {
		return nil
	}
	suits := t.isUnasked
	// A node that was itself frozen has a queue of old messages to read, which prove nothing.
	if frozen := alarm.Now > t.askAt+longestStall; frozen || !t.open {
		if t.inquiries++; frozen {
			t.heardFrom, t.lost = alarm.Now, t.askAt != 0
		} else if t.inquiries > 1 {
			t.heardFrom = t.begunAt
		}
		// Those who have spoken are asked too at first, since they may hold the certificate.
		t.begunAt, t.open, t.asked, t.answered, suits = alarm.Now, true, 0, 0, func(*peerset.Peer) bool { return true }
	}
	// Those who owe an answer come last. Where many are frozen, a wave of mostly those would pass for a cut.
	if t.wave = t.Peers.Spread(AskedAtOnce, func(p *peerset.Peer) bool { return p.OwesSince == 0 && suits(p) }); len(t.wave) == 0 {
		t.wave = t.Peers.Spread(AskedAtOnce, suits)
	}
	t.judgeAt = alarm.Now + t.farthest() + t.Pace.Patience()/2
	for _, p := range t.wave {
		p.AskedAt, p.OwesSince = alarm.Now, cmp.Or(p.OwesSince, alarm.Now)
	}
	t.askAt = max(alarm.Now+askEvery*time.Duration(min(t.inquiries, mostAskGaps)), t.judgeAt)
	alarm.Set(t.judgeAt)
	return slices.Clone(t.wave)
}

func (t *Touch) isUnasked(p *peerset.Peer) bool {
	return p.Seat >= 0 && p.AskedAt < t.begunAt && p.HeardAt <= t.heardFrom
}

// judge ends a wave. While over a third of those asked answer, the rest may well be there too, and are
// asked at once. Otherwise the node is lost, and asks on at its leisure.
func (t *Touch) judge(height uint64, now time.Duration) {
	for _, p := range t.wave {
		if p.Seat >= 0 {
			power := t.Peers.Members().Members()[p.Seat].Power
			if t.asked += power; t.isLevel(p, height) {
				t.answered += power
			}
		}
	}
	t.judgeAt, t.open = 0, slices.ContainsFunc(t.Peers.All(), t.isUnasked)
	switch {
	case t.hearsEnough(height):
		t.lost, t.open = false, false
	case t.open && t.answered > t.asked/3:
		t.askAt = now
	default:
		t.lost, t.asked, t.answered, t.askAt = true, 0, 0, min(t.askAt, now+askEvery)
	}
}

func (t *Touch) isLevel(p *peerset.Peer, height uint64) bool {
	return p.HeardAt > t.heardFrom && !Trails(height, p.Claimed)
}

func (t *Touch) hearsEnough(height uint64) bool {
	set := t.Peers.Members()
	var power uint64
	for seat, member := range set.Members() {
		heard := seat == t.Peers.Self()
		for _, p := range t.Peers.At(seat) {
			level := t.isLevel(p, height)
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

// Unheard returns a few validators to ask that have not spoken since an overdue block was due. Watch would find
// the frozen ones only by chance. Each is asked once, and none by a node that is out of touch.
func (t *Touch) Unheard(due, now time.Duration) []*peerset.Peer {
	if t.lost || !t.WholeSet {
		return nil
	}
	unheard := t.Peers.Spread(AskedAtOnce, func(p *peerset.Peer) bool { return p.HeardAt < due && p.OwesSince == 0 })
	for _, p := range unheard {
		p.OwesSince = now
	}
	return unheard
}

// IsSilent reports whether a validator has no link to this node, or has long left a question unanswered.
// A follower links to few validators, so it calls none silent.
func (t *Touch) IsSilent(seat int, now time.Duration) bool {
	isHeard := func(p *peerset.Peer) bool { return p.OwesSince == 0 || now-p.OwesSince <= mostAskGaps*askEvery }
	return t.WholeSet && seat != t.Peers.Self() && !slices.ContainsFunc(t.Peers.At(seat), isHeard)
}

// Until returns the uptime up to which the node is current if nothing more happens, or 0 if it is not.
func (t *Touch) Until() time.Duration {
	if t.lost {
		return 0
	}
	return t.askAt + longestStall
}
