package breakdown

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

// A Limit is the best that these machines and links could do.
type Limit struct {
	// Rate keeps the median machine's Cores busy with its Prices alone.
	Rate  float64 `json:"tx_per_second"`
	Cores float64 `json:"cores"`
	usage.Prices
	// P50Ms and P99Ms are a forward from any validator to a leader, the rest of the interval, and then the proposal,
	// the prepares and the commits, each sent straight to all. Computing is free, and so is the user's own link.
	P50Ms      int64 `json:"p50_ms"`
	P99Ms      int64 `json:"p99_ms"`
	IntervalMs int64 `json:"interval_ms"`
}

// A world has the validators whose distances were measured.
type world struct {
	seats map[string]int
	power []uint64
	// oneWay is in milliseconds, by seat.
	oneWay [][]int64
	floors map[string]*floor
}

// A floor is a block of one leader, if only distance took time.
type floor struct {
	tails [stages.PathLength]Tail
	// final is by seat.
	final []int64
}

func worldOf(run Run) *world {
	w := &world{seats: map[string]int{}, floors: map[string]*floor{}}
	var measured []*usage.Machine
	for i, m := range run.Machines {
		node := slices.IndexFunc(run.Nodes, func(n stages.Node) bool { return n.Validator == m.Validator })
		if node >= 0 && len(m.RoundTripsMs) > 0 {
			w.seats[m.Validator], w.power, measured = len(measured), append(w.power, run.Nodes[node].Power), append(measured, &run.Machines[i])
		}
	}
	for _, from := range measured {
		row := make([]int64, len(measured))
		for i, to := range measured {
			there, back := from.RoundTripsMs[to.Validator], to.RoundTripsMs[from.Validator]
			row[i] = int64(math.Round(min(cmp.Or(there, back), cmp.Or(back, there)) / 2))
		}
		w.oneWay = append(w.oneWay, row)
	}
	return w
}

// floorUnder returns nil for a leader whose distances are not known.
func (w *world) floorUnder(leader string) *floor {
	seat, isKnown := w.seats[leader]
	if !isKnown || w.floors[leader] != nil {
		return w.floors[leader]
	}
	f, at := new(floor), w.oneWay[seat]
	for stage := range f.tails {
		if stage == stages.Locked || stage == stages.Certified {
			at = w.afterVotes(at)
		}
		f.tails[stage] = tailOf(slices.Clone(at))
	}
	f.final, w.floors[leader] = at, f
	return f
}

// afterVotes returns when each validator has the votes of over two thirds of the power, given when each can vote.
func (w *world) afterVotes(sent []int64) []int64 {
	var total uint64
	voters, quorums := make([]int, len(sent)), make([]int64, len(sent))
	for i := range voters {
		voters[i], total = i, total+w.power[i]
	}
	for to := range quorums {
		arrival := func(from int) int64 { return sent[from] + w.oneWay[from][to] }
		slices.SortFunc(voters, func(a, b int) int { return cmp.Compare(arrival(a), arrival(b)) })
		for i, power := 0, uint64(0); 3*power <= 2*total && i < len(voters); i++ {
			power, quorums[to] = power+w.power[voters[i]], max(arrival(voters[i]), sent[to])
		}
	}
	return quorums
}

func limitOf(machines []usage.Machine, journeys []stages.Journey, w *world) *Limit {
	if len(machines) == 0 {
		return nil
	}
	rateOf := func(m usage.Machine) float64 { return m.Cores * 1e6 / max(m.FloorMicros(), 1e-3) }
	median := slices.SortedFunc(slices.Values(machines), func(a, b usage.Machine) int { return cmp.Compare(rateOf(a), rateOf(b)) })[(len(machines)-1)/2]
	limit := &Limit{Rate: rateOf(median), Cores: median.Cores, Prices: median.Prices}
	var gaps []int64
	// trips counts the ways from an entry node to a leader and back, by their length.
	trips, count := map[int64]float64{}, 0.0
	for i, j := range journeys {
		if i > 0 && follows(&journeys[i-1], &j) {
			gaps = append(gaps, int64(j.Stamp.Since(journeys[i-1].Stamp)))
		}
		if f := w.floorUnder(j.Leader); f != nil {
			for entry, final := range f.final {
				trips[w.oneWay[entry][w.seats[j.Leader]]+final]++
				count++
			}
		}
	}
	// A ledger that is overloaded stretches most of its gaps, so the shorter ones stand for its interval.
	limit.IntervalMs = max(quantileOf(gaps, 0.25, func(gap int64) int64 { return gap }), 1)
	waitFor := func(share float64) int64 {
		const longest = 1 << 20
		return int64(sort.Search(longest, func(wait int) bool {
			var within float64
			for trip, ways := range trips {
				within += ways * float64(min(max(int64(wait)-trip, 0), limit.IntervalMs))
			}
			return within >= share*count*float64(limit.IntervalMs)
		}))
	}
	limit.P50Ms, limit.P99Ms = waitFor(0.5), waitFor(0.99)
	return limit
}
