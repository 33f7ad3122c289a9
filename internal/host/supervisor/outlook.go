package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/modules"
)

// An outlook is what the tracker has last learned from the provider, for the other parts to go by.
type outlook struct {
	// record is nil until the provider has been read.
	record atomic.Pointer[ownRecord]
	// addresses has the peer address that each validator now publishes, by name.
	addresses atomic.Pointer[map[string]string]

	// No other lock is taken under mu.
	mu       sync.Mutex
	launches map[chain.LedgerID]Launch
	// live is the running and retiring ledgers when the provider was last read, or nil if it never was.
	live []chain.LedgerID
	// leftBy is a provider height by which the validator had left for good, or 0.
	leftBy uint64
	// unread is why the provider cannot be read though its node is at work, as it has been since unreadSince.
	unread      error
	unreadSince time.Time
}

func (o *outlook) noteLive(live []chain.LedgerID, self *provider.ValidatorDetail) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.live = live
	if isGone := (self.Status == provider.StatusLeft || self.Status == provider.StatusBanned) && !self.InSet; isGone {
		o.leftBy = max(self.LeftSetAt, 1)
	}
}

func (o *outlook) noteUnread(failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unread == nil {
		o.unreadSince = time.Now()
	}
	o.unread = failure
}

// noteLaunch forgets a launch that has no step.
func (o *outlook) noteLaunch(launch Launch) (isNewStep bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if launch.Step == "" {
		delete(o.launches, launch.ID)
	} else if isNewStep = o.launches[launch.ID] != launch; isNewStep {
		o.launches[launch.ID] = launch
	}
	return isNewStep
}

func (o *outlook) liveLedgers() []chain.LedgerID {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.live
}

func (o *outlook) hasLeft() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.leftBy > 0
}

// describe adds the launches to a status, and any lasting failure to read the provider.
func (o *outlook) describe(status *Status) (live []chain.LedgerID, leftBy uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(o.launches)) {
		status.Launches = append(status.Launches, o.launches[id])
	}
	if o.unread != nil && time.Since(o.unreadSince) > adviseAfter {
		status.Unread = o.unread.Error()
	}
	return o.live, o.leftBy
}

// runsModule reports whether a ledger's version is that of a module, and so says nothing about the installed programs.
func (o *outlook) runsModule(genesis *chain.Genesis) bool {
	record := o.record.Load()
	return genesis.Module != chain.Hash{} || record != nil && record.onModules[genesis.Ledger]
}

// locate passes the addresses to a consumer's node, if it runs and they are news to it.
func (o *outlook) locate(l *ledger, p *process) {
	if p == nil || l.genesis.Ledger == chain.ProviderID {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if addresses := o.addresses.Load(); addresses != nil && !maps.Equal(*addresses, p.want.Addresses) {
		p.want.Addresses = *addresses
		p.unsent.Ring()
	}
}

// An ownRecord is what the provider holds that bears on this validator, as of the last look.
type ownRecord struct {
	provider.ValidatorDetail
	// seatedAt is since when the provider has been seen to have the validator in its set, or zero.
	seatedAt time.Time
	// upgrades has each ledger's version in force, and then those that have passed and await their height.
	upgrades map[chain.LedgerID][]Upgrade
	// onModules has the ledgers that run a module.
	onModules map[chain.LedgerID]bool
}

func (r *ownRecord) isExcluded() bool {
	return r.Status == provider.StatusJailed || r.Status == provider.StatusBanned
}

// An Upgrade is a version of a ledger's application that its validators have agreed on.
type Upgrade struct {
	Application string `json:"application"`
	Version     uint32 `json:"version"`
	// AtHeight is the provider block that puts it in force, or 0 if that has passed.
	AtHeight uint64 `json:"at_height,omitempty"`
}

func (u *Upgrade) warning(ledger string) string {
	when := "now"
	if u.AtHeight > 0 {
		when = fmt.Sprintf("from provider block %d", u.AtHeight)
	}
	return fmt.Sprintf("UPGRADE NEEDED: %s runs version %d of %s %s, and its node's program lacks that; install one that has it, and run `harbor validator restart`",
		ledger, u.Version, u.Application, when)
}

// keepRecord completes what a look has read, and keeps it for the status.
func (o *outlook) keepRecord(ctx context.Context, c *client.Client, self provider.ValidatorDetail, ledgers []provider.Ledger) error {
	motions, err := client.Query(ctx, c.Provider(), provider.VotesQuery, struct{}{})
	record := &ownRecord{ValidatorDetail: self, upgrades: map[chain.LedgerID][]Upgrade{}}
	if last := o.record.Load(); self.InSet && last != nil && last.InSet {
		record.seatedAt = last.seatedAt
	} else if self.InSet {
		record.seatedAt = time.Now()
	}
	for _, listed := range ledgers {
		upgrades := []Upgrade{{Application: listed.Terms.Application, Version: listed.Terms.Version}}
		for _, passed := range motions.Value.Scheduled {
			if passed.Terms != nil && passed.Terms.Ledger == listed.ID {
				upgrades = append(upgrades, Upgrade{listed.Terms.Application, passed.Terms.Version, passed.AtHeight})
			}
		}
		record.upgrades[listed.ID] = upgrades
	}
	withModules, unlisted := modules.List(ctx, c)
	record.onModules = map[chain.LedgerID]bool{}
	for _, listed := range withModules {
		record.onModules[listed.ID] = len(listed.Modules) > 0
	}
	// The rest is worth having even without the motions.
	o.record.Store(record)
	return errors.Join(err, unlisted)
}

// A Slash is a penalty that has cost this validator and its stakers some stake.
type Slash struct {
	// Number counts the network's penalties from 1.
	Number  uint64 `json:"number"`
	Offence string `json:"offence"`
	Ledger  string `json:"ledger"`
	Amount  uint64 `json:"amount"`
	// Height is the provider block that fixes the amount. Later evidence may raise both.
	Height uint64 `json:"height"`
}

func (s Slash) String() string {
	return fmt.Sprintf("SLASHED: penalty %d takes %d of this validator's stake at provider block %d, for %s on %s", s.Number, s.Amount, s.Height, s.Offence, s.Ledger)
}

// describe adds the penalties to a status.
func (r *ownRecord) describe(status *Status) {
	if r == nil {
		return
	}
	status.State = r.Status
	for _, p := range r.Penalties {
		status.Slashes = append(status.Slashes, Slash{p.Number, p.Offence, p.Ledger, p.Amount, p.SlashHeight})
	}
}

// Exclusion returns the penalty that keeps the validator out of every set, or nil. It is no Problem,
// since the nodes of a jailed validator should be at work before it returns.
func (s *Status) Exclusion() error {
	switch s.State {
	case provider.StatusJailed:
		return fmt.Errorf("JAILED: %s has lost its seat for downtime; once `harbor validator status --wait 10m` succeeds, run `harbor validator unjail`", s.Validator)
	case provider.StatusBanned:
		return fmt.Errorf("BANNED: %s has lost its seat for good; `harbor validator show %[1]s` says why. Keep each node running until it is safe to stop", s.Validator)
	}
	return nil
}
