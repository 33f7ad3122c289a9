package supervisor

import (
	"context"
	"time"

	"harbor/chain"
	"harbor/client/staking"
	"harbor/internal/host/home"
)

const (
	// A retired ledger's node may still fetch blocks from its peers, so its copy is compared with it this often.
	keepEvery = 2 * time.Second
	// longestKeepPause keeps a copy that cannot be written, as on a full disk, from being tried without rest.
	longestKeepPause = time.Minute
)

// retire marks a ledger that the provider has retired, and tells its node. The record goes on the disk, since
// after a restart the node and the relay are at work before the provider has been read.
func (s *supervisor) retire(l *ledger, record *staking.Ledger) {
	if old := l.retired.Swap(record); old == nil || old.ReportedHeight != record.ReportedHeight {
		if err := home.WriteJSON(retiredPath(s.Home, record.ID, recordExtension), record); err != nil {
			l.log.Warn("its retirement could not be noted in the home", "cause", err)
		}
		s.retirements.Ring()
	}
	if p := l.state().process; p != nil {
		p.retire()
	}
}

// recallRetirement returns the record that retire kept, or nil. One that is damaged comes again from the provider.
func recallRetirement(h home.Home, genesis *chain.Genesis) *staking.Ledger {
	record, err := home.ReadJSON[staking.Ledger](retiredPath(h, genesis.Ledger, recordExtension))
	if err != nil || record.LaunchTime != genesis.Time || record.Deadline == nil {
		return nil
	}
	return record
}

// keepLastStates keeps a LastState of each retired ledger, until ctx ends.
func (s *supervisor) keepLastStates(ctx context.Context) {
	for pause := keepEvery; ; {
		var again <-chan time.Time
		failed := false
		for _, l := range s.all() {
			if l.retired.Load() == nil {
				continue
			}
			again = time.After(pause)
			if err := s.keepLastState(ctx, l); err != nil && ctx.Err() == nil {
				if failed = true; pause == longestKeepPause {
					l.log.Warn("the last state of this retired ledger could not be kept", "cause", err)
				}
			}
		}
		if pause = min(2*pause, longestKeepPause); !failed {
			pause = keepEvery
		}
		select {
		case <-again:
		case <-s.retirements:
		case <-ctx.Done():
			return
		}
	}
}

func (s *supervisor) keepLastState(ctx context.Context, l *ledger) error {
	l.keeping.Lock()
	defer l.keeping.Unlock()
	if l.state().process == nil {
		return nil
	}
	return KeepLastState(ctx, s.Home, s.config.Load(), l.genesis)
}

// vacate keeps the last state of the ledger whose ports a new one is about to take. That can be in the very
// block of its retirement.
func (s *supervisor) vacate(ctx context.Context, next *chain.Genesis) {
	for _, l := range s.all() {
		if l.genesis.Slot == next.Slot && l.genesis.ProviderHeight < next.ProviderHeight {
			if err := s.keepLastState(ctx, l); err != nil {
				l.log.Warn("the last state of this retired ledger could not be kept", "cause", err)
			}
		}
	}
}
