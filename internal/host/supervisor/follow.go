package supervisor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/sleep"
)

const lookRetry = 2 * time.Second

// follow keeps the supervisor in step with the provider until ctx ends.
func (s *supervisor) follow(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// Each ledger that does not run here yet has a goroutine, so a large first state delays no other.
	underWay := map[chain.LedgerID]sleep.Bell{}
	// So does each retired one that has ever run here, until its last block is settled.
	closing := map[chain.LedgerID]bool{}
	keeper := s.newModuleKeeper()
	tasks.Go(func() { keeper.Run(ctx) })
	for pause := s.lookEvery(); ; {
		select {
		case <-s.changed:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		missing, retired, err := s.look(ctx)
		if s.noteLook(ctx, err); err != nil {
			s.Log.Debug("the provider cannot be read", "cause", err)
			pause = lookRetry
			continue
		}
		pause = s.lookEvery()
		keeper.Changed.Ring()
		for _, id := range retired {
			if genesis, err := s.Home.Genesis(id); err == nil && !closing[id] {
				closing[id] = true
				tasks.Go(func() { s.bringClosings(ctx, genesis) })
			}
		}
		for _, id := range missing {
			if underWay[id] == nil {
				l := &launcher{supervisor: s, id: id, modules: keeper, wake: sleep.NewBell()}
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
func (s *supervisor) noteLook(ctx context.Context, failure error) {
	p := s.all()[0].state().process
	if failure != nil {
		if report := p.ask(ctx); report == nil || !report.CaughtUp || report.Stalled {
			failure = nil
		}
	}
	p.tellUnread(failure != nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread == nil {
		s.unreadSince = time.Now()
	}
	s.unread = failure
}

// lookEvery keeps the profile fresh. The provider's node says when there is anything else to see.
func (s *supervisor) lookEvery() time.Duration {
	trustFor := cmp.Or(chain.Duration(s.trustFor.Load()), s.all()[0].genesis.Settings.TrustFor())
	profile := s.profile.Last()
	// After a standstill, commands wait for the first new block to renew the profile.
	if profile != nil && profile.TooOld() {
		return time.Second
	}
	// After a vote for longer periods, the profile's trust lags.
	if profile != nil && profile.TrustFor != 0 {
		trustFor = min(trustFor, profile.TrustFor)
	}
	return network.RenewEvery(trustFor)
}

// connect returns a client of the validator's own provider node. That node has verified all that
// it serves, so the checkpoint serves however old it is.
func (s *supervisor) connect() (*client.Client, error) {
	profile, err := s.profile.Keep()
	if err != nil {
		return nil, err
	}
	checkpoint := profile.Checkpoint
	if verified := s.verified.Load(); verified != nil && verified.Network == profile.Network {
		checkpoint = checkpoint.Merge(*verified)
	}
	own := s.nodeOf(s.all()[0]).API
	return client.New(client.Profile{Network: profile.Network, Checkpoint: checkpoint, Providers: []string{own}, Origin: profile.Origin}, client.Options{})
}

// look reads the provider, and returns the live ledgers that have no node here, and the retired ones.
func (s *supervisor) look(ctx context.Context) (missing, retired []chain.LedgerID, err error) {
	s.askCheckpoint(ctx)
	c, err := s.connect()
	if err != nil {
		return nil, nil, err
	}
	defer c.Close()
	if !s.mended {
		if err := s.mendGeneses(ctx, c); err != nil {
			return nil, nil, err
		}
		s.mended = true
	}
	// In this order, a validator that has left knows of every ledger that was launched with it.
	self, err := s.self(ctx, c)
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
	s.trustFor.Store(uint64(trust.Value.Most))
	untidy := s.keepRecord(ctx, c, self, ledgers)
	var live []chain.LedgerID
	for _, listed := range ledgers {
		isRetired := listed.State == provider.StateRetired
		if !isRetired && listed.State != provider.StateLaunching {
			live = append(live, listed.ID)
		}
		if isRetired {
			retired = append(retired, listed.ID)
		}
		if l := s.ledger(listed.ID); l != nil && isRetired {
			if err := s.readRetirement(ctx, c, l, &listed); err != nil {
				return nil, nil, err
			}
		} else if l == nil && !isRetired {
			missing = append(missing, listed.ID)
		}
	}
	s.mu.Lock()
	s.live = live
	isGone := (self.Status == provider.StatusLeft || self.Status == provider.StatusBanned) && !self.InSet
	if isGone {
		s.leftBy = max(self.LeftSetAt, 1)
	}
	s.updateRelay()
	s.mu.Unlock()

	untidy = errors.Join(untidy, s.shareAddresses(ctx, c), s.tidyStates(ledgers, listedAt))
	if time.Since(s.tidied) >= s.lookEvery() {
		s.tidied = time.Now()
		untidy = errors.Join(untidy, s.refreshProfile(ctx, c))
	}
	if untidy != nil && ctx.Err() == nil {
		s.Log.Warn("the home could not be kept up to date", "cause", untidy)
	}
	return missing, retired, nil
}

// self returns the provider's record of this validator, which is empty until it has registered.
func (s *supervisor) self(ctx context.Context, c *client.Client) (provider.ValidatorDetail, error) {
	answer, err := client.Query(ctx, c.Provider(), provider.ValidatorQuery, provider.ValidatorName{Validator: s.config.Load().Name})
	if errors.Is(err, app.ErrNotFound) {
		return provider.ValidatorDetail{}, nil
	}
	return answer.Value, err
}
