package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/lab/exam"
)

// An Exam is a run with costs: a loaded network in three regions, through a fixed series of faults.
type Exam struct {
	Seed       uint64 `json:"seed"`
	Validators int    `json:"validators"`
	// Ledgers is how many carry load. The last of them to be added is the provider, which runs in any case.
	Ledgers    int `json:"ledgers"`
	Cores      int `json:"cores"`
	UplinkMbit int `json:"uplink_mbit"`
	// Rate is the real transactions a second on each ledger, of which a simulated one stands for Scale.
	Rate          int           `json:"rate"`
	Scale         int           `json:"scale"`
	BlockInterval time.Duration `json:"block_interval_ns"`
	// LinkTimeout is the longest that a link survives in silence. Until then its messages are held.
	LinkTimeout time.Duration `json:"link_timeout_ns"`
	Placement   string        `json:"placement"`
	// Phases may repeat. With none given it is all in order, or calm three times against an adversary.
	Phases []string `json:"phases"`
	// Adversary, if set, names how the validators that would otherwise freeze cheat.
	Adversary string `json:"adversary"`
}

// DefaultExam is one consumer at full load.
func DefaultExam() Exam {
	return Exam{
		Validators: 15, Ledgers: 1, Cores: 4, UplinkMbit: 500, Rate: 2000, Scale: 40,
		BlockInterval: time.Second, LinkTimeout: linkPatience, Placement: exam.Near,
	}
}

// A phase is a part of the exam. Its fault lasts as long as it does.
type phase struct {
	name string
	span time.Duration
	// cuts and freezes choose validators, and either may be nil.
	cuts, freezes func(*validator) bool
}

func (p *phase) isFault() bool { return p.cuts != nil || p.freezes != nil }

var allPhases = []phase{
	{name: "calm", span: 30 * time.Second},
	{name: "cut", span: 30 * time.Second, cuts: func(v *validator) bool { return v.index == 0 }},
	{name: "return", span: 15 * time.Second},
	{name: "freeze", span: 30 * time.Second, freezes: func(v *validator) bool { return isInMinority(v.index) }},
	{name: "thaw", span: 15 * time.Second},
	{name: "region-cut", span: 20 * time.Second, cuts: func(v *validator) bool { return v.region == regionC }},
	{name: "region-return", span: 32 * time.Second},
}

// PhaseNames returns the phases of a whole exam.
func PhaseNames() (names []string) {
	for _, p := range allPhases {
		names = append(names, p.name)
	}
	return names
}

// AdversaryNames returns the ways of cheating, as an Exam takes them.
func AdversaryNames() (names []string) {
	for _, a := range allAdversaries {
		names = append(names, strings.ReplaceAll(a.name, " ", "-"))
	}
	return names
}

const (
	// The load starts once the nodes have met, and is measured once it is steady.
	loadStart, measuringStart = 3 * time.Second, 7 * time.Second
	// drainLimit is how long the last transactions may take after the last phase.
	drainLimit = 30 * time.Second
	// examSenders is enough that none fills its share of a mempool.
	examSenders = 64
)

func (x *Exam) check() error {
	for _, number := range []struct {
		flag               string
		value, least, most int
	}{
		{"validators", x.Validators, fewestValidators, fullSize}, {"ledgers", x.Ledgers, 1, chain.MaxLedgers - 1},
		{"cores", x.Cores, 1, 256}, {"uplink", x.UplinkMbit, 1, 100_000}, {"rate", x.Rate, 1, 100_000},
		{"scale", x.Scale, 1, chain.MaxTxBytes/paymentBytes - 1},
	} {
		if number.value < number.least || number.value > number.most {
			return fmt.Errorf("--%s is from %d to %d, not %d", number.flag, number.least, number.most, number.value)
		}
	}
	for _, name := range x.Phases {
		if !slices.Contains(PhaseNames(), name) {
			return fmt.Errorf("there is no phase %.40q; the phases are %s", name, strings.Join(PhaseNames(), ", "))
		}
	}
	switch {
	case x.Placement != exam.Near && x.Placement != exam.Far:
		return fmt.Errorf("--placement is near or far, not %.40q", x.Placement)
	case x.Adversary != "" && !slices.Contains(AdversaryNames(), x.Adversary):
		return fmt.Errorf("there is no adversary %.40q; they are %s", x.Adversary, strings.Join(AdversaryNames(), ", "))
	case x.LinkTimeout < time.Second:
		return errors.New("--link-timeout is a second or more")
	}
	settings := x.settings()
	return settings.Check()
}

func (x *Exam) settings() chain.Settings {
	settings := chain.DevnetSettings()
	settings.BlockInterval, settings.MaxValidators = chain.DurationOf(x.BlockInterval), uint64(x.Validators)
	return settings
}

func (x *Exam) plan() plan {
	p := plan{
		seed: x.Seed, settings: x.settings(), validators: place(x.Validators, x.Placement), consumers: max(x.Ledgers-1, 1),
		latency: 2 * time.Millisecond, skew: 5 * time.Millisecond,
		costs: &costs{scale: x.Scale, validators: x.Validators, cores: x.Cores, uplinkMbit: x.UplinkMbit},
	}
	p.linkTimeout.least, p.linkTimeout.most = x.LinkTimeout*2/3, x.LinkTimeout
	for i := range examSenders {
		p.senders = append(p.senders, fmt.Sprint("sender", i))
	}
	for i := range p.validators {
		if x.Adversary != "" && isInMinority(i) {
			p.validators[i].adversary = allAdversaries[slices.Index(AdversaryNames(), x.Adversary)].name
		}
	}
	return p
}

// Run plays the exam, with every checker at work. If trace is not nil, it gets a line for each fault,
// block and log entry. The error is a wrong option, the end of ctx, or a *Violation.
func (x Exam) Run(ctx context.Context, trace io.Writer) (*ExamReport, error) {
	x.Adversary = strings.ReplaceAll(x.Adversary, " ", "-")
	if len(x.Phases) == 0 {
		if x.Phases = PhaseNames(); x.Adversary != "" {
			x.Phases = slices.Repeat(x.Phases[:1], 3)
		}
	}
	if err := x.check(); err != nil {
		return nil, err
	}
	w := newWorld(x.plan(), trace)
	isOver := func() bool { return ctx.Err() != nil }
	w.runUntil(loadStart, isOver)
	load := w.startLoad(w.ledgers[len(w.ledgers)-x.Ledgers:], x.Rate)
	w.runUntil(measuringStart-loadStart, isOver)
	var periods []period
	for _, name := range x.Phases {
		p := period{phase: allPhases[slices.Index(PhaseNames(), name)], start: w.takeStock()}
		end := w.begin(p.phase)
		w.runUntil(p.span, isOver)
		end()
		p.end = w.takeStock()
		periods = append(periods, p)
	}
	load.stopped = true
	w.runUntil(drainLimit, func() bool { return isOver() || load.open == 0 })
	if w.violation != nil {
		return nil, w.violation
	}
	return load.report(x, periods), ctx.Err()
}

// begin starts a phase's fault.
func (w *world) begin(p phase) (end func()) {
	w.note("PHASE %s", p.name)
	switch {
	case p.cuts != nil:
		return w.mesh.cuts.add(func(from, to *node) bool { return p.cuts(from.validator) != p.cuts(to.validator) })
	case p.freezes != nil:
		var frozen []*process
		for _, n := range w.nodes {
			if p.freezes(n.validator) && n.process != nil {
				frozen, n.validator.machine.frozen = append(frozen, n.process), true
				n.process.pause()
			}
		}
		return func() {
			for _, process := range frozen {
				process.validator.machine.frozen = false
				process.resume()
			}
		}
	default:
		return func() {}
	}
}
