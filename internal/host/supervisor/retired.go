package supervisor

import (
	"context"
	"errors"
	"slices"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

// A retired ledger's node may still fetch blocks from its peers, so its copy is compared with it this often.
const keepEvery = 2 * time.Second

// restPerWork keeps a large copy that cannot be finished, as on a full disk, from taking the host.
const restPerWork = 10

// retire marks a ledger that the provider has retired, and tells its node. The record goes on the disk, since
// after a restart the node and the relay are at work before the provider has been read.
func (s *supervisor) retire(l *ledger, record *staking.Ledger) {
	l.retiredAt.CompareAndSwap(nil, new(time.Now()))
	if old := l.retired.Swap(record); old == nil || old.ReportedHeight != record.ReportedHeight {
		if err := home.WriteJSON(retiredPath(s.Home, record.ID, recordExtension), record); err != nil {
			l.log.Warn("its retirement could not be noted in the home", "cause", err)
		}
		s.retirements.Ring()
	}
	l.tellRetired()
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
	for {
		var again <-chan time.Time
		began := time.Now()
		for _, l := range s.all() {
			if l.retired.Load() != nil {
				s.keepLastState(ctx, l)
				again = time.After(max(keepEvery, restPerWork*time.Since(began)))
			}
		}
		select {
		case <-again:
		case <-s.retirements:
		case <-ctx.Done():
			return
		}
	}
}

// keepLastState warns once of a run of failures. The watch reports a node that is down.
func (s *supervisor) keepLastState(ctx context.Context, l *ledger) {
	l.keeping.Lock()
	defer l.keeping.Unlock()
	if l.state().process == nil {
		return
	}
	err := KeepLastState(ctx, s.Home, s.nodeOf(l).API, l.genesis)
	if errors.Is(err, errNotReady) || ctx.Err() != nil {
		return
	}
	if err != nil && !l.keepFails {
		l.log.Warn("the last state of this retired ledger could not be kept", "cause", err)
	}
	l.keepFails = err != nil
}

func (s *supervisor) hasClosed(l *ledger) bool { return node.HasTriedToClose(s.nodeOf(l).Dir) }

// noteSuccessors finds the retired ledgers whose closings no longer matter, since a successor has fixed their last block.
func (s *supervisor) noteSuccessors(ctx context.Context, c *client.Client) (failures error) {
	for _, l := range s.all() {
		if l.retired.Load() != nil && !l.takenOver.Load() {
			lineage, err := client.Query(ctx, c.Provider(), staking.LineageQuery, staking.LedgerRequest{ID: l.genesis.Ledger})
			l.takenOver.Store(err == nil && lineage.Value.Successor != nil)
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// isClosingHeard reports whether a validator that stays has shown that it holds a leaver's closings. If none of the
// ledger's last validators stays with its key, a quorum's closings must do: a new key may mean a new host, which runs
// no node of a retired ledger.
func (s *supervisor) isClosingHeard(ctx context.Context, l *ledger, leftBy uint64) bool {
	staying := s.verified.Load()
	if staying == nil || staying.ProviderHeight < leftBy {
		return false
	}
	stays := func(name string) bool {
		_, isMember := staying.Set.ByName(name)
		return isMember
	}
	if slices.ContainsFunc(node.ClosingHolders(s.nodeOf(l).Dir), stays) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	p := l.state().process
	if closed, _ := p.inspect(ctx, question{Topic: closedTopic}); string(closed) != "true" {
		return false
	}
	last, err := p.api.GetValidators(ctx, &harborv1.GetValidatorsRequest{})
	seats, unreadable := api.ParseSet(last.GetValidators())
	return err == nil && unreadable == nil && !slices.ContainsFunc(seats.Members(), func(v chain.Validator) bool {
		_, keepsKey := staying.Set.ByKey(v.Key)
		return keepsKey
	})
}

// vacate keeps the closings and the last state of the ledger whose ports a new one is about to take. That can be in the very
// block of its retirement.
func (s *supervisor) vacate(ctx context.Context, next *chain.Genesis) {
	for _, l := range s.all() {
		if l.genesis.Slot == next.Slot && l.genesis.ProviderHeight < next.ProviderHeight {
			l.awaitClosings(ctx)
			s.keepLastState(ctx, l)
		}
	}
}

// awaitClosings waits as long as an approver would, since a quorum may never close the ledger. After a fresh retirement it
// waits all of that, since a late validator can get the closings only from nodes that still run. After an old one it does
// not wait for a node that is down, or whose program knows no closings.
func (l *ledger) awaitClosings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	if at := l.retiredAt.Load(); at == nil {
		// The launch was read first.
		<-ctx.Done()
	} else {
		sleep.For(ctx, time.Until(at.Add(client.DefaultPatience)))
	}
	for {
		closed, err := l.state().process.inspect(ctx, question{Topic: closedTopic})
		if err != nil || string(closed) == "true" || !sleep.For(ctx, askTimeout/4) {
			return
		}
	}
}
