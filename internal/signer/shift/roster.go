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
)

// A Host is one node that is connected to the signer.
type Host struct {
	Name string `json:"name"`
	// Standby means that it signs only while no primary can.
	Standby bool `json:"standby"`
	// Beat is its newest, and Shift is zero unless it is on shift.
	Beat  Beat   `json:"beat"`
	Shift Number `json:"shift,string"`

	wait wait
	// replaced counts the shifts that it has lost by its own fault.
	replaced int
}

// A wait counts a host's beats since the last change of shift.
type wait struct {
	all int
	// These count only the latest beats in a row: at which the holder had said nothing new, was lonely or out of touch
	// while this host was not, lacked the block at mark, and was at most a beat and a block ahead of this host.
	unheard, hearsAlone, inTouchAlone, ahead, level int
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
	// The shifts so far have had the numbers after base, up to last.
	base, last Number
}

// NewRoster takes a random base, so that no shift has the number of one from before a restart.
func NewRoster(base uint32) *Roster {
	return &Roster{base: Number(base) << 32, last: Number(base) << 32}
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
		if beat.AtWork && !r.isSettled {
			r.worked, r.isSettled = r.worked+1, beat.InTouch
		}
		for _, other := range r.hosts {
			other.wait.unheard = 0
		}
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
	countIf(&w.hearsAlone, held.Lonely && !own.Lonely)
	countIf(&w.inTouchAlone, own.InTouch && !held.InTouch && own.Height >= held.Height)
	countIf(&w.level, own.InTouch && own.Height+1 >= w.heldBefore)
	w.heldBefore = held.Height

	mustBeInTouch := r.isSettled || w.all > settling
	mustBeLinked := mustBeInTouch || r.worked >= max(linking, 2*r.took)
	switch {
	case w.unheard > patience:
		reason = " has gone silent"
	case own.Lonely:
		return ""
	case mustBeLinked && w.hearsAlone > 1, mustBeInTouch && w.inTouchAlone > patience && w.ahead <= patience:
		reason = " is cut off from the other validators"
	case mustBeLinked && w.ahead > patience:
		reason = " has fallen behind"
	case r.holder.Standby && !rival.Standby && w.level > settling<<min(max(rival.replaced-1, 0), mostDoublings):
		return "the primary is back"
	default:
		return ""
	}
	r.holder.replaced++
	return r.holder.Name + reason
}

func countIf(inARow *int, holds bool) {
	if *inARow++; !holds {
		*inARow = 0
	}
}

func (r *Roster) hand(to *Host) {
	if r.holder != nil {
		r.holder.Shift = 0
	}
	if r.holder, r.isSettled, r.worked, r.took = to, false, 0, r.worked; to != nil {
		r.last++
		to.Shift = r.last
	}
	for _, h := range r.hosts {
		h.wait = wait{}
	}
}
