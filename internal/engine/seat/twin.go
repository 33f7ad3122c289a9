package seat

import (
	"slices"

	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
)

// Twin says how the node learnt that another process uses its key, or is empty.
func (s *Seat) Twin() string { return s.twin }

// TwinProblem is Twin, unless the other process may be a successor that a shared signer has yet to tell of.
func (s *Seat) TwinProblem() string {
	if s.TakesShifts && s.Uptime() < s.twinSeenAt+pace.AbsentAfter {
		return ""
	}
	return s.twin
}

// LookForTwin looks for a linked process with the key of this node's seat. A key that was rotated away may
// be a thief's, so it counts only where this node may sign with it, and not at the old heights that it passes.
//
// The host that this one has taken over from is no twin. It may still accept a link, but says nothing on it (rule H3 of package shift).
func (s *Seat) LookForTwin(h *height.Height) {
	if h.Self < 0 || !slices.ContainsFunc(s.Peers.At(h.Self), func(p *peerset.Peer) bool { return p.Claimed > 0 || !s.TakesShifts }) {
		return
	}
	if isNewest := h.Member(h.Self).Key == s.Keys[0]; isNewest || s.TakesPart(h) && s.MaySign(h) {
		s.SawTwin("it is linked to this one")
	}
}

// SawTwin ends all signing. Only a restart resumes it, since R1 and R2 then cover what the other
// process signed.
func (s *Seat) SawTwin(how string) {
	if s.twin == "" {
		s.twin = "another process uses this validator's key (" + how + "); this one has stopped signing: " +
			"stop the other, then restart this one"
		if s.twinSeenAt = s.Uptime(); s.TakesShifts {
			s.Log.Warn("another host seems to have taken over, so this one has stopped signing", "sign", how)
		} else {
			s.Log.Error(s.twin)
		}
	}
}
