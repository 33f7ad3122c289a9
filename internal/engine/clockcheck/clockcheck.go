// Package clockcheck judges a node's clock by those of the validators. Faulty ones hold under a third of
// the power, so whatever they say they cannot take either result beyond what an honest clock shows.
package clockcheck

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harbor/internal/p2p/peer"
)

// warningShare makes the warning come at a quarter of the allowance, while proposals are still taken.
const warningShare = 4

// A Witness is another validator whose clock has been read.
type Witness struct {
	peer.ClockGap
	Power uint64
}

// A Survey is the witnesses of a set with so much Power in all.
type Survey struct {
	Witnesses []Witness
	Power     uint64
}

// Offset is what to add to this clock for the median of the validators', by power. This node's own seat, and
// any that is unheard, count as agreeing with it.
func (s Survey) Offset() time.Duration { return s.agreed(s.Power/2, Witness.likelyGap) }

// MostAreWithin reports whether clocks with half of the power are known to be no more than a span ahead of this one.
// That counts this node's own power, and no validator that is unheard.
func (s Survey) MostAreWithin(span time.Duration, own uint64) bool {
	for _, w := range s.Witnesses {
		if w.likelyGap() <= span {
			own += w.Power
		}
	}
	return 2*own >= s.Power
}

// Judge finds the clock off by as much as over a third of the power is sure of, if that outweighs the
// other witnesses. So a minority cannot hide a wrong clock either, once honest peers with a third are heard.
func (s Survey) Judge(allowance time.Duration) Verdict {
	var heard uint64
	for _, w := range s.Witnesses {
		heard += w.Power
	}
	return Verdict{-s.agreed(max(s.Power/3, heard/2), Witness.leastGap), allowance}
}

// agreed returns the widest gap, in either direction, that witnesses with more than some power are sure of.
func (s Survey) agreed(over uint64, sureOf func(Witness) time.Duration) time.Duration {
	witnesses := slices.Clone(s.Witnesses)
	slices.SortFunc(witnesses, func(a, b Witness) int { return cmp.Compare(sureOf(a), sureOf(b)) })
	reached := func() time.Duration {
		var power uint64
		for _, w := range witnesses {
			if power += w.Power; power > over {
				return sureOf(w)
			}
		}
		return 0
	}
	behind := min(reached(), 0)
	slices.Reverse(witnesses)
	return behind + max(reached(), 0)
}

func (w Witness) likelyGap() time.Duration { return w.gapBeyond(w.Queued) }

func (w Witness) leastGap() time.Duration { return w.gapBeyond(w.Error) }

func (w Witness) gapBeyond(doubt time.Duration) time.Duration {
	return max(w.Ahead-doubt, 0) + min(w.Ahead+doubt, 0)
}

// A Verdict is what the validators' clocks say of this one.
type Verdict struct {
	// Lead is how far it is ahead at the least or, if negative, behind at the least.
	Lead      time.Duration
	Allowance time.Duration
}

// IsWrong reports whether the operator should be told.
func (v Verdict) IsWrong() bool { return v.Lead.Abs() > v.Allowance/warningShare }

// BreaksVoting reports whether the node and the others no longer take each other's proposals.
func (v Verdict) BreaksVoting() bool { return v.Lead.Abs() > v.Allowance }

// WrongClock begins every Problem.
const WrongClock = "WRONG CLOCK"

// Problem says what is wrong and what to do, or is empty.
func (v Verdict) Problem() string {
	if !v.IsWrong() {
		return ""
	}
	side, harm := "ahead of", "past %v proposals will be refused"
	if v.Lead < 0 {
		side = "behind"
	}
	if v.BreaksVoting() {
		harm = "that is past the allowance of %v, so proposals are refused"
	}
	return fmt.Sprintf(WrongClock+": this host's clock is %v %s the other validators'; "+harm+"; set it, and check that NTP runs",
		v.Lead.Abs().Round(10*time.Millisecond), side, v.Allowance)
}
