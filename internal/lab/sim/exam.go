package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/lab/schedule"
)

// OneMachine is the placement in which all validators share one machine's cores, with no distance between them.
const OneMachine = "one-machine"

// An Exam is a run with costs: a loaded network in three regions, through a schedule of faults.
type Exam struct {
	Seed       uint64 `json:"seed"`
	Validators int    `json:"validators"`
	// Ledgers is how many carry load. The last of them to be added is the provider, which runs in any case.
	Ledgers int `json:"ledgers"`
	// Cores is what a validator may use. If HostCores is more, that is a container's limit.
	Cores      int `json:"cores"`
	HostCores  int `json:"host_cores"`
	UplinkMbit int `json:"uplink_mbit"`
	// Machines is OwnMachines or RentedMachines.
	Machines string `json:"machines"`
	// VariedLeaders has the seed draw the order of leaders, which otherwise follows from the stakes alone.
	VariedLeaders bool `json:"varied_leaders,omitempty"`
	// MessageCost is what a message costs the processor at each end, beside its bytes.
	MessageCost time.Duration `json:"message_cost_ns"`
	// Rate is the real transactions a second on each ledger, of which a simulated one stands for Scale.
	Rate  int `json:"rate"`
	Scale int `json:"scale"`
	// Burst is the rate in the phase of that name.
	Burst int `json:"burst"`
	// EvenEntries has users choose all nodes alike, and not with weights 1, 1/2, 1/3 and so on.
	EvenEntries bool `json:"even_entries"`
	// Impatient users give up on a transaction that two nodes have refused.
	Impatient     bool          `json:"impatient"`
	BlockInterval time.Duration `json:"block_interval_ns"`
	// BlockGap, unless it is zero, has the consumers make quick blocks.
	BlockGap chain.Duration `json:"block_gap,omitempty"`
	// LinkTimeout is the longest that a link survives in silence. Until then its messages are held.
	LinkTimeout time.Duration `json:"link_timeout_ns"`
	Placement   string        `json:"placement"`
	// Regions and Stakes, if set, have each validator's letter and weight in place of the placement's.
	Regions string `json:"regions,omitempty"`
	Stakes  []int  `json:"stakes,omitempty"`
	// RoundTripsMs are from A to B, from B to C and from A to C.
	RoundTripsMs []int `json:"round_trips_ms"`
	// Phases are named ones. With none given it is the usual series, or calm three times against an adversary.
	Phases []string `json:"phases"`
	// Schedule, if set, is played in place of Phases.
	Schedule *schedule.Schedule `json:"schedule"`
	// Adversary, if set, names how the group Cheats does that.
	Adversary string `json:"adversary"`
	Cheats    string `json:"cheats"`
	// Judged adds an ending without faults, and holds the run to the rules.
	Judged bool `json:"judged"`

	// beside, if set, starts a test's own users as the load starts.
	beside func(*load)
}

// DefaultExam is one consumer at full load.
func DefaultExam() Exam {
	return Exam{
		Validators: fewestForFull, Ledgers: 1, Cores: 4, UplinkMbit: 500, MessageCost: messageCost, Rate: 2000, Scale: 40, Burst: schedule.DefaultBurst,
		BlockInterval: time.Second, LinkTimeout: linkPatience, Placement: schedule.Near, RoundTripsMs: []int{80, 150, 200}, Cheats: schedule.Minority,
		Machines: OwnMachines,
	}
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
	type number struct {
		flag               string
		value, least, most int
	}
	numbers := []number{
		{"validators", x.Validators, 4, fullSize}, {"ledgers", x.Ledgers, 1, chain.MaxLedgers - 1},
		{"cores", x.Cores, 1, 256}, {"host-cores", cmp.Or(x.HostCores, x.Cores), x.Cores, 256}, {"uplink", x.UplinkMbit, 1, 100_000},
		{"rate", x.Rate, 1, 1_000_000}, {"scale", x.Scale, 1, chain.MaxTxBytes/paymentBytes - 1},
	}
	for _, trip := range x.RoundTripsMs {
		numbers = append(numbers, number{"round-trips", trip, 0, 1000})
	}
	for _, stake := range x.Stakes {
		numbers = append(numbers, number{"stakes", stake, 1, 1000})
	}
	for _, number := range numbers {
		if number.value < number.least || number.value > number.most {
			return fmt.Errorf("--%s is from %d to %d, not %d", number.flag, number.least, number.most, number.value)
		}
	}
	switch {
	case !slices.Contains([]string{schedule.Near, schedule.Far, OneMachine}, x.Placement):
		return fmt.Errorf("--placement is near, far or %s, not %.40q", OneMachine, x.Placement)
	case x.Adversary != "" && !slices.Contains(AdversaryNames(), x.Adversary):
		return fmt.Errorf("there is no adversary %.40q; they are %s", x.Adversary, strings.Join(AdversaryNames(), ", "))
	case x.Machines != OwnMachines && x.Machines != RentedMachines:
		return fmt.Errorf("--machines is %s or %s, not %.40q", OwnMachines, RentedMachines, x.Machines)
	case x.LinkTimeout < time.Second:
		return errors.New("--link-timeout is a second or more")
	case x.MessageCost < 0 || x.MessageCost > 10*time.Millisecond:
		return errors.New("--message-cost is from 0s to 10ms")
	case len(x.RoundTripsMs) != int(regions):
		return errors.New("--round-trips takes the milliseconds from A to B, from B to C and from A to C, as in 80,150,200")
	case x.Regions != "" && (len(x.Regions) != x.Validators || strings.Trim(x.Regions, "ABC") != ""):
		return fmt.Errorf("--regions takes a letter from A to C for each of the %d validators", x.Validators)
	case x.Stakes != nil && len(x.Stakes) != x.Validators:
		return fmt.Errorf("--stakes takes a number for each of the %d validators", x.Validators)
	}
	settings := x.settings()
	return cmp.Or(settings.Check(), chain.CheckBlockGap(x.BlockGap), x.checkCheats())
}

func (x *Exam) checkCheats() error {
	if _, err := x.placed().Members(x.Cheats); err != nil {
		return fmt.Errorf("--cheats: %w", err)
	}
	layout, validators := x.layout(), x.plan().validators
	isCheat := func(i int) bool { return validators[i].adversary != "" }
	if 3*layout.Power(isCheat) >= 1 {
		return errors.New("--cheats must hold under a third of the power")
	}
	for _, region := range schedule.Regions {
		if layout.Power(func(i int) bool { return !isCheat(i) && string(layout.Regions[i]) == region }) == 0 {
			return fmt.Errorf("region %s needs an honest validator, for its users", region)
		}
	}
	return nil
}

func (x *Exam) settings() chain.Settings {
	settings := chain.DevnetSettings()
	settings.BlockInterval, settings.MaxValidators = chain.DurationOf(x.BlockInterval), uint64(x.Validators)
	return settings
}

// layout is the network as it is founded, after any adversary has shared out its stake.
func (x *Exam) layout() *schedule.Layout {
	l := x.placed()
	for i, v := range x.plan().validators {
		l.Stakes[i] = v.ceiling
	}
	return l
}

// placed is the network as the flags give it.
func (x *Exam) placed() *schedule.Layout {
	l := &schedule.Layout{Seed: x.Seed, Loaded: consumerNames(max(x.Ledgers-1, 1))}
	if l.Regions, l.Stakes = place(x.Validators, x.Placement); x.Regions != "" {
		l.Regions = []byte(x.Regions)
	}
	for i, stake := range x.Stakes {
		l.Stakes[i] = uint64(stake) * ownStake
	}
	if x.Ledgers > 1 {
		l.Loaded = append(l.Loaded, chain.ProviderName)
	}
	return l
}

func (x *Exam) plan() plan {
	p := plan{
		seed: x.Seed, settings: x.settings(), consumers: max(x.Ledgers-1, 1), latency: 2 * time.Millisecond, skew: 5 * time.Millisecond,
		costs: &costs{
			scale: x.Scale, validators: x.Validators, standsFor: fullSize, cores: x.Cores, hostCores: cmp.Or(x.HostCores, x.Cores),
			oneMachine: x.Placement == OneMachine, uplinkMbit: x.UplinkMbit, message: x.MessageCost, profile: profiles[x.Machines],
		},
		variedLeaders: x.VariedLeaders,
	}
	if x.BlockGap > 0 {
		p.gaps = []chain.Duration{x.BlockGap}
	}
	if x.Validators < fewestForFull {
		p.costs.standsFor = x.Validators
	}
	if !p.costs.oneMachine {
		p.distances = distancesOf(x.RoundTripsMs)
	}
	p.linkTimeout.least, p.linkTimeout.most = x.LinkTimeout*2/3, x.LinkTimeout
	for i := range examSenders {
		p.senders = append(p.senders, fmt.Sprint("sender", i))
	}
	layout := x.placed()
	cheats := must(layout.Members(x.Cheats))
	for i, stake := range layout.Stakes {
		v := validatorPlan{region: region(layout.Regions[i] - 'A'), ceiling: stake, delegated: stake - ownStake}
		if x.Adversary != "" && cheats[i] {
			v.adversary = allAdversaries[slices.Index(AdversaryNames(), x.Adversary)].name
		}
		p.validators = append(p.validators, v)
	}
	p.shareOutCheats()
	return p
}

// A sitting is an exam as it was played.
type sitting struct {
	*load
	*dealer
	world   *world
	periods []period
}

// Settle refuses an exam that cannot be held, and gives it a schedule if it has none.
func (x *Exam) Settle() (err error) {
	x.Adversary = strings.ReplaceAll(x.Adversary, " ", "-")
	if err := x.check(); err != nil || x.Schedule != nil {
		return err
	}
	if len(x.Phases) == 0 {
		if x.Phases = schedule.Usual; x.Adversary != "" {
			x.Phases = slices.Repeat(x.Phases[:1], 3)
		}
	}
	x.Schedule, err = schedule.Named(x.Phases, schedule.Options{Rate: float64(x.Rate), Burst: float64(x.Burst)})
	return err
}

// Run plays the exam, with every checker at work. If trace is not nil, it gets a line for each fault,
// block and log entry. The error is a wrong option, the end of ctx, or a *Violation. A broken rule is no
// error, but part of the report.
func (x Exam) Run(ctx context.Context, trace io.Writer) (*ExamReport, error) {
	if err := x.Settle(); err != nil {
		return nil, err
	}
	played := x.Schedule
	if x.Judged {
		played = x.withEnding(played, settleSpan)
	}
	s, err := x.play(ctx, played, trace)
	if err != nil {
		return nil, err
	}
	report := s.report(x)
	if x.Judged {
		report.Verdict, err = x.verdict(ctx, s)
	}
	return report, err
}

func (x *Exam) play(ctx context.Context, played *schedule.Schedule, trace io.Writer) (_ *sitting, err error) {
	d := &dealer{layout: x.layout(), start: measuringStart}
	if d.blows, err = d.layout.Aim(played); err != nil {
		return nil, err
	}
	w := newWorld(x.plan(), trace)
	isOver := func() bool { return ctx.Err() != nil }
	w.runUntil(loadStart, isOver)
	d.world, w.weather = w, weatherOf(d.layout, nil)
	s := &sitting{load: w.startLoad(w.ledgers[len(w.ledgers)-x.Ledgers:], x), dealer: d, world: w}
	if d.begin(s.load); x.beside != nil {
		x.beside(s.load)
	}
	for _, b := range d.blows {
		w.calmAt = max(w.calmAt, d.start+b.End()+x.linger())
	}
	w.runUntil(measuringStart-loadStart, isOver)
	for _, phase := range played.Phases {
		w.note("PHASE %s", phase.Name)
		p := period{Phase: phase, start: w.takeStock()}
		w.runUntil(phase.For, isOver)
		p.end = w.takeStock()
		p.opensWithFault, p.beforeFault = d.strikesAt(p.start.at), d.strikesAt(p.end.at)
		s.periods = append(s.periods, p)
	}
	s.stopped = true
	w.runUntil(drainLimit, func() bool { return isOver() || s.open == 0 })
	if w.violation != nil {
		return nil, w.violation
	}
	return s, ctx.Err()
}
