package nodes

import (
	"context"
	"slices"
	"time"
)

// AskFresh is Ask for answers that can be true and yet poor, such as an old one from a node that is
// cut off. If judge is not content it tries a few other nodes, and returns the highest ranked.
func AskFresh[T any](ctx context.Context, p *Pool, wait time.Duration, do Call[T], judge func(T) (rank uint64, content bool)) (T, error) {
	type opinion struct {
		answer T
		from   *Node
	}
	ask := func(ctx context.Context, n *Node) (opinion, error) {
		answer, err := do(ctx, n)
		return opinion{answer, n}, err
	}
	best, err := Ask(ctx, p, wait, ask)
	if err != nil {
		return best.answer, err
	}
	bestRank, content := judge(best.answer)
	for heard := []*Node{best.from}; !content && len(heard) < Opinions; {
		next, isGiven := askAnother(ctx, p, heard, ask)
		if !isGiven {
			break
		}
		heard = append(heard, next.from)
		var rank uint64
		if rank, content = judge(next.answer); rank >= bestRank {
			best, bestRank = next, rank
		}
		// If all of these were poor, the next call starts further on.
		p.Prefer(max(slices.Index(p.All(), next.from), 0))
	}
	return best.answer, nil
}

// askAnother gives one try to each node that has not been heard. A second opinion is worth all of the patience,
// since the node that lags may well be the quickest. A third is worth a moment.
func askAnother[T any](ctx context.Context, p *Pool, heard []*Node, do Call[T]) (none T, isGiven bool) {
	all := p.All()
	next := slices.Index(all, heard[len(heard)-1]) + 1
	unheard := slices.DeleteFunc(slices.Concat(all[next:], all[:next]), func(n *Node) bool { return slices.Contains(heard, n) })
	if len(unheard) == 0 {
		return none, false
	}
	within := p.Patience
	if len(heard) > 1 {
		within = Brief
	}
	if deadline, isSet := ctx.Deadline(); isSet {
		// The caller has more to do with the answer that it has.
		within = min(within, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	others := &Pool{Config: p.Config}
	others.roster.Store(&Roster{Nodes: unheard})
	answer, outcome := askAround(ctx, others, Timing{}, nil, do, new(Error))
	return answer, outcome == answered
}
