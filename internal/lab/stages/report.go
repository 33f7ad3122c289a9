package stages

import (
	"cmp"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/lab/figures"
)

// Everywhere stands for all regions together.
const Everywhere = "all"

// A Spread is the median and the tail of some times, in milliseconds.
type Spread struct {
	Count int   `json:"count"`
	P50Ms int64 `json:"p50_ms"`
	P99Ms int64 `json:"p99_ms"`
}

func spreadOf(times []int64) Spread {
	slices.Sort(times)
	return Spread{len(times), figures.Quantile(times, 0.5), figures.Quantile(times, 0.99)}
}

// A Stage says when nodes reached it, from the block's stamp.
type Stage struct {
	Name    string            `json:"name"`
	Regions map[string]Spread `json:"regions"`
}

// A Step is the time that a quorum took to reach a stage from the one before.
type Step struct {
	Name string `json:"name"`
	Spread
}

// A Block is how a quorum came to hold one block final.
type Block struct {
	Ledger string     `json:"ledger"`
	Height uint64     `json:"height"`
	Round  uint32     `json:"round"`
	Leader string     `json:"leader"`
	Txs    int        `json:"txs"`
	Stamp  chain.Time `json:"stamp"`
	// TookMs runs from when round 0 was due. StepsMs adds up to it, in the order of a report's Steps.
	TookMs  int64   `json:"took_ms"`
	StepsMs []int64 `json:"steps_ms"`
	// LostIn is the step that ran furthest past its median, and LostMs by how much.
	LostIn string `json:"lost_in"`
	LostMs int64  `json:"lost_ms"`
	// Pulls and LateTxs are the means over the nodes.
	Pulls   float64 `json:"pulls"`
	LateTxs int     `json:"late_txs"`
}

// A Report is where the time of some blocks went.
type Report struct {
	Nodes   int      `json:"nodes"`
	Blocks  int      `json:"blocks"`
	Regions []string `json:"regions"`
	// Stages leaves out those that no node recorded.
	Stages  []Stage `json:"stages"`
	Steps   []Step  `json:"steps"`
	Slowest []Block `json:"slowest"`
}

// Final returns the time from a block's stamp until a node in some region holds it final.
func (r *Report) Final(region string) Spread {
	if len(r.Stages) == 0 {
		return Spread{}
	}
	return r.Stages[len(r.Stages)-1].Regions[region]
}

// A Query chooses what to report on.
type Query struct {
	// Window holds the blocks' stamps.
	Window figures.Window
	// Absent validators count toward a quorum if they can, but not in the figures by region.
	Absent  []string
	Slowest int
}

// Span returns the window that holds every block of some traces.
func Span(nodes []Node) (span figures.Window) {
	for _, node := range nodes {
		for _, b := range node.Blocks {
			span.From, span.To = min(cmp.Or(span.From, b.Stamp), b.Stamp), max(span.To, b.Stamp+1)
		}
	}
	return span
}

// A sighting is one node's record, with what to add to its times to make them run from the stamp.
type sighting struct {
	*trace.Block
	node  *Node
	shift int64
}

func (s sighting) at(of stage) (sinceStamp int64, recorded bool) {
	at := *of.of(s.Block)
	return int64(at) + s.shift, at != 0
}

type position struct {
	ledger string
	height uint64
}

// sightingsIn groups the records of a window by block. Each time is corrected by its own host's clock, and a stamp by its leader's.
func sightingsIn(nodes []Node, window figures.Window) map[position][]sighting {
	ahead, seen := map[string]int64{}, map[position][]sighting{}
	for _, node := range nodes {
		ahead[node.Validator] = node.AheadMs
	}
	for i := range nodes {
		node := &nodes[i]
		for j := range node.Blocks {
			if b := &node.Blocks[j]; b.Stamp >= window.From && b.Stamp < window.To {
				at := position{node.Ledger, b.Height}
				seen[at] = append(seen[at], sighting{b, node, ahead[b.Leader] - int64(b.Stamp) - node.AheadMs})
			}
		}
	}
	return seen
}

// earliest returns a record of the first round. A node that fetched the block may hold a certificate of a later one.
func earliest(sightings []sighting) sighting {
	return slices.MinFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.Round, b.Round) })
}

// Merge reports on the traces of many nodes.
func Merge(nodes []Node, query Query) *Report {
	power, regions := map[string]uint64{}, map[string]bool{}
	for _, node := range nodes {
		power[node.Ledger] += node.Power
		if node.Region != "" {
			regions[node.Region] = true
		}
	}
	seen := sightingsIn(nodes, query.Window)
	report := &Report{Nodes: len(nodes), Blocks: len(seen), Regions: append([]string{Everywhere}, slices.Sorted(maps.Keys(regions))...)}
	report.addStages(seen, query.Absent)
	blocks := []Block{}
	for at, sightings := range seen {
		if block, ok := quorumOf(at, sightings, power[at.ledger]); ok {
			blocks = append(blocks, block)
		}
	}
	report.addSteps(blocks)
	slices.SortFunc(blocks, func(a, b Block) int {
		return cmp.Or(cmp.Compare(b.TookMs, a.TookMs), cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Ledger, b.Ledger))
	})
	report.Slowest = blocks[:min(len(blocks), query.Slowest)]
	return report
}

func (r *Report) addStages(seen map[position][]sighting, absent []string) {
	for _, s := range everyStage {
		times := map[string][]int64{}
		for _, sightings := range seen {
			for _, one := range sightings {
				if at, recorded := one.at(s); recorded && !slices.Contains(absent, one.node.Validator) {
					times[Everywhere], times[one.node.Region] = append(times[Everywhere], at), append(times[one.node.Region], at)
				}
			}
		}
		if len(times) == 0 {
			continue
		}
		line := Stage{s.name, map[string]Spread{}}
		for _, region := range r.Regions {
			line.Regions[region] = spreadOf(times[region])
		}
		r.Stages = append(r.Stages, line)
	}
}

// stampStep is the wait for a leader to stamp the block, which takes in every round that was skipped.
const stampStep = "stamped"

// addSteps finds the usual length of each step, and by that the one in which each block lost its time.
func (r *Report) addSteps(blocks []Block) {
	for i := range len(path) + 1 {
		step, times := Step{Name: stampStep}, make([]int64, len(blocks))
		if i > 0 {
			step.Name = path[i-1].name
		}
		for j := range blocks {
			times[j] = blocks[j].StepsMs[i]
		}
		step.Spread = spreadOf(times)
		r.Steps = append(r.Steps, step)
		for j := range blocks {
			if b, lost := &blocks[j], blocks[j].StepsMs[i]-step.P50Ms; i == 0 || lost > b.LostMs {
				b.LostIn, b.LostMs = step.Name, lost
			}
		}
	}
}

// quorumOf follows over two thirds of the power through the stages, unless too few nodes have the block.
func quorumOf(at position, sightings []sighting, total uint64) (Block, bool) {
	first := earliest(sightings)
	block := Block{Ledger: at.ledger, Height: at.height, Round: first.Round, Leader: first.Leader, Txs: first.Txs, Stamp: first.Stamp}
	var dues []int64
	for _, one := range sightings {
		block.Pulls, block.LateTxs = block.Pulls+float64(one.Pulls), block.LateTxs+one.LateTxs
		if one.Due != 0 {
			dues = append(dues, int64(one.Due)+one.shift)
		}
	}
	block.Pulls, block.LateTxs = block.Pulls/float64(len(sightings)), block.LateTxs/len(sightings)
	// Nodes that were behind expected the block late, so those in front tell when it was due.
	slices.Sort(dues)
	block.StepsMs = []int64{max(-figures.Quantile(dues, 1.0/3), 0)}
	var last int64
	for i := range path {
		reached, ok := quorumReached(sightings, path[i:], total)
		if !ok {
			return block, false
		}
		block.StepsMs, last = append(block.StepsMs, max(reached-last, 0)), max(reached, last)
	}
	block.TookMs = block.StepsMs[0] + last
	return block, true
}

// quorumReached returns when over two thirds of the power had got to any of some stages. A node may
// skip one, as when a certificate overtakes the block.
func quorumReached(sightings []sighting, stages []stage, total uint64) (int64, bool) {
	type arrival struct {
		at    int64
		power uint64
	}
	var arrivals []arrival
	for _, one := range sightings {
		for _, s := range stages {
			if at, recorded := one.at(s); recorded {
				arrivals = append(arrivals, arrival{at, one.node.Power})
				break
			}
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	var power uint64
	for _, next := range arrivals {
		if power += next.power; 3*power > 2*total {
			return next.at, true
		}
	}
	return 0, false
}
