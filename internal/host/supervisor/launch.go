package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/network"
	"harbor/internal/host/modules"
	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

const (
	// A launcher hands its first state over just after the launch is saved, so the first tries are close.
	firstLaunchRetry   = 200 * time.Millisecond
	longestLaunchRetry = time.Minute
	// maxChecks bounds the first states in transit or being checked, since anyone may propose a launch.
	maxChecks = 2
)

// A launcher takes one ledger from its proposal to a running node.
type launcher struct {
	*tracker
	id      chain.LedgerID
	wake    sleep.Bell
	modules *modules.Keeper
	// name is the ledger's, once known. verdict is that on its first state, once checked.
	name    string
	checked bool
	verdict error
	// found is what that first state holds.
	found    firststate.Summary
	launched bool
}

func (l *launcher) run(ctx context.Context) {
	defer l.note("")
	for retry := firstLaunchRetry; ctx.Err() == nil; {
		done, err := l.advance(ctx)
		if done {
			return
		}
		var again <-chan time.Time
		if err != nil {
			l.note(err.Error())
			again, retry = time.After(retry), min(retry*3/2, longestLaunchRetry)
		}
		select {
		case <-l.wake:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// note records where the launch stands, for `validator status`. Nothing means that it is over.
func (l *launcher) note(step string) {
	if l.outlook.noteLaunch(Launch{Ledger: l.name, ID: l.id, Step: step}) {
		l.Log.Info("launch", "ledger", l.name, "step", step)
	}
}

func (l *launcher) advance(ctx context.Context) (done bool, _ error) {
	c, err := l.provider.connect()
	if err != nil {
		return false, err
	}
	defer c.Close()
	answer, err := client.Query(ctx, c.Provider(), provider.LedgerDetailQuery, provider.LedgerRequest{ID: l.id})
	listed := &answer.Value
	switch {
	case errors.Is(err, app.ErrNotFound), listed.State == provider.StateRetired, l.fleet.ledger(l.id) != nil:
		return true, nil
	case err != nil:
		return false, err
	}
	if l.name = listed.Name; listed.State == provider.StateLaunching {
		return false, l.consider(ctx, c, listed)
	}
	// Only once, so that the cause of a failure stays in the status while the start is tried again.
	if !l.launched {
		l.launched = true
		l.note("launched; its node waits for its first state, or for the ports of a retired ledger")
	}
	err = l.start(ctx, c, &listed.Ledger)
	return err == nil, err
}

// consider gets ready for a ledger that awaits approval, and approves it if that is configured.
func (l *launcher) consider(ctx context.Context, c *client.Client, listed *provider.LedgerDetail) error {
	module, isModule := listed.Module()
	if !isModule {
		if err := l.fleet.checkInstalled(ctx, NeedOf(listed)); err != nil {
			return err
		}
	}
	byHand := fmt.Sprintf("see `harbor consumer show %s`, and approve it with `harbor consumer approve %[1]s --id %d`", listed.Name, l.id)
	if listed.FirstStateBytes > firststate.MaxBytes {
		if listed.Succession != (chain.Succession{}) {
			l.note("its first state is too large to fetch before the launch, and is compared with your own export; " + byHand)
			return nil
		}
		l.note("its first state is too large to fetch before the launch, so get the file from its launcher; " + byHand + " and --state")
		return nil
	}
	config := l.setups.config.Load()
	approves := config.AutoApprove && !isModule || config.ApproveModules && isModule
	// Nobody has agreed to hold more than the default, or to hand a retired ledger's holdings to the first who asks.
	automatic := approves && listed.StateTerms.LimitMiB <= chain.DefaultStateLimitMiB && listed.Succession == chain.Succession{}
	place := l.states.room.Load().Places[listed.FirstState]
	if place.Bytes < int64(listed.FirstStateBytes) || place.Large && !place.Approved && !automatic && !l.Home.HasState(listed.FirstState) {
		l.note("its first state is not fetched before approval, for lack of room; " + byHand)
		return nil
	}
	if err := l.checkState(ctx, c, &listed.Ledger); err != nil {
		return err
	}
	if err := l.found.CheckLaunch(listed.Succession); err != nil {
		return err
	}
	switch self, err := l.provider.self(ctx, c); {
	case err != nil:
		return err
	case slices.Contains(listed.Approvals, config.Name):
		l.note("approved, and waiting for a quorum")
	case !self.InSet:
		l.note("ready, and waiting for the validators in the set")
	case !automatic:
		l.note("ready; " + byHand)
	default:
		if isModule {
			if err := l.modules.Try(ctx, c, &listed.Ledger, module); err != nil {
				return err
			}
		}
		if err := l.provider.sendAsOperator(ctx, c, provider.Approve.With(provider.Approval{Validator: config.Name, Ledger: l.id})); err != nil {
			return err
		}
		l.wake.Ring()
	}
	return nil
}

func (l *launcher) checkState(ctx context.Context, c *client.Client, listed *provider.Ledger) error {
	// A file that lost its place for a while is fetched again.
	if l.checked && (l.verdict != nil || l.Home.HasState(listed.FirstState)) {
		return l.verdict
	}
	if err := l.checks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.checks.Release(1)
	if err := l.fetchState(ctx, c, listed); err != nil {
		return err
	}
	path := l.Home.StatePath(listed.FirstState)
	found, err := disk.Read(path, func(file io.ReaderAt, size int64) (firststate.Summary, error) {
		// A file that could not be opened has no verdict yet, and is tried again.
		l.checked = true
		return firststate.Inspect(file, size)
	})
	if l.verdict, l.found = err, found; err == nil && found.Root != listed.FirstState {
		l.verdict = fmt.Errorf("%s is not the first state that it names", path)
	}
	return l.verdict
}

// fetchState first asks those who have approved, since they must hold it. One of them must not keep it from the others.
func (l *launcher) fetchState(ctx context.Context, c *client.Client, listed *provider.Ledger) error {
	if l.Home.HasState(listed.FirstState) {
		return nil
	}
	limit := int64(min(listed.FirstStateBytes, firststate.MaxBytes))
	if listed.State != provider.StateLaunching {
		// A quorum has approved it, whatever size its launch gave.
		limit = network.LongestState
	}
	approvers, err := network.PublishedURLs(ctx, c.Provider(), listed.Approvals...)
	if err != nil {
		return err
	}
	all, err := network.PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	if err = network.FetchState(ctx, l.Home, c.Provider().AtFirst(approvers, all), listed.FirstState, limit); err == nil {
		return nil
	}
	l.Log.Debug("no validator served the first state", "ledger", l.name, "cause", err)
	return errors.New("waiting for a validator that has its first state")
}

// start runs the node of a ledger that has launched, whether or not this validator approved it.
func (l *launcher) start(ctx context.Context, c *client.Client, listed *provider.Ledger) error {
	genesis, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: l.id})
	if err != nil {
		return err
	}
	if err := l.fetchState(ctx, c, listed); err != nil && (Site{Home: l.Home, Log: l.Log}).replaceStateFromPeers(ctx, genesis.Value) != nil {
		return err
	}
	if err := l.Home.SaveGenesis(genesis.Value); err != nil {
		return err
	}
	l.Log.Info("starting the node of a new ledger", "ledger", l.name, "application", listed.Terms.Application)
	l.starter.add(false, genesis.Value)
	return nil
}
