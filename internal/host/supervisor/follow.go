package supervisor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

const lookRetry = 2 * time.Second

// A tracker reads the provider, and sets off whatever that calls for: a launch, a retirement or a repair.
type tracker struct {
	common
	retirees *retirees
	starter  *starter
	checks   *semaphore.Weighted
	// tidied is when follow last brought the home's profile up to date.
	tidied time.Time
	// mended is whether follow has checked the home's geneses.
	mended bool
}

// follow keeps the supervisor in step with the provider until ctx ends.
func (t *tracker) follow(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// Each ledger that does not run here yet has a goroutine, so a large first state delays no other.
	underWay := map[chain.LedgerID]sleep.Bell{}
	// So does each retired one.
	kept := map[chain.LedgerID]bool{}
	keeper := t.provider.newModuleKeeper()
	tasks.Go(func() { keeper.Run(ctx) })
	for pause := t.provider.lookEvery(); ; {
		select {
		case <-t.changed:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		missing, retired, err := t.look(ctx)
		if t.noteLook(ctx, err); err != nil {
			t.Log.Debug("the provider cannot be read", "cause", err)
			pause = lookRetry
			continue
		}
		pause = t.provider.lookEvery()
		keeper.Changed.Ring()
		for _, id := range retired {
			if l := t.fleet.ledger(id); !kept[id] {
				kept[id] = true
				tasks.Go(func() { t.retirees.bringClosings(ctx, l.genesis) })
				tasks.Go(func() { t.retirees.keep(ctx, id) })
			}
		}
		for _, id := range missing {
			if underWay[id] == nil {
				l := &launcher{tracker: t, id: id, modules: keeper, wake: sleep.NewBell()}
				underWay[id] = l.wake
				tasks.Go(func() { l.run(ctx) })
			}
		}
		for id, wake := range underWay {
			if wake.Ring(); !slices.Contains(missing, id) {
				delete(underWay, id)
			}
		}
	}
}

// noteLook keeps a failure for the status. One that the provider's node explains, by being down or behind, shows there already.
func (t *tracker) noteLook(ctx context.Context, failure error) {
	p := t.fleet.all()[0].state().process
	if failure != nil {
		if report := p.ask(ctx); report == nil || !report.CaughtUp || report.Stalled {
			failure = nil
		}
	}
	p.tellUnread(failure != nil)
	t.outlook.noteUnread(failure)
}

// look reads the provider, and returns the live ledgers that have no node here, and the retired ones.
func (t *tracker) look(ctx context.Context) (missing, retired []chain.LedgerID, err error) {
	t.provider.askCheckpoint(ctx)
	c, err := t.provider.connect()
	if err != nil {
		return nil, nil, err
	}
	defer c.Close()
	if !t.mended {
		if err := t.mendGeneses(ctx, c); err != nil {
			return nil, nil, err
		}
		t.mended = true
	}
	// In this order, a validator that has left knows of every ledger that was launched with it.
	self, err := t.provider.self(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	listedAt := time.Now()
	ledgers, err := staking.Ledgers(ctx, c.Provider())
	if err != nil {
		return nil, nil, err
	}
	trust, err := client.Query(ctx, c.Provider(), provider.TrustQuery, struct{}{})
	if err != nil {
		return nil, nil, err
	}
	t.provider.trustFor.Store(uint64(trust.Value.Most))
	untidy := t.outlook.keepRecord(ctx, c, self, ledgers)
	var live []chain.LedgerID
	for _, listed := range ledgers {
		isRetired := listed.State == provider.StateRetired
		if !isRetired && listed.State != provider.StateLaunching {
			live = append(live, listed.ID)
		}
		if isRetired {
			retired = append(retired, listed.ID)
		}
		switch isListed := t.fleet.ledger(listed.ID) != nil; {
		case isRetired && isListed:
			err = t.retirees.readRecord(ctx, c, t.fleet.ledger(listed.ID), &listed)
		case isRetired:
			err = t.adopt(ctx, c, &listed)
		case !isListed:
			missing = append(missing, listed.ID)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	t.fleet.refreshRelay()
	t.outlook.noteLive(live, &self)

	untidy = errors.Join(untidy, t.shareAddresses(ctx, c), t.states.tidy(ledgers, listedAt))
	if time.Since(t.tidied) >= t.provider.lookEvery() {
		t.tidied = time.Now()
		untidy = errors.Join(untidy, t.provider.refreshProfile(ctx, c))
	}
	if untidy != nil && ctx.Err() == nil {
		t.Log.Warn("the home could not be kept up to date", "cause", untidy)
	}
	return missing, retired, nil
}

// shareAddresses tells the consumers' nodes where their validators are now. A halted consumer cannot learn of a
// move by itself, since the update that says so needs a quorum at the old addresses.
func (t *tracker) shareAddresses(ctx context.Context, c *client.Client) error {
	newest, err := c.Provider().Header(ctx, 0)
	if err != nil {
		return err
	}
	validators, err := staking.Validators(ctx, c.Provider())
	if err != nil {
		return err
	}
	addresses := map[string]string{}
	for _, v := range validators {
		// One that has left may still be in a consumer's set, until the horizon passes its exit.
		if v.InSet || v.LeftSetAt > newest.Header.MaturedThrough {
			addresses[v.Name] = v.Address
		}
	}
	t.outlook.addresses.Store(&addresses)
	for _, l := range t.fleet.all() {
		t.outlook.locate(l, l.state().process)
	}
	return nil
}

// mendGeneses holds each consumer's genesis in the home to the provider's record, and starts the nodes of
// those that differed. A file from before there were checksums can be told from a damaged one in no other way.
func (t *tracker) mendGeneses(ctx context.Context, c *client.Client) error {
	ids, err := t.Home.ConsumerIDs()
	if err != nil {
		return err
	}
	var mended []*chain.Genesis
	defer func() { t.starter.add(false, mended...) }()
	for _, id := range ids {
		answer, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: id})
		if errors.Is(err, app.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if kept, err := t.Home.Genesis(id); err == nil && kept.Hash() == answer.Value.Hash() {
			continue
		}
		if err := t.Home.SaveGenesis(answer.Value); err != nil {
			return err
		}
		t.Log.Warn("a damaged genesis was fetched again from the provider", "ledger", answer.Value.Name)
		mended = append(mended, answer.Value)
	}
	return nil
}
