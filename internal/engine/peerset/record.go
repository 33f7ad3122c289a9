package peerset

import (
	"cmp"
	"time"

	"harbor/chain"
)

// A record is how a validator has done as a helper. Perhaps a leader never gave it the chore that it missed, so a bad
// record costs it nothing but further chores.
type record struct {
	// doubt is from 0 to 1, as of doubtedAt.
	doubt     float64
	doubtedAt time.Duration
	// suspectUntil is set if it was among those who starved a part, and has attended every block since.
	suspectUntil time.Duration
}

// records are by seat.
type records []record

// A Chore is the news that a helper has or has not done its part.
type Chore struct {
	Seat int
	Done bool
	// Starved means that it was missed along with so many others that spare shards would not make up for them.
	Starved bool
	// LeaderPower is that of the leader who gave it, or 0 if this node did.
	LeaderPower uint64
}

// A helper is trusted while its doubt is below mostDoubt. Its newest chores count most, and time heals.
const (
	mostDoubt    = 0.25
	doubtPerMiss = 0.3
	doubtFades   = 5 * time.Minute
	suspectFor   = doubtFades / 5
)

// Judge takes some chores.
//
// A leader can frame a helper by naming it and sending it nothing. So its word counts against a larger validator
// only in proportion to their power, and many small seats cannot discredit those who could stand in for them.
func (s *Set) Judge(chores []Chore, now time.Duration) {
	members := s.members.Members()
	for _, chore := range chores {
		if chore.Seat >= len(members) {
			continue
		}
		r := &s.records[chore.Seat]
		r.doubt, r.doubtedAt = s.records.doubtOf(chore.Seat, now), now
		power := members[chore.Seat].Power
		weight := min(float64(cmp.Or(chore.LeaderPower, power))/float64(power), 1)
		switch {
		case chore.Done:
			r.doubt *= 1 - doubtPerMiss/2
		case chore.Starved:
			r.doubt, r.suspectUntil = max(r.doubt, weight), now+suspectFor
		default:
			r.doubt = max(r.doubt, min(r.doubt+(1-r.doubt)*doubtPerMiss, weight))
		}
	}
}

func (all records) doubtOf(seat int, now time.Duration) float64 {
	r := &all[seat]
	return max(r.doubt-float64(now-r.doubtedAt)/float64(doubtFades), 0)
}

// IsTrusted reports whether a seat has not lately failed as a helper.
func (s *Set) IsTrusted(seat int, now time.Duration) bool {
	return seat >= len(s.records) || s.records.doubtOf(seat, now) < mostDoubt
}

// excuse takes the names that a block leaves out. Those were down or cut off, which says nothing of the other helpers.
func (all records) excuse(members *chain.Set, absent []string) {
	for _, name := range absent {
		if seat, isMember := members.ByName(name); isMember {
			all[seat].suspectUntil = 0
		}
	}
}

// moved returns the records by the seats of the next set.
func (all records) moved(members, next *chain.Set) records {
	kept := make(records, next.Len())
	for seat, r := range all {
		if moved, stays := next.ByName(members.Members()[seat].Name); stays {
			kept[moved] = r
		}
	}
	return kept
}
