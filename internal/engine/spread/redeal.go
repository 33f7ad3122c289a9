package spread

import (
	"slices"
	"time"

	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
)

// This file saves a part whose helpers have just been cut off, as when a region fails. Nobody but the leader has that part, and
// to send it to each validator that asks would take longer than the round. So the leader gives the lost shards to other helpers.
//
// A helper that feigns a broken path has its one shard sent once more, and gains nothing else.

// A handout is a part that the leader has given to some seats, out of those helpers.
type handout struct {
	part    *part
	seats   []int
	helpers peerset.Helpers
	// The paths to them are looked at from lookAt on. The kernel knows of any loss by endsAt.
	lookAt, endsAt time.Duration
}

func (s *Stream) watch(p *part, seats []int, helpers peerset.Helpers, now time.Duration) {
	if len(seats) > 0 && s.hasQuickLink() {
		s.dealer.watched = append(s.dealer.watched, &handout{p, seats, helpers, now + peer.AckDelay, now + pace.LongestTrip})
	}
}

// Redeal returns the shards that need another helper.
func (s *Stream) Redeal(alarm *pace.Alarm) (letters []outbox.Letter) {
	s.dealer.watched = slices.DeleteFunc(s.dealer.watched, func(h *handout) bool {
		if !alarm.Reached(h.lookAt) {
			return false
		}
		var lost []int
		for index, seat := range h.seats {
			if s.isCutOff(seat) {
				lost = append(lost, index)
			}
		}
		if len(lost) >= len(h.seats)-int(h.part.word.Needed) {
			letters, s.hasLostHelpers = append(letters, s.replace(h, lost)...), true
			return true
		}
		h.lookAt = alarm.Now + peer.AckDelay/2
		alarm.Set(h.lookAt)
		return alarm.Now >= h.endsAt
	})
	return letters
}

// replace gives lost shards to the nearest helpers that had none of the part, since each passes on only one.
func (s *Stream) replace(h *handout, lost []int) (letters []outbox.Letter) {
	for _, seat := range h.helpers.Seats {
		if len(letters) < len(lost) && !slices.Contains(h.seats, seat) && !s.isCutOff(seat) {
			letters = append(letters, s.letterToHelper(h.part, lost[len(letters)], seat))
		}
	}
	return letters
}

// isCutOff is also true of a seat that the set has lost since the part was dealt.
func (s *Stream) isCutOff(seat int) bool {
	return seat >= s.Peers.Members().Len() || s.Peers.IsPathBroken(seat)
}

// reachable asks the kernel about every helper, and so is only for a round that has lost some.
func (s *Stream) reachable(helpers peerset.Helpers) peerset.Helpers {
	near := slices.DeleteFunc(slices.Clone(helpers.Seats[:helpers.Near]), s.isCutOff)
	far := slices.DeleteFunc(slices.Clone(helpers.Seats[helpers.Near:]), s.isCutOff)
	helpers.Seats, helpers.Near = slices.Concat(near, far), len(near)
	return helpers
}
