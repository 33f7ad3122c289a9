// Package scenario runs the failures that Harbor is built to survive, on real processes. Each
// scenario starts a devnet, keeps honest load on it, injects its trouble, checks its own bounds, and
// ends with the audit.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
)

// Options say how to run a scenario. A size that is zero is the scenario's own.
type Options struct {
	Seed uint64
	// Program is the path of harbor. The devnet's home is a new folder in Folder.
	Program, Folder string
	Sizes
	// Only names the steps to play, of a scenario that has some. None means all.
	Only []string
	// Life also draws the network's features and its operators' acts. Module is a module's file to launch then, and
	// OldProgram an earlier release's harbor to start on.
	Life               bool
	Module, OldProgram string
	// IgnorePace reports a missed bound on speed without failing.
	IgnorePace bool
	// Discard deletes the devnet's home after a pass.
	Discard  bool
	Progress func(format string, arguments ...any)
}

// Sizes scale a scenario.
type Sizes struct {
	Validators int `json:"validators"`
	Consumers  int `json:"consumers"`
	// Rate is the honest load on each ledger, and Duration how long the trouble lasts.
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"-"`
	// Size counts the stake changes, withdrawals, copies of evidence or random faults.
	Size int `json:"size,omitempty"`
}

// A Scenario is one story of trouble.
type Scenario struct {
	Name, Summary string
	// Steps names the parts that Options.Only can choose from.
	Steps []string
	// Life is what Options.Life plays instead, if the scenario has that.
	Life  *Scenario
	sizes Sizes
	// leastValidators is the smallest network that survives the trouble.
	leastValidators int
	// prepare adjusts the devnet's options, and play tells the story.
	prepare func(*devnet.Options, Sizes)
	play    func(*stage) error
	// found, if set, has the last word on how the devnet starts in a folder.
	found func(*devnet.Start, home.Home, Options) error
}

// All lists the scenarios.
var All = []*Scenario{updateStorm, slowConsumer, evidenceFlood, downtime, chaos, powerCut, overload, hostile, failover}

// The verdicts of a Finding. Only a bound on speed can be missed without failing.
const (
	Held   = "held"
	Failed = "failed"
	Missed = "missed"
)

// A Finding is one thing that a scenario checked, with what it measured.
type Finding struct {
	Verdict string `json:"verdict"`
	Text    string `json:"text"`
}

// A Result is one run.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Sizes
	Passed bool `json:"passed"`
	// Blocks counts those that became final, and Faults those that were injected.
	Blocks   uint64          `json:"blocks"`
	Faults   int             `json:"faults"`
	Findings []Finding       `json:"findings"`
	Load     *figures.Report `json:"load,omitempty"`
	Audit    *audit.Report   `json:"audit,omitempty"`
	// Home holds the devnet, the history and this result, unless they were discarded.
	Home    string `json:"home,omitempty"`
	History string `json:"history,omitempty"`
}

const defaultRate = 200

// Run plays the scenario of a name. Once its devnet has started there is a result, also with an
// error. No process outlives the call.
func Run(ctx context.Context, name string, options Options) (*Result, error) {
	s, err := find(name, options.Life, &options.Sizes)
	if err != nil {
		return nil, err
	}
	start := devnet.Start{Options: devnet.DefaultOptions(), Program: options.Program}
	start.Validators, start.Consumers = options.Validators, options.Consumers
	s.prepare(&start.Options, options.Sizes)
	if err := cmp.Or(s.checkSteps(options.Only), start.Check(), os.MkdirAll(options.Folder, 0o700)); err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp(options.Folder, fmt.Sprintf("%s-%d-", name, options.Seed))
	if err != nil {
		return nil, err
	}
	h := home.Home(folder)
	if s.found != nil {
		if err := s.found(&start, h, options); err != nil {
			return nil, err
		}
	}
	options.Progress("%s with seed %d: starting %d validators and %d consumers in %s", name, options.Seed, start.Validators, start.Consumers, h)
	running, err := devnet.Up(ctx, h, start)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := &Result{Scenario: name, Seed: options.Seed, Sizes: options.Sizes, Findings: []Finding{}, Home: folder, History: h.Path("history")}
	st := &stage{Options: options, ctx: ctx, home: h, result: result, rng: rand.New(rand.NewPCG(options.Seed, 0)), began: time.Now()}
	err = st.perform(s)
	running.Stop()
	return result, conclude(result, err, options.Discard)
}

// find returns a scenario, and fills in its own sizes where none are given.
func find(name string, withLife bool, sizes *Sizes) (*Scenario, error) {
	var names []string
	for _, s := range All {
		names = append(names, s.Name)
	}
	i := slices.Index(names, name)
	if i < 0 {
		return nil, fmt.Errorf("there is no scenario %.40q; choose from %s", name, strings.Join(names, ", "))
	}
	s := All[i]
	if withLife {
		if s = s.Life; s == nil {
			return nil, fmt.Errorf("%s draws no life; leave out --life", name)
		}
	}
	*sizes = Sizes{
		cmp.Or(sizes.Validators, s.sizes.Validators), cmp.Or(sizes.Consumers, s.sizes.Consumers), cmp.Or(sizes.Rate, s.sizes.Rate, defaultRate),
		cmp.Or(sizes.Duration, s.sizes.Duration), cmp.Or(sizes.Size, s.sizes.Size),
	}
	switch {
	case sizes.Validators < s.leastValidators:
		return nil, fmt.Errorf("%s needs --validators %d or more", name, s.leastValidators)
	case sizes.Consumers < 0 || sizes.Rate < 0 || sizes.Size < 0 || sizes.Duration < 5*time.Second:
		return nil, errors.New("--consumers, --rate and --size must be above zero, and --duration 5s or more")
	}
	return s, nil
}

func conclude(result *Result, err error, discard bool) error {
	if i := slices.IndexFunc(result.Findings, func(f Finding) bool { return f.Verdict == Failed }); i >= 0 && err == nil {
		err = errors.New(result.Findings[i].Text)
	}
	h := home.Home(result.Home)
	if result.Passed = err == nil; result.Passed && discard {
		result.Home, result.History = "", ""
		return os.RemoveAll(string(h))
	}
	if err != nil {
		err = fmt.Errorf("%s failed with seed %d: %w; its logs and history are in %s", result.Scenario, result.Seed, err, h)
	}
	return cmp.Or(err, home.WriteJSON(h.Path("result.json"), result))
}

// A step is a part of a scenario that can be played alone.
type step[Story any] struct {
	name string
	play func(Story) error
}

func stepNames[Story any](steps []step[Story]) (names []string) {
	for _, step := range steps {
		names = append(names, step.name)
	}
	return names
}

func (s *Scenario) checkSteps(only []string) error {
	for _, name := range only {
		switch known := s.Steps; {
		case len(known) == 0:
			return fmt.Errorf("%s has no steps to choose from; leave out --only", s.Name)
		case !slices.Contains(known, name):
			return fmt.Errorf("%s has no step %.40q; choose from %s", s.Name, name, strings.Join(known, ", "))
		}
	}
	return nil
}
