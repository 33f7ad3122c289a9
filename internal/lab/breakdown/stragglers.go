package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

const (
	mostStragglers = 5
	// A machine stands out if a measure is this many times the median's, or its host stole this share of its cores.
	standsOut, stolenShare = 1.3, 0.1
)

// A Straggler is a validator that was often the last to have a block final.
type Straggler struct {
	Validator string `json:"validator"`
	Region    string `json:"region"`
	Blocks    int    `json:"blocks"`
	// BehindMs is how far it was behind the median machine in those blocks, on average, and DistanceMs how far it had to be.
	BehindMs   int64 `json:"behind_ms"`
	DistanceMs int64 `json:"distance_ms"`
	// LostIn is what it was doing when it lost most of that.
	LostIn string `json:"lost_in"`
	Why    string `json:"why"`

	lostMs [stages.PathLength]int64
}

func stragglersOf(run Run, journeys []stages.Journey, w *world, returns []Return) []Straggler {
	byName := map[string]Straggler{}
	for _, j := range journeys {
		last := j.Passages[len(j.Passages)-1]
		s := byName[last.Node.Validator]
		s.Validator, s.Region, s.Blocks = last.Node.Validator, last.Node.Region, s.Blocks+1
		s.BehindMs += last.AtMs[stages.Final] - j.Passages[(len(j.Passages)-1)/2].AtMs[stages.Final]
		for stage := range s.lostMs {
			s.lostMs[stage] += last.Step(stage) - quantileOf(j.Passages, 0.5, func(p stages.Passage) int64 { return p.Step(stage) })
		}
		f := w.floorUnder(j.Leader)
		if seat, isKnown := w.seats[s.Validator]; isKnown && f != nil {
			s.DistanceMs += f.final[seat] - f.tails[stages.Final][0]
		}
		byName[s.Validator] = s
	}
	all := slices.SortedFunc(maps.Values(byName), func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(b.Blocks, a.Blocks), cmp.Compare(a.Validator, b.Validator))
	})
	all, uses := all[:min(len(all), mostStragglers)], usesOf(run)
	for i := range all {
		s := &all[i]
		stage := slices.Index(s.lostMs[:], slices.Max(s.lostMs[:]))
		s.BehindMs, s.DistanceMs, s.LostIn = s.BehindMs/int64(s.Blocks), s.DistanceMs/int64(s.Blocks), doing[stage]
		s.Why = s.explain(stage, uses, returns)
	}
	return all
}

// explain gives the first cause that the records show.
func (s *Straggler) explain(stage int, uses []use, returns []Return) string {
	i := slices.IndexFunc(uses, func(u use) bool { return u.Validator == s.Validator })
	if i < 0 {
		return "its machine left no record"
	}
	own, stolen := uses[i], uses[i].Counts.PerMs(usage.Stolen)
	usualPrice, usualCores := quantileOf(uses, 0.5, func(u use) float64 { return u.FloorMicros() }), quantileOf(uses, 0.5, use.ownCores)
	switch {
	case own.Counts[usage.Down] > 0:
		return fmt.Sprintf("a fault: it was down for %d s", (own.Counts[usage.Down]+500)/1000)
	case slices.ContainsFunc(returns, func(r Return) bool { return r.Validator == s.Validator }):
		return "a fault: it started again"
	case s.DistanceMs > 0 && 2*s.DistanceMs >= s.BehindMs:
		return fmt.Sprintf("distance, which explains %d ms", s.DistanceMs)
	case stolen > stolenShare*own.Cores:
		return fmt.Sprintf("a slower machine: its host stole %.1f of %.3g cores", stolen, own.Cores)
	case own.FloorMicros() > standsOut*usualPrice:
		return fmt.Sprintf("a slower machine: its arithmetic takes %.1f times the median's time", own.FloorMicros()/usualPrice)
	case own.ownCores() > standsOut*usualCores:
		return fmt.Sprintf("more work: it used %.2f cores, and the median %.2f", own.ownCores(), usualCores)
	case stage == stages.Prepared || stage == stages.Final:
		return "its disk or its signer"
	case stage == stages.Executed:
		return fmt.Sprintf("its own computing, with %.2f cores idle", own.Counts.PerMs(usage.Idle))
	default:
		return "waiting for others"
	}
}

// A Return is a validator whose nodes started again.
type Return struct {
	Validator string     `json:"validator"`
	At        chain.Time `json:"at"`
	// VotedAfterMs runs from the first of those starts until every such node had sent a prepare. It is nil if one never did.
	VotedAfterMs *int64 `json:"voted_after_ms"`
}

func returnsOf(run Run) (returns []Return) {
	for _, m := range run.Machines {
		var r *Return
		for _, start := range m.Starts {
			i := slices.IndexFunc(run.Nodes, func(n stages.Node) bool { return n.Validator == m.Validator && n.Ledger == start.Ledger })
			if i < 0 || start.At < run.Window.From || start.At >= run.Window.To {
				continue
			}
			r = cmp.Or(r, &Return{m.Validator, start.At, new(int64)})
			switch voted := firstPrepareAfter(&run.Nodes[i], start.At); {
			case voted == 0:
				r.VotedAfterMs = nil
			case r.VotedAfterMs != nil:
				*r.VotedAfterMs = max(*r.VotedAfterMs, int64(voted.Since(r.At)))
			}
		}
		if r != nil {
			returns = append(returns, *r)
		}
	}
	return returns
}

// firstPrepareAfter passes over the second in which the start was noticed, where a prepare may still be the old process's.
func firstPrepareAfter(node *stages.Node, start chain.Time) chain.Time {
	for _, b := range node.Blocks {
		if b.Prepared > start.Add(chain.Second) {
			return b.Prepared
		}
	}
	return 0
}

func missingOf(nodes []stages.Node, journeys []stages.Journey) map[string]int {
	missing := map[string]int{}
	for _, node := range nodes {
		missing[node.Validator] = len(journeys)
	}
	for _, j := range journeys {
		for _, p := range j.Passages {
			missing[p.Node.Validator]--
		}
	}
	maps.DeleteFunc(missing, func(_ string, count int) bool { return count <= 0 })
	return missing
}
