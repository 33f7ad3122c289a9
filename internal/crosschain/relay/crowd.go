package relay

import (
	"context"
	"sync"
	"time"

	"harbor/chain"
)

// crowdTimeout is how long frozen nodes hold up a piece of evidence.
const crowdTimeout = 2 * time.Second

// A crowd is a Node that stands for several, of which some may lie.
type crowd interface{ members() []Node }

func (r *remote) members() (all []Node) {
	for _, client := range r.clients {
		all = append(all, Remote(client))
	}
	return all
}

// offerToAll gives every piece to each of the provider's nodes, since one that lies could swallow it. A piece is
// dropped once over a third of them have no use for it, and none has taken it as new.
func (p *pouch) offerToAll(ctx context.Context, scene Source, nodes []Node) error {
	ctx, cancel := context.WithTimeout(ctx, crowdTimeout)
	defer cancel()
	unsettled := p.contents()
	var (
		mu       sync.Mutex
		asking   sync.WaitGroup
		failure  error
		settlers = map[*chain.Evidence]int{}
		isNew    = map[*chain.Evidence]bool{}
	)
	for _, node := range nodes {
		asking.Go(func() {
			err := offerEach(ctx, unsettled, scene, node, func(evidence *chain.Evidence, isSettled bool) {
				mu.Lock()
				defer mu.Unlock()
				if isSettled {
					settlers[evidence]++
				} else {
					isNew[evidence] = true
				}
			})
			mu.Lock()
			defer mu.Unlock()
			if failure == nil {
				failure = err
			}
		})
	}
	asking.Wait()
	for evidence, count := range settlers {
		if 3*count > len(nodes) && !isNew[evidence] {
			p.drop(evidence)
		}
	}
	if len(isNew) > 0 || len(p.contents()) == 0 {
		return nil
	}
	return failure
}
