package stages

import (
	"cmp"
	"slices"

	"harbor/chain"
	"harbor/internal/lab/figures"
)

// The stages on the way to a final block, as indexes into a Passage.
const (
	Proposed = iota
	Whole
	Executed
	Prepared
	Locked
	Certified
	Final
	PathLength
)

// NameOf returns the name of a stage on that way.
func NameOf(stage int) string { return path[stage].name }

// A Passage is when one node got to each stage of a block, in milliseconds from its stamp. A stage that
// it skipped or passed out of turn counts as reached with the next, so the times never fall.
type Passage struct {
	Node *Node
	AtMs [PathLength]int64
}

// Step returns how long the node took to reach a stage from the one before.
func (p *Passage) Step(stage int) int64 {
	if stage == 0 {
		return p.AtMs[0]
	}
	return p.AtMs[stage] - p.AtMs[stage-1]
}

// A Journey is one block on all nodes that have a record of it.
type Journey struct {
	Ledger, Leader string
	Height         uint64
	Round          uint32
	Stamp          chain.Time
	Txs            int
	// Bound is what its leader says kept it from being larger.
	Bound string
	// Passages are in the order in which they ended.
	Passages []Passage
}

// Journeys lists the blocks whose stamps lie in a window, by ledger and height.
func Journeys(nodes []Node, window figures.Window) (journeys []Journey) {
	for at, sightings := range sightingsIn(nodes, window) {
		first := earliest(sightings)
		journey := Journey{Ledger: at.ledger, Leader: first.Leader, Height: at.height, Round: first.Round, Stamp: first.Stamp, Txs: first.Txs}
		for _, one := range sightings {
			journey.Bound = cmp.Or(journey.Bound, one.Bound)
			if one.Final != 0 {
				journey.Passages = append(journey.Passages, one.passage())
			}
		}
		slices.SortStableFunc(journey.Passages, func(a, b Passage) int { return cmp.Compare(a.AtMs[Final], b.AtMs[Final]) })
		if len(journey.Passages) > 0 {
			journeys = append(journeys, journey)
		}
	}
	slices.SortFunc(journeys, func(a, b Journey) int {
		return cmp.Or(cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.Height, b.Height))
	})
	return journeys
}

func (s sighting) passage() Passage {
	p := Passage{Node: s.node}
	p.AtMs[Final], _ = s.at(path[Final])
	for i := Final - 1; i >= 0; i-- {
		p.AtMs[i] = p.AtMs[i+1]
		if at, recorded := s.at(path[i]); recorded {
			p.AtMs[i] = min(at, p.AtMs[i])
		}
	}
	return p
}
