package supervisor

import (
	"slices"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/crosschain/relay"
)

// reconnect starts the built-in relay, and starts it afresh if a node's API or a ledger has moved.
func (f *fleet) reconnect() {
	f.mu.Lock()
	defer f.mu.Unlock()
	hasMoved := func(l *ledger) bool { return !l.isElsewhere() && !l.isLodger() && l.remoteAt != f.setups.nodeOf(l).API }
	// The host that leads on the provider cannot fetch the reports of consumers that run here, so this one sends them.
	mode := relay.Lazy
	if !f.setups.config.Load().signsOn(f.ledgers[0].genesis) {
		mode = relay.Eager
	}
	if f.closed || f.relay != nil && f.relayMode == mode && !slices.ContainsFunc(f.ledgers, hasMoved) {
		f.updateRelay()
		return
	}
	if f.relay != nil {
		f.relay.Close()
	}
	for _, l := range f.ledgers {
		l.remote = nil
	}
	f.relay, f.relayMode = relay.Start(f.remote(f.ledgers[0]), mode, f.Log), mode
	f.updateRelay()
}

// pauseRelays pauses or resumes the relay of each chosen consumer. The provider stands for all.
func (f *fleet) pauseRelays(chosen []*ledger, paused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if chosen[0].genesis.Ledger == chain.ProviderID {
		chosen, f.pausedAll = f.ledgers, paused
	}
	for _, l := range chosen {
		l.relayPaused.Store(paused)
	}
	f.updateRelay()
}

// refreshRelay lets the relay know of the ledgers that have retired.
func (f *fleet) refreshRelay() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.updateRelay()
}

// updateRelay tells the relay which consumers to serve. It needs mu.
func (f *fleet) updateRelay() {
	if f.closed || f.relay == nil {
		return
	}
	consumers := map[chain.LedgerID]relay.Node{}
	var paused []chain.LedgerID
	for _, l := range f.ledgers[1:] {
		if l.isElsewhere() || l.isLodger() {
			continue
		}
		if l.relayPaused.Load() {
			paused = append(paused, l.genesis.Ledger)
		}
		consumers[l.genesis.Ledger] = f.remote(l)
		if record := l.retired.Load(); record != nil {
			consumers[l.genesis.Ledger] = relay.Retired{Node: f.remote(l), Reports: record.Reports, At: record.Deadline.Height}
		}
	}
	f.relay.SetPaused(paused)
	f.relay.SetConsumers(consumers)
}

func (f *fleet) remote(l *ledger) relay.Node {
	if l.remote == nil {
		l.remoteAt = f.setups.nodeOf(l).API
		l.remote = relay.Remote(api.Dial(f.http, l.remoteAt))
	}
	return l.remote
}

// stopSparing has a node's next start use the newest setup, and the relay look for it there.
func (f *fleet) stopSparing(l *ledger) {
	l.spared.Store(nil)
	f.reconnect()
}
