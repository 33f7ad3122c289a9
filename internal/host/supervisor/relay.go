package supervisor

import (
	"slices"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/crosschain/relay"
)

// reconnect starts the built-in relay, and starts it afresh if a node's API or a ledger has moved.
func (s *supervisor) reconnect() {
	s.mu.Lock()
	defer s.mu.Unlock()
	hasMoved := func(l *ledger) bool { return !l.isElsewhere() && l.remoteAt != s.nodeOf(l).API }
	// The host that leads on the provider cannot fetch the reports of consumers that run here, so this one sends them.
	mode := relay.Lazy
	if !s.config.Load().signsOn(s.ledgers[0].genesis) {
		mode = relay.Eager
	}
	if s.closed || s.relay != nil && s.relayMode == mode && !slices.ContainsFunc(s.ledgers, hasMoved) {
		s.updateRelay()
		return
	}
	if s.relay != nil {
		s.relay.Close()
	}
	for _, l := range s.ledgers {
		l.remote = nil
	}
	s.relay, s.relayMode = relay.Start(s.remote(s.ledgers[0]), mode, s.Log), mode
	s.updateRelay()
}

// pauseRelays pauses or resumes the relay of each chosen consumer. The provider stands for all.
func (s *supervisor) pauseRelays(chosen []*ledger, paused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if chosen[0].genesis.Ledger == chain.ProviderID {
		chosen, s.pausedAll = s.ledgers, paused
	}
	for _, l := range chosen {
		l.relayPaused.Store(paused)
	}
	s.updateRelay()
}

// updateRelay tells the relay which consumers to serve. It needs mu.
func (s *supervisor) updateRelay() {
	if s.closed || s.relay == nil {
		return
	}
	consumers := map[chain.LedgerID]relay.Node{}
	var paused []chain.LedgerID
	for _, l := range s.ledgers[1:] {
		if l.isElsewhere() {
			continue
		}
		if l.relayPaused.Load() {
			paused = append(paused, l.genesis.Ledger)
		}
		consumers[l.genesis.Ledger] = s.remote(l)
		if record := l.retired.Load(); record != nil {
			consumers[l.genesis.Ledger] = relay.Retired{Node: s.remote(l), Reports: record.Reports, At: record.Deadline.Height}
		}
	}
	s.relay.SetPaused(paused)
	s.relay.SetConsumers(consumers)
}

func (s *supervisor) remote(l *ledger) relay.Node {
	if l.remote == nil {
		l.remoteAt = s.nodeOf(l).API
		l.remote = relay.Remote(api.Dial(s.http, l.remoteAt))
	}
	return l.remote
}
