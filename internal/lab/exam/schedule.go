package exam

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/figures"
)

// The faults, in the order in which they come.
const (
	Leader = "leader"
	Freeze = "freeze"
	Loss   = "loss"
	Region = "region"
)

// AllFaults are those of a whole exam.
var AllFaults = []string{Leader, Freeze, Loss, Region}

// CalmPhase is the first, which every exam has.
const CalmPhase = "calm"

const (
	// warmUp is the seconds of load that count in no phase, in which connections open.
	warmUp = 5
	// leadIn is the seconds by which a phase begins before its fault. A fault also delays what was
	// sent just before it, and that must not count against the phase before.
	leadIn = 2
	// frozenShare bounds the power that freezes: v1 to v7 of 150.
	frozenShare = 0.31
	lossPercent = 1
)

// A Fault is what is done to some hosts for a part of a phase, until its end.
type Fault struct {
	// Action is "cut" from all other hosts without a reset, "freeze", or "loss" of a share of the packets.
	Action string `json:"action"`
	// At is in seconds from the start.
	At      int      `json:"at"`
	Hosts   []string `json:"hosts"`
	Percent int      `json:"percent,omitempty"`
	// Validators are those that it takes out, which hold Power of all.
	Validators []string `json:"validators"`
	Power      float64  `json:"power"`
}

// A Phase is a span of the exam, in seconds from the start.
type Phase struct {
	Name  string `json:"name"`
	From  int    `json:"from"`
	To    int    `json:"to"`
	Fault *Fault `json:"fault,omitempty"`
	// Away is a region whose users cannot reach a quorum, or have only just come back.
	Away string `json:"away,omitempty"`
}

func second(start chain.Time, seconds int) chain.Time { return start + chain.Time(seconds*1000) }

func (p *Phase) window(start chain.Time) figures.Window {
	return figures.Window{From: second(start, p.From), To: second(start, p.To)}
}

// takesOut names the validators that do no work in the phase.
func (p *Phase) takesOut() []string {
	if p.Fault == nil {
		return nil
	}
	return p.Fault.Validators
}

// Phases returns the schedule.
func (e *Exam) Phases() []Phase {
	phases, outage := []Phase{{Name: CalmPhase, From: warmUp, To: warmUp + int(e.Calm.Seconds())}}, int(e.Outage.Seconds())
	add := func(name string, seconds int, fault *Fault, away string) {
		from := phases[len(phases)-1].To
		if fault != nil {
			fault.At, seconds = from+leadIn, seconds+leadIn
		}
		phases = append(phases, Phase{name, from, from + seconds, fault, away})
	}
	if slices.Contains(e.Faults, Leader) {
		add("leader-cut", outage, e.fault("cut", func(i int) bool { return i == 0 }), "")
		add("leader-back", outage/2, nil, "")
	}
	if slices.Contains(e.Faults, Freeze) {
		add("frozen", outage, e.fault("freeze", e.freezes), "")
		add("thawed", outage/2, nil, "")
	}
	if slices.Contains(e.Faults, Loss) {
		add("loss", outage*2/3, &Fault{Action: "loss", Hosts: names(e.Hosts), Percent: lossPercent}, "")
	}
	if slices.Contains(e.Faults, Region) {
		far := e.senders[len(e.senders)-1]
		cut := e.fault("cut", func(i int) bool { return e.validators[i].Region == far.Region })
		cut.Hosts = append(cut.Hosts, far.Name)
		add("region-cut", outage*2/3, cut, far.Region)
		add("region-back", outage+leadIn, nil, far.Region)
	}
	return phases
}

// length is the seconds of load.
func (e *Exam) length() int {
	phases := e.Phases()
	return phases[len(phases)-1].To
}

// freezes holds for the largest validators after v0, as many as stay within frozenShare.
func (e *Exam) freezes(i int) bool {
	return i > 0 && e.power(func(j int) bool { return j > 0 && j <= i }) <= frozenShare
}

func (e *Exam) power(of func(validator int) bool) float64 {
	var some, all uint64
	for i := range e.validators {
		if all += e.Network.Stake(i); of(i) {
			some += e.Network.Stake(i)
		}
	}
	return float64(some) / float64(all)
}

func (e *Exam) fault(action string, hits func(validator int) bool) *Fault {
	fault := &Fault{Action: action, Power: e.power(hits)}
	for i, host := range e.validators {
		if hits(i) {
			fault.Hosts, fault.Validators = append(fault.Hosts, host.Name), append(fault.Validators, devnet.Name(i))
		}
	}
	return fault
}

func (e *Exam) checkSchedule() error {
	// A node keeps the traces of about an hour.
	if e.Calm < time.Second || e.Calm > time.Hour || e.Outage < 2*time.Second || e.Outage > 5*time.Minute {
		return fmt.Errorf("--calm must be from 1s to 1h and --outage from 2s to 5m, not %v and %v", e.Calm, e.Outage)
	}
	for _, name := range e.Faults {
		if !slices.Contains(AllFaults, name) {
			return fmt.Errorf("there is no fault %.40q; choose from %s, or pass --faults none", name, strings.Join(AllFaults, ", "))
		}
	}
	var known []string
	for _, phase := range e.Phases() {
		if known = append(known, phase.Name); phase.Fault != nil && 3*phase.Fault.Power >= 1 {
			return fmt.Errorf("the phase %s would take out %.0f%% of the power and leave no quorum; use more validators, or leave it out of --faults",
				phase.Name, 100*phase.Fault.Power)
		}
	}
	if !slices.Contains(known, e.ProfilePhase) {
		return fmt.Errorf("there is no phase %.40q to profile; they are %s", e.ProfilePhase, strings.Join(known, ", "))
	}
	return nil
}

// A Schedule is what someone who deals the faults needs to know.
type Schedule struct {
	Proctor string `json:"proctor"`
	// Validators has the host of each.
	Validators []string `json:"validators"`
	Phases     []Phase  `json:"phases"`
}

// Schedule returns who runs where, and what happens when.
func (e *Exam) Schedule() *Schedule { return &Schedule{e.Proctor(), names(e.validators), e.Phases()} }

// Describe writes the schedule for a person, with tabs between columns.
func (s *Schedule) Describe(w io.Writer) {
	console.Row(w, "phase", "from", "to", "fault")
	for _, phase := range s.Phases {
		what := ""
		if f := phase.Fault; f != nil {
			what = fmt.Sprintf("%s at %d s; hosts hit: %d; power taken out: %.0f%%", f.Action, f.At, len(f.Hosts), 100*f.Power)
		}
		console.Row(w, phase.Name, phase.From, phase.To, what)
	}
	fmt.Fprintf(w, "There are %d validators, and the proctor is %s.\n", len(s.Validators), s.Proctor)
}
