package supervisor

import (
	"context"
	"errors"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// A retired ledger's node may still fetch blocks from its peers, so its copy is compared with it this often.
const keepEvery = 2 * time.Second

// restPerWork keeps a large copy that cannot be finished, as on a full disk, from taking the host.
const restPerWork = 10

// A retirement is the provider's record of a retired ledger.
type retirement struct {
	staking.Ledger
	End *staking.End `json:"end,omitempty"`
	// Settled means that End is set, or that a successor has launched under rules that recorded none.
	Settled bool `json:"settled,omitempty"`
}

// tell adds to an order what the ledger's node is to know.
func (r *retirement) tell(o *order) {
	if o.Retired, o.Reached, o.Ended = true, r.ReportedHeight, r.End != nil; o.Ended {
		o.Reached = r.End.Height
	}
}

// isSettled reports whether the provider has settled the ledger's last block, so that it needs no more of its validators.
func (r *runner) isSettled() bool {
	record := r.retired.Load()
	return record != nil && record.Settled
}

// retirees sees retired ledgers to their end. It keeps their records and last states, and brings the provider their closings.
type retirees struct {
	Site
	setups   *setups
	fleet    *fleet
	provider *ownProvider
	// changed wakes keepLastStates.
	changed sleep.Bell
}

// readRecord brings a retired ledger's record up to date. Its node hears of the retirement even if the rest cannot be read.
func (r *retirees) readRecord(ctx context.Context, c *client.Client, l *ledger, listed *staking.Ledger) (err error) {
	record := &retirement{Ledger: *listed}
	if l.isSettled() {
		record.End, record.Settled = l.retired.Load().End, true
	} else {
		var lineage client.Answer[staking.Lineage]
		if lineage, err = client.Query(ctx, c.Provider(), staking.LineageQuery, staking.LedgerRequest{ID: listed.ID}); err == nil {
			record.End, record.Settled = lineage.Value.End, lineage.Value.End != nil || lineage.Value.Successor != nil
		}
	}
	r.retire(l, record)
	return err
}

// retire marks a ledger that the provider has retired, and tells its node. The record goes on the disk, since
// after a restart the node and the relay are at work before the provider has been read.
func (r *retirees) retire(l *ledger, record *retirement) {
	if old := l.retired.Swap(record); old == nil || old.ReportedHeight != record.ReportedHeight || old.Settled != record.Settled {
		if err := home.WriteJSON(retiredPath(r.Home, record.ID, recordExtension), record); err != nil {
			l.log.Warn("its retirement could not be noted in the home", "cause", err)
		}
		r.changed.Ring()
	}
	l.tellRetired()
}

// recallRetirement returns the record that retire kept, or nil. One that is damaged comes again from the provider.
func recallRetirement(h home.Home, genesis *chain.Genesis) *retirement {
	record, err := home.ReadJSON[retirement](retiredPath(h, genesis.Ledger, recordExtension))
	if err != nil || record.LaunchTime != genesis.Time || record.Deadline == nil {
		return nil
	}
	return record
}

// keepLastStates keeps a LastState of each retired ledger, until ctx ends.
func (r *retirees) keepLastStates(ctx context.Context) {
	for {
		var again <-chan time.Time
		began := time.Now()
		for _, l := range r.fleet.all() {
			if l.retired.Load() != nil {
				r.keepLastState(ctx, l)
				again = time.After(max(keepEvery, restPerWork*time.Since(began)))
			}
		}
		select {
		case <-again:
		case <-r.changed:
		case <-ctx.Done():
			return
		}
	}
}

// keepLastState warns once of a run of failures. The watch reports a node that is down.
func (r *retirees) keepLastState(ctx context.Context, l *ledger) {
	l.keeping.Lock()
	defer l.keeping.Unlock()
	err := errNotReady
	if l.state().process != nil {
		err = KeepLastState(ctx, r.Home, r.setups.nodeOf(l).API, l.genesis)
	}
	if record := l.retired.Load(); record != nil && record.End != nil {
		if kept, unkept := ReadLastState(r.Home, l.genesis.Domain); unkept == nil && kept.Header.Height > 0 && kept.Header.State == record.End.State {
			err = kept.Publish(r.Home)
		}
	}
	if errors.Is(err, errNotReady) || ctx.Err() != nil {
		return
	}
	if err != nil && !l.keepFails {
		l.log.Warn("the last state of this retired ledger could not be kept", "cause", err)
	}
	l.keepFails = err != nil
}

// vacate keeps the last state of the ledger whose ports a new one is about to take. That can be in the very block of its end.
func (r *retirees) vacate(ctx context.Context, next *chain.Genesis) {
	for _, l := range r.fleet.all() {
		if l.genesis.Slot == next.Slot && l.genesis.ProviderHeight < next.ProviderHeight {
			r.keepLastState(ctx, l)
		}
	}
}
