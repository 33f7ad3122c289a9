package shift

import "slices"

// Time is counted in the beats of the host that waits. So a signer that was itself frozen does not wake to find every
// host silent, and a host without a rival is never replaced.
const (
	// patience is a second.
	patience = 5
	// linking is the least that a new holder has, in beats of its own, to reach another validator and draw level.
	linking = 7
	// settling is ten seconds. A new shift has that long to get in touch, and a primary must have kept up for that
	// long to get its shift back.
	settling = 50
	// mostDoublings bounds how much longer a primary waits for each shift that it has lost.
	mostDoublings = 5
	// forgivenAfter is the longest such wait. A host whose shift has lasted that long starts with a clean slate.
	forgivenAfter = settling << mostDoublings
)

// A Host is one node that is connected to the signer.
type Host struct {
	Name string `json:"name"`
	// Standby means that it signs only while no primary can.
	Standby bool `json:"standby"`
	// Beat is its newest, and Shift is zero unless it is on shift.
	Beat  Beat   `json:"beat"`
	Shift Number `json:"shift,string"`

	// reach came with its newest beat.
	reach Reach
	wait  wait
}

// A wait counts a host's beats since the last change of shift.
type wait struct {
	all int
	// These count only the latest beats in a row: at which the holder had said nothing new, reached less than this host, was
	// out of touch while this host was not, lacked the block at mark, was at most a beat and a block ahead of this host, and
	// stood still while both reached nobody.
	unheard, reachesMore, inTouchAlone, ahead, level, stranded int
	// heldBefore is the holder's height at this host's last beat.
	mark, heldBefore uint64
}

// A Roster decides which host is on shift on one ledger.
type Roster struct {
	hosts  []*Host
	holder *Host
	// isSettled means that the holder has been in touch during its shift.
	isSettled bool
	// worked counts the holder's beats at work until then, and took those of the holder before. A new
	// one gets twice that, so that two slow hosts do not replace each other for ever.
	worked, took int
	// lasted counts all of the holder's beats.
	lasted int
	// losses counts the shifts that each host has lost by its own fault. It goes by name, since a crash ends the connection.
	losses map[string]int
	// tries counts the shifts that have gone to a lonely host, since a holder was last in touch.
	tries int
	// The shifts so far have had the numbers after base, up to last.
	base, last Number
}

// NewRoster takes a random base, so that no shift has the number of one from before a restart.
func NewRoster(base uint32) *Roster {
	return &Roster{base: Number(base) << 32, last: Number(base) << 32, losses: map[string]int{}}
}

// Join adds a host, which gets no shift before it beats.
func (r *Roster) Join(name string, standby bool) *Host {
	h := &Host{Name: name, Standby: standby}
	r.hosts = append(r.hosts, h)
	return h
}

// Leave removes a host, and ends its shift.
func (r *Roster) Leave(h *Host) {
	if r.hosts = slices.DeleteFunc(r.hosts, func(other *Host) bool { return other == h }); r.holder == h {
		r.losses[h.Name]++
		r.hand(nil)
	}
}

// Hosts returns copies, in the order in which they joined.
func (r *Roster) Hosts() (hosts []Host) {
	for _, h := range r.hosts {
		hosts = append(hosts, *h)
	}
	return hosts
}

// Beat takes a host's beat. If that begins its shift, it says why.
func (r *Roster) Beat(h *Host, beat Beat) (reason string) {
	if h.Beat = beat; h == r.holder {
		r.hearHolder(beat)
		return ""
	}
	if h.wait.all++; r.holder == nil {
		reason = r.judgeVacancy(h)
	} else {
		reason = r.judgeHolder(h)
	}
	if reason != "" {
		r.hand(h)
	}
	return reason
}

func (r *Roster) hearHolder(beat Beat) {
	if beat.AtWork && !r.isSettled {
		r.worked, r.isSettled = r.worked+1, beat.InTouch
	}
	if beat.InTouch {
		r.tries = 0
	}
	if r.lasted++; r.lasted == forgivenAfter {
		delete(r.losses, r.holder.Name)
	}
	for _, other := range r.hosts {
		other.wait.unheard = 0
	}
}

// reachesMoreThan reports whether a host's votes would be of more use than another's.
func (h *Host) reachesMoreThan(other *Host) bool {
	if h.Beat.Lonely || other.Beat.Lonely {
		return !h.Beat.Lonely
	}
	// An older height may have other validators.
	return other.reach.Power > 0 && h.reach.Power > other.reach.Power && h.Beat.Height >= other.Beat.Height
}

// judgeVacancy gives a host that would do better the time to speak first.
func (r *Roster) judgeVacancy(h *Host) (reason string) {
	var beats int
	if !h.Beat.InTouch && len(r.hosts) > 1 {
		beats += patience
	}
	if h.Standby && r.last == r.base {
		beats += patience
	}
	if h.wait.all <= beats {
		return ""
	}
	return "no host was on shift"
}

func (r *Roster) judgeHolder(rival *Host) (reason string) {
	w, own, held := &rival.wait, rival.Beat, r.holder.Beat
	if held.Height >= w.mark {
		w.mark, w.ahead = own.Height, 0
	}
	w.unheard++
	countIf(&w.ahead, held.Height < w.mark && !held.Lonely)
	countIf(&w.reachesMore, rival.reachesMoreThan(r.holder))
	countIf(&w.stranded, own.Lonely && held.Lonely && !held.InTouch && held.Height == w.heldBefore)
	countIf(&w.inTouchAlone, own.InTouch && !held.InTouch && own.Height >= held.Height)
	countIf(&w.level, own.InTouch && own.Height+1 >= w.heldBefore && !r.holder.reachesMoreThan(rival))
	w.heldBefore = held.Height

	mustBeInTouch := r.isSettled || w.all > settling
	mustBeLinked := mustBeInTouch || r.worked >= max(linking, 2*r.took)
	// A validator that has died still counts for the host that asked it last. So all must have spoken since the holder fell short.
	isOutreached := held.Lonely && w.reachesMore > 1 || int64(w.reachesMore) > max(patience, int64(rival.reach.Age)+1)
	switch {
	case w.unheard > patience:
		reason = " has gone silent"
	case w.stranded > doubled(r.tries):
		// Only the host on shift listens, so the other validators may be unable to find this one until it has a turn.
		r.tries++
		return "no host reaches the other validators, so they take turns"
	case own.Lonely:
		return ""
	case mustBeLinked && isOutreached, mustBeInTouch && w.inTouchAlone > patience && w.ahead <= patience:
		reason = " is cut off from the other validators"
	case mustBeLinked && w.ahead > patience:
		reason = " has fallen behind"
	case r.holder.Standby && !rival.Standby && w.level > doubled(r.losses[rival.Name]-1):
		return "the primary is back"
	default:
		return ""
	}
	r.losses[r.holder.Name]++
	return r.holder.Name + reason
}

func doubled(times int) (beats int) { return settling << min(max(times, 0), mostDoublings) }

func countIf(inARow *int, holds bool) {
	if *inARow++; !holds {
		*inARow = 0
	}
}

func (r *Roster) hand(to *Host) {
	if r.holder != nil {
		r.holder.Shift = 0
	}
	if r.holder, r.isSettled, r.worked, r.took, r.lasted = to, false, 0, r.worked, 0; to != nil {
		r.last++
		to.Shift = r.last
	}
	for _, h := range r.hosts {
		h.wait = wait{}
	}
}
