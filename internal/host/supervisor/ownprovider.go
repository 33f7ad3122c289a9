package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/host/modules"
	"harbor/internal/node"
	"harbor/internal/sleep"
	"harbor/light"
)

// An ownProvider reaches the provider through the validator's own node, and keeps the home's trust in it fresh.
type ownProvider struct {
	Site
	setups  *setups
	fleet   *fleet
	profile *home.ProfileKeeper
	// verified is the newest checkpoint that the provider's node has given.
	verified atomic.Pointer[light.Checkpoint]
	// trustFor is the chain.Duration that the provider's settings allow, or 0 until they have been read.
	trustFor atomic.Uint64
}

// connect returns a client of the validator's own provider node. That node has verified all that
// it serves, so the checkpoint serves however old it is.
func (o *ownProvider) connect() (*client.Client, error) {
	profile, err := o.profile.Keep()
	if err != nil {
		return nil, err
	}
	checkpoint := profile.Checkpoint
	if verified := o.verified.Load(); verified != nil && verified.Network == profile.Network {
		checkpoint = checkpoint.Merge(*verified)
	}
	own := o.setups.nodeOf(o.fleet.all()[0]).API
	return client.New(client.Profile{Network: profile.Network, Checkpoint: checkpoint, Providers: []string{own}, Origin: profile.Origin}, client.Options{})
}

// self returns the provider's record of this validator, which is empty until it has registered.
func (o *ownProvider) self(ctx context.Context, c *client.Client) (provider.ValidatorDetail, error) {
	answer, err := client.Query(ctx, c.Provider(), provider.ValidatorQuery, provider.ValidatorName{Validator: o.setups.config.Load().Name})
	if errors.Is(err, app.ErrNotFound) {
		return provider.ValidatorDetail{}, nil
	}
	return answer.Value, err
}

// published is self, unless the provider's node is down or paused.
func (o *ownProvider) published(ctx context.Context) (provider.Validator, error) {
	c, err := o.connect()
	if err != nil {
		return provider.Validator{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, pausedAfter)
	defer cancel()
	self, err := o.self(ctx, c)
	return self.Validator, err
}

// isKeyOverdue reports whether a consumer's node lacks its key though no update that changes it is on the way.
func (o *ownProvider) isKeyOverdue(ctx context.Context, p *process, report *Report) bool {
	if report == nil || !report.WrongKey {
		return false
	}
	if self, err := o.published(ctx); err != nil || report.ProviderHeight < self.KeySince {
		return false
	}
	// The update may have been applied while the first report was being made.
	report = p.ask(ctx)
	return report != nil && report.WrongKey
}

// sendAsOperator sends an approval or a vote that the configuration has made automatic.
func (o *ownProvider) sendAsOperator(ctx context.Context, c *client.Client, approval chain.Operation) error {
	name, err := o.Home.KeyName(o.setups.config.Load().Operator)
	if err != nil {
		return fmt.Errorf("ready, but auto_approve needs the operator's key: %w", err)
	}
	key, err := o.Home.Key(name)
	if err != nil {
		return err
	}
	tx, err := c.Provider().Sign(ctx, key, client.Draft{Operations: []chain.Operation{approval}})
	if err != nil {
		return err
	}
	receipt, err := c.Provider().Send(ctx, tx)
	if err == nil && !receipt.Succeeded() {
		err = errors.New(receipt.Failure)
	}
	if err != nil {
		return fmt.Errorf("the approval failed: %w", err)
	}
	return nil
}

// lookEvery keeps the profile fresh. The provider's node says when there is anything else to see.
func (o *ownProvider) lookEvery() time.Duration {
	trustFor := cmp.Or(chain.Duration(o.trustFor.Load()), o.fleet.all()[0].genesis.Settings.TrustFor())
	profile := o.profile.Last()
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

func (o *ownProvider) newModuleKeeper() *modules.Keeper {
	return &modules.Keeper{
		Shelf: modules.ShelfOf(o.Home), Log: o.Log, Connect: o.connect, Send: o.sendAsOperator, Changed: sleep.NewBell(),
		MayRun: func() error { return o.setups.config.Load().checkConfinement(o.Home) },
		Validator: func() (string, bool) {
			config := o.setups.config.Load()
			return config.Name, config.ApproveModules
		},
	}
}

// warnOfLate tells the operator of each consumer that will hold up all withdrawals unless it returns or is
// voted out. It returns how long to wait before the next look.
func (o *ownProvider) warnOfLate(ctx context.Context) (pause time.Duration) {
	c, err := o.connect()
	if err != nil {
		return 0
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	ledgers, err := staking.Ledgers(ctx, c.Provider())
	if err != nil {
		return 0
	}
	pause = o.lookEvery()
	for _, listed := range ledgers {
		if advice := listed.Advice(chain.TimeOf(time.Now())); advice != "" {
			pause = max(pause, warnInterval)
			o.Log.Error("WITHDRAWALS AT RISK: "+advice, "ledger", listed.Name)
		}
	}
	return pause
}

// askCheckpoint learns the set that the provider's node has verified. A node that has started from a snapshot
// may hold no headers by which to get there from the profile's. The question goes over the node's link, since
// any program could be listening at its API's port.
func (o *ownProvider) askCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	data, err := o.fleet.all()[0].state().process.inspect(ctx, question{Topic: checkpointTopic})
	// Without an answer, the last checkpoint has to do.
	if checkpoint := new(light.Checkpoint); err == nil && json.Unmarshal(data, checkpoint) == nil && checkpoint.Set != nil {
		o.verified.Store(checkpoint)
	}
}

// CheckpointOf returns what a node of the provider has verified. It runs in that node's process.
func CheckpointOf(running *node.Node) (light.Checkpoint, error) {
	head, version, err := running.Service().Pin()
	if err != nil {
		return light.Checkpoint{}, err
	}
	version.Release()
	if head.Header == nil {
		return light.CheckpointOf(running.Service().Genesis())
	}
	return light.Checkpoint{Network: head.Domain.Network, ProviderHeight: head.Header.ProviderHeight, Time: head.Time, Set: head.Signers}, nil
}

// refreshProfile keeps the operator's commands, and a node that loses its disk, able to find and
// trust the network however long ago the home joined it.
func (o *ownProvider) refreshProfile(ctx context.Context, c *client.Client) error {
	published, err := network.PublishedURLs(ctx, c.Provider())
	if err != nil {
		return err
	}
	fitTrust, err := network.FollowPeriods(ctx, c.Provider())
	if err != nil {
		return err
	}
	learned := c.Profile()
	// An alteration shows only against the checkpoint that was last read.
	defer o.profile.Check()
	var dispute error
	err = o.Home.EditProfileFrom(learned.Origin, func(stored *client.Profile) {
		if dispute = o.checkHistory(ctx, stored.Checkpoint); dispute != nil {
			return
		}
		stored.MergeProven(learned)
		fitTrust(stored)
		stored.Providers = slices.Compact(slices.Sorted(slices.Values(append(published, learned.Providers...))))
	})
	return cmp.Or(err, dispute)
}

// checkHistory keeps a node on a false history from undoing the join that is to bring it back. Such a node
// stops, perhaps before it has answered.
func (o *ownProvider) checkHistory(ctx context.Context, stored light.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	objection, err := o.fleet.all()[0].state().process.inspect(ctx, question{Topic: historyTopic, Height: stored.ProviderHeight, Set: stored.Set.Hash()})
	if len(objection) > 0 {
		return errors.New(string(objection))
	}
	return err
}
