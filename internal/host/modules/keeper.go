package modules

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/node/waitingroom"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/sleep"
)

// An owner hands its module over just after its proposal is saved, so the first tries are close.
const firstRetry, longestRetry = 200 * time.Millisecond, time.Minute

// recheckEvery is how often one of the kept files is read again. A bad sector changes no file's time.
const recheckEvery = 15 * time.Second

// A Keeper holds a validator's copy of every module that the provider lists, so that none depends on one machine.
//
// Compiling a module runs its code. So a keeper compiles only what this validator or over a third of the power has
// approved, and a stranger's launch costs it nothing but a download.
type Keeper struct {
	Shelf shelf.Shelf
	Log   *slog.Logger
	// Connect reaches the validator's own node of the provider.
	Connect func() (*client.Client, error)
	// Validator returns the validator's name, and whether it votes for upgrades unasked.
	Validator func() (name string, approves bool)
	// Send sends an operation to the provider in the operator's name.
	Send func(context.Context, *client.Client, chain.Operation) error
	// MayRun returns why this host runs no builder's code.
	MayRun func() error
	// Changed is rung when the provider's Summary may have changed.
	Changed sleep.Bell

	// sound has the time of each file that the keeper has checked, which spares it hashing them all at every look.
	sound map[chain.Hash]time.Time
	// unchecked are those that have yet to be read again in this round.
	unchecked []chain.Hash
	// trying lets one stranger's module be compiled at a time, and guards refused.
	trying  sync.Mutex
	refused map[trial]error
}

type trial struct {
	application string
	module      chain.Module
}

// Summary changes whenever a block of the provider gives keepers more to do than its list of ledgers shows.
func Summary(v *app.View, set *chain.Set) (text []byte) {
	for _, r := range ledgers.Consumers(v) {
		text = fmt.Appendln(text, r.Custody(v).Proposals)
	}
	for _, tally := range votes.Open(v, set) {
		if tally.Motion.Proposal() > 0 {
			text = fmt.Appendln(text, tally.ID, len(tally.Voters))
		}
	}
	return text
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.sound = map[chain.Hash]time.Time{}
	var again <-chan time.Time
	recheck := time.Tick(recheckEvery)
	for retry := firstRetry; ; {
		select {
		case <-recheck:
			if k.isNextFileSound() {
				continue
			}
		case <-k.Changed:
			retry = firstRetry
		case <-again:
			retry = min(retry*2, longestRetry)
		case <-ctx.Done():
			return
		}
		again = nil
		if err := k.look(ctx); err != nil {
			if again = time.After(retry); retry == longestRetry {
				k.Log.Warn("some modules are not at hand", "cause", err)
			}
		}
	}
}

// isNextFileSound reads one kept module, and has the next look fetch it again if it is not.
func (k *Keeper) isNextFileSound() bool {
	if len(k.unchecked) == 0 {
		k.unchecked = slices.Collect(maps.Keys(k.sound))
	}
	if len(k.unchecked) == 0 {
		return true
	}
	hash := k.unchecked[0]
	k.unchecked = k.unchecked[1:]
	file, err := k.Shelf.OpenSound(hash)
	if err != nil {
		k.Log.Warn("fetching a module again", "cause", err)
		delete(k.sound, hash)
		return false
	}
	return file.Close() == nil
}

// source asks the validators that the provider now lists, and first those who have approved.
func (k *Keeper) source(c *client.Client, approvers []string) Source {
	return Source{k.Shelf, func(ctx context.Context, hash chain.Hash) ([]byte, error) {
		first, err := client.PublishedURLs(ctx, c.Provider(), approvers...)
		if err != nil {
			return nil, err
		}
		all, err := client.PublishedURLs(ctx, c.Provider())
		if err != nil {
			return nil, err
		}
		return c.Provider().AtFirst(first, all).GetModule(ctx, hash)
	}}
}

// Try is Source.Try, and remembers a refusal.
func (k *Keeper) Try(ctx context.Context, c *client.Client, l *provider.Ledger, module chain.Module) error {
	if err := k.MayRun(); err != nil {
		return err
	}
	source := k.source(c, l.Approvals)
	// A module that nobody serves must not hold up the others.
	if _, err := source.Get(ctx, module.Hash); err != nil {
		return err
	}
	k.trying.Lock()
	defer k.trying.Unlock()
	key := trial{l.Terms.Application, module}
	if refusal := k.refused[key]; refusal != nil {
		return refusal
	}
	err := source.Try(ctx, key.application, module)
	if sandbox.IsRefusal(err) {
		// No more than that can wait at once, so some of these have lapsed.
		if k.refused == nil || len(k.refused) > ledgers.MaxPending+chain.MaxLedgers {
			k.refused = map[trial]error{}
		}
		k.refused[key] = err
	}
	return err
}

// List returns every ledger that has a module, or the proposal of one.
func List(ctx context.Context, c *client.Client) (listed []provider.ModuleLedger, err error) {
	err = client.QueryPages(ctx, c.Provider(), provider.ModulesQuery, provider.LedgersRequest{}, func(page client.Answer[provider.ModuleList]) *provider.LedgersRequest {
		listed = append(listed, page.Value.Ledgers...)
		return page.Value.Next
	})
	return listed, err
}

// look goes through the provider's list once. A failure with one module stops no other.
func (k *Keeper) look(ctx context.Context) error {
	c, err := k.Connect()
	if err != nil {
		return err
	}
	defer c.Close()
	listedAt := time.Now()
	listed, err := List(ctx, c)
	if err != nil {
		return err
	}
	self, _ := k.Validator()
	places, mayRun := waitingroom.PlaceModules(listed, self), map[chain.Hash]bool{}
	var failures []error
	// Blocks may soon wait for the newest ledgers' modules, and none waits for the copies of old versions.
	for _, l := range slices.Backward(listed) {
		// A node that restarts replays from its last snapshot, which may be from before the last upgrade.
		for _, module := range l.Modules[:min(len(l.Modules), 2)] {
			mayRun[module.Hash] = places.Has(module.Hash)
		}
		if l.Proposal != nil {
			mayRun[l.Proposal.Hash] = true
		}
		if err := k.prepare(ctx, c, &l, places); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", l.Name, err))
		}
	}
	for hash, place := range places {
		if place.Approved {
			failures = append(failures, k.keep(ctx, c, hash))
		}
	}
	return errors.Join(errors.Join(failures...), k.Shelf.SweepWaiting(listedAt, places.Has),
		k.Shelf.SweepCompiled(listedAt, func(hash chain.Hash) bool { return mayRun[hash] }))
}

// keep sees to it that the shelf has a sound copy of an approved module.
func (k *Keeper) keep(ctx context.Context, c *client.Client, hash chain.Hash) error {
	if written := k.Shelf.KeptSince(hash); !written.IsZero() && written.Equal(k.sound[hash]) {
		return nil
	}
	_, err := k.source(c, nil).Keep(ctx, hash)
	if err == nil {
		k.sound[hash] = k.Shelf.KeptSince(hash)
	}
	return err
}

// prepare gets ready for a ledger's launch or upgrade.
func (k *Keeper) prepare(ctx context.Context, c *client.Client, l *provider.ModuleLedger, places waitingroom.Modules) (err error) {
	self, _ := k.Validator()
	module, _ := l.Module()
	isBacked := waitingroom.IsBacked(&l.Ledger, self)
	if l.Proposal != nil {
		if isBacked, err = k.weigh(ctx, c, l); err != nil {
			return err
		}
		module = l.Proposal.Module
	} else if l.State != provider.StateLaunching || !places.Has(module.Hash) {
		return nil
	}
	if _, err = k.source(c, l.Approvals).Get(ctx, module.Hash); err != nil || !isBacked {
		return err
	}
	return k.Try(ctx, c, &l.Ledger, module)
}

// weigh reports whether this validator or over a third of the power has voted for a ledger's proposal. It first casts
// the validator's vote, if that is automatic.
func (k *Keeper) weigh(ctx context.Context, c *client.Client, l *provider.ModuleLedger) (isBacked bool, _ error) {
	answer, err := client.Query(ctx, c.Provider(), provider.VotesQuery, struct{}{})
	if err != nil {
		return false, err
	}
	self, approves := k.Validator()
	isFor := func(m provider.Motion) bool { return m.Proposal() == l.Proposal.Number && m.Terms.Ledger == l.ID }
	needsNoVote := slices.ContainsFunc(answer.Value.Scheduled, isFor)
	for _, tally := range answer.Value.Open {
		if isFor(tally.Motion) {
			needsNoVote = needsNoVote || slices.Contains(tally.Voters, self)
			isBacked = isBacked || tally.Power > answer.Value.SetPower/3
		}
	}
	// The users of a native ledger have not agreed that its launcher may rewrite it, so that takes an operator's own vote.
	if needsNoVote || !approves || len(l.Modules) == 0 {
		return isBacked || needsNoVote, nil
	}
	own, err := client.Query(ctx, c.Provider(), provider.ValidatorQuery, provider.ValidatorName{Validator: self})
	if errors.Is(err, app.ErrNotFound) || err == nil && !own.Value.InSet {
		return isBacked, nil
	}
	if err == nil {
		err = k.Try(ctx, c, &l.Ledger, l.Proposal.Module)
	}
	if err != nil {
		return false, err
	}
	return true, k.Send(ctx, c, provider.Vote.With(provider.Ballot{Validator: self, Motion: votes.ForProposal(l.ID, l.Proposal.Number)}))
}
