package supervisor

import (
	"context"
	"maps"
	"os"
	"slices"
	"time"
)

// askTimeout is how long a node has to report before it counts as paused or still starting.
const askTimeout = time.Second

func (s *supervisor) status(ctx context.Context, ask bool) *Status {
	config := s.config.Load()
	s.mu.Lock()
	ledgers, live, leftBy := slices.Clone(s.ledgers), s.live, s.leftBy
	status := &Status{Validator: config.Name, PID: os.Getpid(), Launches: []Launch{}}
	for _, id := range slices.Sorted(maps.Keys(s.launches)) {
		status.Launches = append(status.Launches, s.launches[id])
	}
	s.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	status.Nodes = make([]Node, len(ledgers))
	_ = each(ledgers, func(i int, l *ledger) error {
		state, node := l.state(), config.Node(s.Home, l.genesis)
		node.Held, node.Crashes, node.LastCrash = state.held, state.crashes, state.lastCrash
		node.Blocked, node.RelayPaused, node.Retired = len(state.blocked), l.relayPaused.Load(), l.retired.Load()
		if state.process != nil {
			node.PID = state.process.PID()
		}
		if ask {
			node.Report = state.process.ask(ctx)
			node.SafeToStop = leftBy > 0 && (node.Retired || node.Report.past(leftBy))
		}
		status.Nodes[i] = node
		return nil
	})
	status.Ready = live != nil
	for _, id := range live {
		status.Ready = status.Ready && slices.ContainsFunc(status.Nodes, func(node Node) bool {
			return node.LedgerID == id && (node.Report.Working() || node.Report != nil && node.Report.Ended)
		})
	}
	return status
}

// past reports whether a ledger has done with a validator that had left by a provider height. To
// be outside its set is not enough, since an update on the way may still bring the validator in.
func (r *Report) past(leftBy uint64) bool {
	return r != nil && r.CaughtUp && (r.Ended || r.Key == nil && r.ProviderHeight >= leftBy)
}
