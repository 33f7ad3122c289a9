package stages

import (
	"cmp"
	"slices"

	"harbor/internal/engine/trace"
)

// mostJoined bounds one node's blocks. Older ones are dropped.
const mostJoined = 1 << 16

// Join adds newer traces to those that were collected before. Of two records of a block it keeps
// the first, since a node that has restarted may go through the block again.
func Join(kept, newer []Node) []Node {
	for _, node := range newer {
		i := slices.IndexFunc(kept, func(n Node) bool { return n.Validator == node.Validator && n.Ledger == node.Ledger })
		if i < 0 {
			kept = append(kept, node)
			continue
		}
		blocks := slices.Concat(kept[i].Blocks, node.Blocks)
		slices.SortStableFunc(blocks, func(a, b trace.Block) int { return cmp.Compare(a.Height, b.Height) })
		blocks = slices.CompactFunc(blocks, func(a, b trace.Block) bool { return a.Height == b.Height })
		kept[i].Blocks = blocks[max(len(blocks)-mostJoined, 0):]
	}
	return kept
}
