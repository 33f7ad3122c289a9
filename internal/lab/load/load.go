// Package load sends open-loop traffic to a network and times it.
//
// Send times are planned before the run and never wait for the ledger, so a stall shows as long
// waits and not as less traffic. A wait runs from the planned time to the verified receipt.
// Transactions go through package client, so retries and verification are those that a user gets.
package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/history"
	"harbor/internal/lab/usage"
	"harbor/internal/sleep"
)

// MaxRate bounds one process's transactions a second on one ledger.
const MaxRate = 1_000_000

// A Target is one ledger to load. It has at least one node, and all of them take transactions.
type Target struct {
	Ledger *client.Ledger
	Terms  chain.Terms
	// Accounts send the transactions.
	Accounts *Accounts
	// Rate is the transactions a second of all shares together.
	Rate float64
}

// A Config describes a load.
type Config struct {
	Targets []Target
	Traffic
	// Validators take the provider's stake changes. Without any, it is sent payments alone.
	Validators []string
	// Transfers is the share of each ledger's transactions that send funds to another target.
	Transfers chain.Fraction
	Seed      uint64
	// Signers is empty, BySession, ByTwoKeys or ByPasskey.
	Signers string
	// Start is the first planned send time. If it is zero, that is at once.
	Start    time.Time
	Duration time.Duration
	Climb
	// This process sends every Shares-th transaction, from the one numbered Share.
	Share, Shares int
	// Lifetime is how long after its planned time a transaction expires, and Drain how long the load
	// waits for receipts after the last planned time.
	Lifetime, Drain time.Duration
	// Impatient gives up on a transaction that two nodes refuse, where a user would try again.
	Impatient bool
	// SingleCalls gives each transaction a call of its own, as phones do, in place of a stream to each node.
	SingleCalls bool
	History     *history.Writer
}

// DefaultConfig has all but the targets and the seed.
func DefaultConfig() Config {
	return Config{Duration: time.Minute, Shares: 1, Lifetime: time.Minute, Drain: 30 * time.Second, Climb: Climb{Bound: 1500 * time.Millisecond}}
}

// Check refuses a load that could not run.
func (c *Config) Check() error {
	switch {
	case c.Duration <= 0:
		return errors.New("the duration must be above zero, as in --duration 60s")
	case c.NewPayees+c.OnePayee > chain.Whole:
		return errors.New("new payees and the one payee cannot take more than all payments")
	case c.Shares < 1 || c.Share < 0 || c.Share >= c.Shares:
		return fmt.Errorf("share %d of %d does not exist; count shares from 0", c.Share, c.Shares)
	case !slices.Contains([]string{"", BySession, ByTwoKeys, ByPasskey}, c.Signers):
		return fmt.Errorf("the signers are %s, %s or %s", BySession, ByTwoKeys, ByPasskey)
	case c.Signers == BySession && c.Transfers > 0:
		return errors.New("the sessions have no budget for other ledgers' currencies, so they send no transfers")
	case c.Lifetime <= 0 || c.Lifetime >= chain.MaxTxLifetime.Std():
		return fmt.Errorf("the lifetime must be above zero and under %v", chain.MaxTxLifetime)
	case !c.Start.IsZero() && time.Since(c.Start) > 0:
		return fmt.Errorf("the start time passed %v ago; choose a later one", time.Since(c.Start).Round(time.Millisecond))
	}
	for _, target := range c.Targets {
		if usable := target.Rate > 0 && target.Rate*c.peak() <= MaxRate*float64(c.Shares); !usable {
			return fmt.Errorf("the rate of %s must be above 0 and at most %d a second", target.Ledger.Name(), MaxRate)
		}
	}
	return c.checkClimb()
}

// A Run is a load under way.
type Run struct {
	config  Config
	drivers []*driver
	summary figures.Summary
	// keyrings is nil unless the configuration has Signers.
	keyrings map[chain.Address]keyring
	// end is the end of the plan in Unix nanoseconds. Stop brings it forward.
	end atomic.Int64
	// staked is the newest provider block in which the load changed a validator's power.
	staked atomic.Uint64
	// planning holds the goroutines that send, and watching those that only look on.
	planning, watching sync.WaitGroup
	// started is closed once drivers is complete.
	started chan struct{}
	// busyBefore is the processor time that the process had used before the load.
	busyBefore time.Duration
	ctx        context.Context
	cancel     context.CancelFunc
}

const (
	// headStart lets the signers get ahead of the plan.
	headStart = 300 * time.Millisecond
	// stakeGrace is how long after the last receipt consumers are watched for the last stake change.
	stakeGrace = 10 * time.Second
	pollEvery  = 20 * time.Millisecond
)

// Start begins a load. The caller must call Wait. Ending ctx abandons what is in flight.
func Start(ctx context.Context, config Config) (*Run, error) {
	var keyrings map[chain.Address]keyring
	err := config.Check()
	if err == nil && config.Signers != "" {
		keyrings, err = config.enrol(ctx)
	}
	if err != nil {
		return nil, err
	}
	config.prepare(ctx)
	r := &Run{config: config, keyrings: keyrings, busyBefore: usage.OwnProcessorTime(), started: make(chan struct{}), summary: figures.Summary{
		Seed: config.Seed, Merged: 1, Shares: uint64(config.Shares), Start: chain.TimeOf(config.Start),
		Steps: config.plannedSteps(), BoundMs: uint64(config.Bound.Milliseconds()),
	}}
	r.end.Store(config.Start.Add(config.Duration).UnixNano())
	r.ctx, r.cancel = context.WithCancel(ctx)
	http := api.NewHTTPClient()
	context.AfterFunc(r.ctx, http.CloseIdleConnections)
	for _, target := range config.Targets {
		r.drivers = append(r.drivers, startDriver(r, target, http))
	}
	close(r.started)
	if len(config.Steps) > 0 {
		r.watching.Go(r.stopOnceBroken)
	}
	return r, nil
}

// prepare derives the keys that the load will probably use, as far as its start allows, and fixes that start.
func (c *Config) prepare(ctx context.Context) {
	if !c.Start.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, c.Start.Add(-headStart))
		defer cancel()
	}
	for _, target := range c.Targets {
		if rate := target.Rate * c.peak() / float64(c.Shares); rate*float64(len(c.Targets)) > keyringRate {
			target.Accounts.deriveAhead(ctx, int(min(rate*c.Duration.Seconds()*float64(len(c.Targets)), mostKept)))
		}
	}
	if c.Start.IsZero() {
		c.Start = time.Now().Add(headStart)
		if len(c.Steps) > 0 {
			// The figures are kept by whole seconds.
			c.Start = c.Start.Truncate(time.Second).Add(time.Second)
		}
	}
}

// Stop ends the plan now. What is in flight is still waited for.
func (r *Run) Stop() { r.end.Store(min(r.end.Load(), time.Now().UnixNano())) }

func (r *Run) endTime() time.Time { return time.Unix(0, r.end.Load()) }

// Wait returns the measurements once every transaction has an outcome or the drain is over.
func (r *Run) Wait() *figures.Summary {
	r.planning.Wait()
	sleep.For(r.ctx, time.Until(r.endTime()))
	r.Stop()
	r.await(r.endTime().Add(r.config.Drain), func(d *driver) bool { return d.inFlight.Load() == 0 })
	r.await(time.Now().Add(min(stakeGrace, r.config.Drain)), func(d *driver) bool { return d.signsWith(r.staked.Load()) })
	r.await(r.endTime().Add(r.config.Drain), (*driver).awaitsNoTransfer)
	r.cancel()
	for _, d := range r.drivers {
		for _, sender := range d.senders {
			sender.Close()
		}
	}
	r.watching.Wait()
	for _, d := range r.drivers {
		d.sumTransfers(&r.summary)
	}
	r.summary.BusyMs = uint64((usage.OwnProcessorTime() - r.busyBefore).Milliseconds())
	r.summary.End = max(chain.TimeOf(r.endTime()), r.summary.Start)
	return &r.summary
}

func (r *Run) await(deadline time.Time, done func(*driver) bool) {
	for _, d := range r.drivers {
		for !done(d) {
			if time.Now().After(deadline) || !sleep.For(r.ctx, pollEvery) {
				return
			}
		}
	}
}
