package supervisor

import (
	"context"
	"maps"
	"os"
	"slices"
)

func (s *supervisor) status(ctx context.Context, ask bool) *Status {
	config := s.config.Load()
	s.mu.Lock()
	ledgers, live, leftBy := slices.Clone(s.ledgers), s.live, s.leftBy
	status := &Status{Validator: config.Name, PID: os.Getpid(), Launches: []Launch{}}
	for _, id := range slices.Sorted(maps.Keys(s.launches)) {
		status.Launches = append(status.Launches, s.launches[id])
	}
	s.mu.Unlock()

	status.Nodes = make([]Node, len(ledgers))
	_ = each(ledgers, func(i int, l *ledger) error {
		state, node := l.state(), config.Node(s.Home, l.genesis)
		node.Held, node.Crashes, node.LastCrash = state.held, state.crashes, state.lastCrash
		node.Blocked, node.RelayPaused, node.Retired = len(state.blocked), l.relayPaused.Load(), l.retired.Load() != nil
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
