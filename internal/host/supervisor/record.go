package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/modules"
)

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
func (s *supervisor) keepRecord(ctx context.Context, c *client.Client, self provider.ValidatorDetail, ledgers []provider.Ledger) error {
	motions, err := client.Query(ctx, c.Provider(), provider.VotesQuery, struct{}{})
	record := &ownRecord{ValidatorDetail: self, upgrades: map[chain.LedgerID][]Upgrade{}}
	if last := s.record.Load(); self.InSet && last != nil && last.InSet {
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
	s.record.Store(record)
	return errors.Join(err, unlisted)
}

// upgradeLacked returns the earliest upgrade that the program of a ledger's node lacks, or nil.
func (s *supervisor) upgradeLacked(l *ledger, report *Report, record *ownRecord) (lacked *Upgrade) {
	from := s.setupOf(l)
	runs, err := s.programFor(from.installed, from.config, l.genesis)
	has := runs.Applications[l.genesis.Terms.Application]
	if l.genesis.Ledger == chain.ProviderID {
		has = provider.Application.Version
	}
	// A program that is missing altogether shows as a node that does not start.
	if record == nil || err != nil || has == 0 || s.runsModule(l.genesis) {
		return nil
	}
	// A node that crashed may have come back on a file that was overwritten since it was last asked.
	if report != nil {
		has = max(has, report.Version)
	}
	for _, upgrade := range record.upgrades[l.genesis.Ledger] {
		if upgrade.Version > has && (lacked == nil || upgrade.AtHeight < lacked.AtHeight) {
			lacked = &upgrade
		}
	}
	return lacked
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
