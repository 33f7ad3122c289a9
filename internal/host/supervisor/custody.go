package supervisor

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/network"
	"harbor/internal/sleep"
)

// Every validator holds the state at a retired ledger's recorded end, and has its node of the provider serve it. It comes
// from the validator's own node if that can give it, and otherwise from the others. The end's hash proves it.

// restPerWork keeps a large copy that cannot be finished, as on a full disk, from taking the host.
const restPerWork = 10

// checkEvery is how often the copy is read through, besides at a start. Nothing else may read it for years.
const checkEvery = 24 * time.Hour

// custody is how a host stands with a retired ledger's last state.
type custody struct {
	// changed is rung when the provider's record of the ledger has changed.
	changed sleep.Bell
	// isAdopted is set from the ledger's arrival on a new host until the first attempt to get the state has ended.
	isAdopted atomic.Bool
	// lack is why attempts keep failing.
	lack atomic.Pointer[string]
	// isPassedOn means that validators in the set serve it, and the last block. Only one that has left asks.
	isPassedOn atomic.Bool
	// uncopied is why the host's own node gave no copy, and copyAt when to ask it again. Only keep uses these three.
	uncopied  error
	checkedAt time.Time
	copyAt    time.Time
}

// keep sees to a retired ledger's last state, and to the start of a node that waits for it, until ctx ends.
func (r *retirees) keep(ctx context.Context, id chain.LedgerID) {
	for pause, isSecured := keepEvery, false; ; {
		l := r.fleet.ledger(id)
		record := l.retired.Load()
		err := r.secure(ctx, l, record)
		if ctx.Err() != nil {
			return
		}
		// Until a successor runs, the state is the only record of who owns the ledger's funds.
		if err == nil || record.End == nil || record.Succeeded || l.isElsewhere() {
			l.lack.Store(nil)
		} else if pause > keepEvery && l.lack.Swap(new(err.Error())) == nil {
			l.log.Warn("this host lacks the last state of a retired ledger", "cause", err)
		}
		if pause = min(2*pause, longestDelay); err == nil || record.End == nil {
			pause = keepEvery
		}
		if l.endWait(); err == nil && record.End != nil && !isSecured {
			isSecured = true
			l.retryNow()
		}
		l.isAdopted.Store(false)
		r.fleet.introduceLodgers()
		if r.outlook.hasLeft() && record.needsCustody() && !l.isPassedOn.Load() {
			l.isPassedOn.Store(r.isServedBySet(ctx, l.genesis, record))
		}
		select {
		case <-time.After(pause):
		case <-l.changed:
		case <-ctx.Done():
			return
		}
	}
}

// secure gets what a retired ledger's node starts from, and the last state.
func (r *retirees) secure(ctx context.Context, l *ledger, record *retirement) (err error) {
	genesis, end := l.genesis, record.End
	if end != nil && time.Since(l.checkedAt) >= checkEvery {
		l.checkedAt = time.Now()
		own := retiredPath(r.Home, genesis.Ledger, snapshotExtension)
		if damage := errors.Join(setAsideIfDamaged(own), setAsideIfDamaged(publishedPath(r.Home, end.State))); damage != nil {
			l.log.Warn("the copy of this retired ledger's last state is damaged, and is made again", "cause", damage)
		}
	}
	if !r.Home.HasState(genesis.FirstState) {
		err = r.withSet(ctx, genesis, func(holders, _ *client.Ledger) error {
			return network.FetchState(ctx, r.Home, holders, genesis.FirstState, network.LongestState)
		})
		if err != nil && r.replaceStateFromPeers(ctx, genesis) == nil {
			err = nil
		}
		l.endWait()
	}
	switch {
	case end == nil:
		return r.copyFromNode(ctx, l)
	case end.Height == 0:
		return errors.Join(err, noteNoBlocks(r.Home, genesis.Ledger))
	case isPublished(r.Home, end.State):
		return nil
	}
	err = r.copyFromNode(ctx, l)
	if kept, unkept := ReadLastState(r.Home, genesis.Domain); unkept == nil && kept.isAt(end) {
		return kept.Publish(r.Home)
	}
	// A takeover's record proves no state.
	if end.State == (chain.Hash{}) {
		return err
	}
	unfetched := r.withSet(ctx, genesis, func(holders, nodes *client.Ledger) error { return publishFromOthers(ctx, r.Home, end, holders, nodes) })
	if unfetched == nil {
		return nil
	}
	return errors.Join(err, unfetched)
}

// copyFromNode rests after a failure.
func (r *retirees) copyFromNode(ctx context.Context, l *ledger) error {
	if l.state().process == nil {
		return errNotReady
	}
	if time.Now().After(l.copyAt) {
		began := time.Now()
		l.uncopied = KeepLastState(ctx, r.Home, r.setups.nodeOf(l).API, l.genesis)
		if l.uncopied != nil && !errors.Is(l.uncopied, errNotReady) {
			l.copyAt = time.Now().Add(restPerWork * time.Since(began))
		}
	}
	return l.uncopied
}

// withSet gives the provider's nodes, and a ledger's, at the validators in the set.
func (r *retirees) withSet(ctx context.Context, genesis *chain.Genesis, use func(holders, nodes *client.Ledger) error) error {
	c, err := r.provider.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	urls, err := client.PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	if len(urls) == 0 {
		return errNoPublishedAPI
	}
	profile := c.Profile()
	set, err := client.New(client.Profile{Network: profile.Network, Checkpoint: profile.Checkpoint, Providers: urls}, client.Options{})
	if err != nil {
		return err
	}
	defer set.Close()
	return use(set.Provider(), set.Open(genesis.Name, genesis.Ledger, genesis.Slot))
}

var errNoPublishedAPI = errors.New("no validator in the set publishes an API")

// isServedBySet is true also if nobody can be asked, since a leaver would otherwise wait for ever.
func (r *retirees) isServedBySet(ctx context.Context, genesis *chain.Genesis, record *retirement) (isServed bool) {
	hasLastBlock := func(s *client.Status) bool { return s.Height >= record.End.Height }
	servesState := func(url string) bool {
		ctx, cancel := context.WithTimeout(ctx, pausedAfter)
		defer cancel()
		stream, err := api.Dial(r.fleet.http, url).GetFirstState(ctx, &harborv1.GetFirstStateRequest{Root: record.End.State.String()})
		return err == nil && stream.Receive()
	}
	err := r.withSet(ctx, genesis, func(holders, nodes *client.Ledger) error {
		answers, _ := nodes.Survey(ctx)
		isServed = (record.End.Height == 0 || slices.ContainsFunc(answers, hasLastBlock)) && slices.ContainsFunc(holders.Nodes(), servesState)
		return nil
	})
	return isServed || errors.Is(err, errNoPublishedAPI)
}

// needsCustody reports whether the ledger's funds rest on a copy of its last state.
func (r *retirement) needsCustody() bool { return r != nil && r.End != nil && !r.Succeeded }

// mayHoldOnlyCopy is for a validator that has left. report is that of its node, which may hold the state until it says otherwise.
func (r *retirees) mayHoldOnlyCopy(l *ledger, report *Report) bool {
	record, state := l.retired.Load(), l.state()
	if !record.needsCustody() || l.isPassedOn.Load() {
		return false
	}
	switch end := record.End; {
	case end.Height == 0:
		return r.Home.HasState(end.State)
	case isPublished(r.Home, end.State):
		return true
	case report != nil:
		return report.Height >= end.Height
	}
	stored, _ := os.ReadDir(r.setups.nodeOf(l).Dir)
	return len(stored) > 0 && !state.failing() && !l.isElsewhere()
}
