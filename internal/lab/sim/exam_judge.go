package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
)

// The rules that hold under any mixture of faults.
const (
	RuleWaits  = "Waits"
	RuleTurns  = "Turns"
	RuleNoMark = "No mark"
)

const (
	// settleSpan is how long a mark may last. Waits are then compared for compareSpan, and for probeSpan under a burst.
	settleSpan, compareSpan, probeSpan = 10 * time.Second, 8 * time.Second, 6 * time.Second
	// mostProbe keeps the probe cheap to simulate. It is above the size that any block is allowed at first.
	mostProbe = 8000
	// leaveWithin is how long users may stay with a node that has found that it cannot serve them.
	leaveWithin = time.Second
	// fewestCompared is how many transactions a percentile needs.
	fewestCompared = 20
)

// A Verdict is an exam by the rules.
type Verdict struct {
	// Broken has the worst breach of each rule that was broken.
	Broken []Breach `json:"broken"`
	// Judged counts the simulated transactions whose wait had a bound, of Sent.
	Judged int `json:"judged"`
	Sent   int `json:"sent"`
}

// A Breach is a broken rule.
type Breach struct {
	Rule   string `json:"rule"`
	Detail string `json:"detail"`
}

// withEnding returns a schedule, a time to settle, and then the phases in which a mark would show.
func (x *Exam) withEnding(s *schedule.Schedule, settle time.Duration) *schedule.Schedule {
	ended := &schedule.Schedule{Phases: slices.Concat(s.Phases, []schedule.Phase{
		{Name: "settling", For: settle}, {Name: "settled", For: compareSpan}, {Name: "probe", For: probeSpan},
	})}
	ended.Faults = append(slices.Clip(s.Faults), schedule.Fault{
		At: ended.Length() - probeSpan, For: probeSpan, Kind: schedule.Burst, On: "quill", Amount: min(x.plan().costs.capacity()/3, mostProbe),
	})
	return ended
}

// A judge holds a sitting to the rules.
type judge struct {
	*bench
	sitting *sitting
}

func (x *Exam) newJudge(s *sitting) judge { return judge{x.newBench(s.dealer), s} }

// verdict also plays the ending on a network that never had a fault.
func (x *Exam) verdict(ctx context.Context, s *sitting) (*Verdict, error) {
	unharmed, err := x.play(ctx, x.withEnding(new(schedule.Schedule), time.Second), nil)
	if err != nil {
		return nil, fmt.Errorf("without the faults: %w", err)
	}
	j, v := x.newJudge(s), &Verdict{Broken: []Breach{}}
	for _, b := range []Breach{{RuleWaits, j.waits(v)}, {RuleTurns, j.turns()}, {RuleNoMark, j.mark(x.newJudge(unharmed))}} {
		if b.Detail != "" {
			v.Broken = append(v.Broken, b)
		}
	}
	return v, nil
}

// A bound is how long one transaction may wait, and why.
type bound struct {
	wait                     time.Duration
	faultyTurns, sickEntries int
}

// boundOf returns false for a transaction that nothing is promised to. A longer bound may reach further
// faults and turns, so it is worked out until it stands.
func (j judge) boundOf(c *crowd, o *errand) (bound, bool) {
	for last := (bound{}); ; {
		look := j.outlook(o.sentAt, o.sentAt+last.wait)
		serves := func(e *entry) bool { return look.sound[e.validator.index] && look.joins(c.site, e.validator.index) }
		if look.sound == nil || look.overloaded || !slices.ContainsFunc(c.entries, serves) {
			return last, false
		}
		b := bound{wait: look.wait()}
		for _, e := range o.visited {
			if !serves(e) {
				b.wait, b.sickEntries = b.wait+look.period+look.round+leaveWithin, b.sickEntries+1
			}
		}
		j.allowFaultyTurns(&b, look, o.ledger, o.sentAt, o.ledger.savedAt[o.ID])
		if b.wait <= last.wait {
			return last, true
		}
		last = b
	}
}

// allowFaultyTurns lengthens a bound for each turn of a leader that is not sound, at the heights that
// were open from some time until the bound, up to the one that saved the transaction, if any did.
func (j judge) allowFaultyTurns(b *bound, look *outlook, c *chronicle, from time.Duration, savedAt uint64) {
	first := sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].finalAt > from })
	for _, block := range c.blocks[max(first, 2):] {
		if savedAt != 0 && block.Header.Height > savedAt || block.parent().finalAt > from+b.wait {
			return
		}
		for round := range block.Certificate.Round + 1 {
			if !look.sound[block.parent().nextLeader(round).index] {
				b.wait, b.faultyTurns = b.wait+look.period+look.round*time.Duration(2+round)/2, b.faultyTurns+1
			}
		}
	}
}

// waits wants 99% of each crowd's transactions in each phase within their bounds. One alone proves nothing.
func (j judge) waits(v *Verdict) (breach string) {
	var worstShare float64
	j.eachCrowd(j.sitting.periods, func(p *period, c *crowd, place string) {
		var judged, late int
		var example string
		worst := time.Duration(0)
		for _, o := range c.errands {
			if !p.holds(o.sentAt) {
				continue
			}
			v.Sent++
			b, promised := j.boundOf(c, o)
			if !promised {
				continue
			}
			judged++
			if excess := o.waited() - b.wait; excess > 0 {
				if late++; excess > worst {
					worst, example = excess, fmt.Sprintf("one sent at %.1f s through %v waited %s ms, and may wait %d (faulty turns: %d, sick entry nodes: %d)",
						(o.sentAt-j.start).Seconds(), o.visited, figures.Milliseconds(o.waitMs()), b.wait.Milliseconds(), b.faultyTurns, b.sickEntries)
				}
			}
		}
		if v.Judged += judged; late > max(judged/100, 1) && float64(late)/float64(judged) > worstShare {
			worstShare, breach = float64(late)/float64(judged), fmt.Sprintf("%s, %d of %d transactions were late: %s", place, late, judged, example)
		}
	})
	return breach
}

func (j judge) eachCrowd(periods []period, do func(p *period, c *crowd, place string)) {
	for i := range periods {
		for _, ledger := range j.sitting.ledgers {
			for r, c := range ledger.crowds {
				do(&periods[i], c, fmt.Sprintf("in phase %s, on %v in region %v", periods[i].Name, ledger.chronicle, region(r)))
			}
		}
	}
}

// turns lets the adversaries build their share of the blocks, counting only themselves and the sound,
// and a tenth more. Four standard deviations on top are passed by chance once in 30,000 exams.
func (j judge) turns() string {
	var blocks, led int
	var share, variance float64
	for _, c := range j.sitting.world.ledgers {
		for _, b := range c.blocks[1:] {
			look := j.outlook(b.parent().finalAt, b.finalAt)
			if look.sound == nil {
				continue
			}
			isCheat := func(i int) bool { return j.plan.validators[i].adversary != "" }
			chance := j.layout.Power(isCheat) / j.layout.Power(func(i int) bool { return isCheat(i) || look.sound[i] })
			if blocks, share, variance = blocks+1, share+chance, variance+chance*(1-chance); isCheat(j.sitting.world.validatorNamed(b.Header.Leader).index) {
				led++
			}
		}
	}
	if most := share*1.1 + 4*math.Sqrt(variance); float64(led) > most {
		return fmt.Sprintf("the adversaries built %d of %d blocks; their share is %.0f, and %.0f are allowed", led, blocks, share, most)
	}
	return ""
}

// mark wants every honest node back, and the ending's waits within a fifth and a hop of an unharmed network's.
func (j judge) mark(unharmed judge) (breach string) {
	ending := func(j judge) []period { return j.sitting.periods[len(j.sitting.periods)-2:] }
	settledAt := ending(j)[0].start.at
	if err := j.sitting.world.eachHonest(func(p *process) error { return p.lags(settledAt) }); err != nil {
		return err.Error()
	}
	usual := map[string]uint64{}
	unharmed.eachCrowd(ending(unharmed), func(p *period, c *crowd, place string) { usual[place] = unharmed.p90(p, c) })
	var worst float64
	j.eachCrowd(ending(j), func(p *period, c *crowd, place string) {
		look := j.outlook(p.start.at, p.start.at)
		wait, most := j.p90(p, c), usual[place]*6/5+uint64(look.hop.Milliseconds())
		// Adversaries also do harm outside their turns, and by chance more in one run than in another.
		if j.exam.Adversary != "" {
			most = max(most, uint64(look.wait().Milliseconds()))
		}
		if ratio := float64(wait) / float64(most); usual[place] > 0 && ratio > max(worst, 1) {
			worst, breach = ratio, fmt.Sprintf("%s, the p90 is %s ms, and %d on a network that had no fault", place, figures.Milliseconds(wait), usual[place])
		}
	})
	return breach
}

// p90 leaves out what an adversary's turn may have delayed, since those fall differently in any two runs.
// It is 0 if too little is left.
func (j judge) p90(p *period, c *crowd) uint64 {
	var waits []uint64
	look := j.outlook(p.start.at, p.start.at)
	for _, o := range c.errands {
		if !p.holds(o.sentAt) || look.sound == nil {
			continue
		}
		b := bound{wait: 2*look.period + look.round}
		if j.allowFaultyTurns(&b, look, o.ledger, o.sentAt-look.period, o.ledger.savedAt[o.ID]); b.faultyTurns == 0 {
			waits = append(waits, o.waitMs())
		}
	}
	if slices.Sort(waits); len(waits) < fewestCompared {
		return 0
	}
	return figures.Quantile(waits, 0.9)
}
