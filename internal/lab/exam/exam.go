// Package exam is the wide exam: a schedule of faults under load, on hosts in three regions.
//
// Every host runs a Candidate with the same Exam, and one of them is also the proctor, which tells
// the others the time, holds them together from one step to the next, and gives the start. Each
// leaves a few small files, which Mark merges into one report by phase and by region.
//
// Cutting a host off takes root and differs from one site to the next, so faults are left to a
// command that the user names, or to anything else that keeps to the schedule.
package exam

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/load"
	"harbor/internal/lab/schedule"
)

// A Host is one machine, which either runs a validator or sends its region's load.
type Host struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Load   bool   `json:"load,omitempty"`
}

// ParseHosts reads lines of a region, a host and perhaps the word "load". A # begins a comment.
func ParseHosts(text string) (hosts []Host, _ error) {
	for number, words := range schedule.Lines(text) {
		region, sends := strings.ToUpper(words[0]), len(words) == 3 && words[2] == "load"
		switch {
		case len(words) != 2 && !sends || !slices.Contains(schedule.Regions, region):
			return nil, fmt.Errorf("line %d of the hosts must be like \"A a1.example\" or \"C c9.example load\", with a region from A to C", number)
		case slices.ContainsFunc(hosts, func(h Host) bool { return h.Name == words[1] }):
			return nil, fmt.Errorf("line %d of the hosts repeats %.40q", number, words[1])
		case len(hosts) == chain.MaxValidators+len(schedule.Regions):
			return nil, fmt.Errorf("there are more hosts than %d validators need", chain.MaxValidators)
		}
		hosts = append(hosts, Host{words[1], region, sends})
	}
	return hosts, nil
}

// An Exam is all that the hosts must agree on.
type Exam struct {
	Hosts     []Host         `json:"hosts"`
	Placement string         `json:"placement"`
	Network   devnet.Options `json:"network"`
	Seed      uint64         `json:"seed"`
	// BasePort is the first of a validator's ports, and the proctor's.
	BasePort uint16 `json:"base_port"`
	// Rates has the transactions a second of each ledger that is loaded.
	Rates map[string]float64 `json:"rates"`
	// Faults follow the Calm phase. Outage sets the length of each, and of the recovery from it.
	Calm   time.Duration `json:"calm"`
	Outage time.Duration `json:"outage"`
	Faults []string      `json:"faults"`
	// Played, if set, is the schedule in place of those three.
	Played *schedule.Schedule `json:"schedule,omitempty"`
	// Congestion is TCP's congestion control, or empty to leave each host's own.
	Congestion string `json:"congestion,omitempty"`
	// Profiled validators take a profile of the processor in ProfilePhase.
	Profiled     []string `json:"profiled,omitempty"`
	ProfilePhase string   `json:"profile_phase"`

	// validators has the host of each, and senders the host that loads each region.
	validators, senders []Host
	phases              []Phase
	// faults are in the order in which they begin.
	faults []*Fault
}

// Ledgers names the provider and the consumers.
func (e *Exam) Ledgers() []string {
	names := []string{chain.ProviderName}
	for i := range min(e.Network.Consumers, chain.MaxLedgers) {
		name, _ := devnet.Consumer(i)
		names = append(names, name)
	}
	return names
}

// loaded names the ledgers that have a rate, in the order of Ledgers.
func (e *Exam) loaded() []string {
	return slices.DeleteFunc(e.Ledgers(), func(name string) bool { return e.Rates[name] == 0 })
}

// Settle places the validators on the hosts, and refuses an exam that could not be held. It comes
// before any other method but Ledgers.
func (e *Exam) Settle() error {
	if err := e.place(); err != nil {
		return err
	}
	if _, err := e.plan(0); err != nil {
		return err
	}
	if e.Network.Accounts == 0 || len(e.Rates) == 0 {
		return errors.New("the load needs some --accounts, and a ledger")
	}
	for _, name := range slices.Sorted(maps.Keys(e.Rates)) {
		if !slices.Contains(e.Ledgers(), name) {
			return fmt.Errorf("there is no ledger %.40q; the ledgers are %s", name, strings.Join(e.Ledgers(), ", "))
		}
		if usable := e.Rates[name] > 0 && e.Rates[name] <= load.MaxRate; !usable {
			return fmt.Errorf("the rate of %s must be above 0 and at most %d a second", name, load.MaxRate)
		}
	}
	for _, name := range e.Profiled {
		if !slices.Contains(e.Network.Names(), name) {
			return fmt.Errorf("there is no validator %.40q to profile; they are v0 to %s", name, devnet.Name(len(e.validators)-1))
		}
	}
	return e.settleSchedule()
}

// place gives each validator the next unused host of its region.
func (e *Exam) place() error {
	if e.Placement != schedule.Near && e.Placement != schedule.Far {
		return fmt.Errorf("--placement is near or far, not %.40q", e.Placement)
	}
	e.validators, e.senders = nil, nil
	free := map[string][]Host{}
	for _, region := range schedule.Regions {
		all := slices.DeleteFunc(slices.Clone(e.Hosts), func(h Host) bool { return h.Region != region })
		free[region] = slices.DeleteFunc(slices.Clone(all), func(h Host) bool { return h.Load })
		if len(all) != len(free[region])+1 {
			return fmt.Errorf("region %s needs one host for the load, on a line like \"%[1]s host.example load\"", region)
		}
		e.senders = append(e.senders, all[slices.IndexFunc(all, func(h Host) bool { return h.Load })])
	}
	e.Network.Validators, e.Network.Standby = len(e.Hosts)-len(schedule.Regions), 0
	if e.Network.Validators < 4 {
		return errors.New("the exam needs hosts for 4 validators or more")
	}
	regions := schedule.Place(e.Network.Validators, e.Placement)
	for _, letter := range regions {
		region, count := string(letter), func(r string) int { return strings.Count(string(regions), r) }
		if len(free[region]) == 0 {
			return fmt.Errorf("%d validators need %d hosts in region A, %d in B and %d in C", len(regions), count("A"), count("B"), count("C"))
		}
		e.validators, free[region] = append(e.validators, free[region][0]), free[region][1:]
	}
	return nil
}

func names(hosts []Host) (all []string) {
	for _, host := range hosts {
		all = append(all, host.Name)
	}
	return all
}

// Proctor is the host whose clock counts.
func (e *Exam) Proctor() string { return e.senders[0].Name }

func (e *Exam) plan(genesis chain.Time) (*devnet.Plan, error) {
	return devnet.ForHosts(e.Network, e.Seed, genesis, names(e.validators), e.BasePort)
}

// fingerprint differs between hosts that were given different exams.
func (e *Exam) fingerprint() string {
	text, _ := json.Marshal(e) // Settle has refused the only values that JSON lacks.
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:8])
}
