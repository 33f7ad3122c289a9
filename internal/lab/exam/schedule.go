package exam

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
)

// The usual faults, in the order in which they come.
const (
	Leader = "leader"
	Freeze = "freeze"
	Loss   = "loss"
	Region = "region"
)

// AllFaults are those of a usual exam.
var AllFaults = []string{Leader, Freeze, Loss, Region}

// CalmPhase is the first of a usual exam.
const CalmPhase = "calm"

const (
	// warmUp is the seconds of load that count in no phase, in which connections open.
	warmUp = 5
	// LeadIn is by how much a named phase begins before its fault. A fault also delays what was
	// sent just before it, and that must not count against the phase before.
	LeadIn = 2 * time.Second
)

// A Phase is a span of the exam, in seconds from the start.
type Phase struct {
	Name string `json:"name"`
	From int    `json:"from"`
	To   int    `json:"to"`
	// Fault is the first that begins in it.
	Fault *Fault `json:"fault,omitempty"`
	// Away is a region whose users cannot reach a quorum, or have only just come back.
	Away string `json:"away,omitempty"`
	// faults are all that reach into it.
	faults []*Fault
}

func second(start chain.Time, seconds int) chain.Time { return start + chain.Time(seconds*1000) }

func (p *Phase) window(start chain.Time) figures.Window {
	return figures.Window{From: second(start, p.From), To: second(start, p.To)}
}

// takesOut names the validators that do no work in some of the phase.
func (p *Phase) takesOut() (names []string) {
	for _, f := range p.faults {
		names = append(names, f.Validators...)
	}
	return names
}

// usual returns the schedule of Calm, Outage and Faults.
func (e *Exam) usual() (*schedule.Schedule, error) {
	// A node keeps the traces of about an hour.
	if e.Calm < time.Second || e.Calm > time.Hour || e.Outage < 2*time.Second || e.Outage > 5*time.Minute {
		return nil, fmt.Errorf("--calm must be from 1s to 1h and --outage from 2s to 5m, not %v and %v", e.Calm, e.Outage)
	}
	for _, name := range e.Faults {
		if !slices.Contains(AllFaults, name) {
			return nil, fmt.Errorf("there is no fault %.40q; choose from %s, or pass --faults none", name, strings.Join(AllFaults, ", "))
		}
	}
	var named, titles []string
	for _, p := range []struct {
		fault, name, title string
		span               time.Duration
	}{
		{"", "calm", CalmPhase, e.Calm},
		{Leader, "cut", "leader-cut", e.Outage}, {Leader, "return", "leader-back", e.Outage / 2},
		{Freeze, "freeze", "frozen", e.Outage}, {Freeze, "thaw", "thawed", e.Outage / 2},
		{Loss, "loss", "loss", e.Outage * 2 / 3},
		{Region, "region-cut", "region-cut", e.Outage * 2 / 3}, {Region, "region-return", "region-back", e.Outage + LeadIn},
	} {
		if p.fault == "" || slices.Contains(e.Faults, p.fault) {
			named, titles = append(named, fmt.Sprint(p.name, ":", p.span.Truncate(time.Second))), append(titles, p.title)
		}
	}
	s, err := schedule.Named(named, schedule.Options{LeadIn: LeadIn})
	if err != nil {
		return nil, err
	}
	for i, title := range titles {
		s.Phases[i].Name = title
	}
	return s, nil
}

// settleSchedule works out the phases and the faults, and refuses what hosts could not go through.
func (e *Exam) settleSchedule() (err error) {
	played := e.Played
	if played == nil {
		if played, err = e.usual(); err != nil {
			return err
		}
	}
	if err := e.aimFaults(played); err != nil {
		return err
	}
	e.phases = nil
	var known []string
	for i, planned := range played.Phases {
		if planned.For%time.Second != 0 {
			return fmt.Errorf("the load is counted by whole seconds, so the phase %.40q cannot take %v", planned.Name, planned.For)
		}
		p := Phase{Name: planned.Name, From: e.length(), To: e.length() + int(planned.For.Seconds())}
		// Results are kept by the phase's name.
		for count := 2; slices.Contains(known, p.Name); count++ {
			p.Name = fmt.Sprint(planned.Name, "-", count)
		}
		if err := e.meetFaults(&p); err != nil {
			return err
		}
		if i > 0 && p.faults == nil && e.phases[i-1].faults != nil {
			p.Away = e.phases[i-1].Away
		}
		e.phases, known = append(e.phases, p), append(known, p.Name)
	}
	if !slices.Contains(known, e.ProfilePhase) && (e.Profiled != nil || e.ProfilePhase != CalmPhase) {
		return fmt.Errorf("there is no phase %.40q to profile; they are %s", e.ProfilePhase, strings.Join(known, ", "))
	}
	return nil
}

func (e *Exam) meetFaults(p *Phase) error {
	for _, f := range e.faults {
		if f.At >= p.To || f.Until <= p.From {
			continue
		}
		if 3*f.Power >= 1 {
			return fmt.Errorf("the phase %s would take out %.0f%% of the power and leave no quorum; use more validators, or leave it out",
				p.Name, 100*f.Power)
		}
		if p.faults = append(p.faults, f); p.Fault == nil && f.At >= p.From {
			p.Fault = f
		}
		if f.Validators != nil && f.isCut() && slices.Contains(schedule.Regions, f.blow.On) {
			p.Away = f.blow.On
		}
	}
	return nil
}

// Phases returns the schedule.
func (e *Exam) Phases() []Phase { return e.phases }

// length is the seconds of load.
func (e *Exam) length() int {
	if len(e.phases) == 0 {
		return warmUp
	}
	return e.phases[len(e.phases)-1].To
}

// A Schedule is what someone who deals the faults needs to know.
type Schedule struct {
	Proctor string `json:"proctor"`
	// Validators has the host of each.
	Validators []string `json:"validators"`
	Phases     []Phase  `json:"phases"`
	Faults     []*Fault `json:"faults"`
}

// Schedule returns who runs where, and what happens when.
func (e *Exam) Schedule() *Schedule {
	return &Schedule{e.Proctor(), names(e.validators), e.phases, e.faults}
}

// Describe writes the schedule for a person, with tabs between columns.
func (s *Schedule) Describe(w io.Writer) {
	console.Row(w, "phase", "from", "to", "fault")
	for _, phase := range s.Phases {
		var what []string
		for _, f := range phase.faults {
			action := strings.TrimSpace(strings.Join([]string{string(f.Action), f.blow.On, f.blow.Peers + f.amount()}, " "))
			what = append(what, fmt.Sprintf("%s from %d to %d s; hosts hit: %d; power taken out: %.0f%%", action, f.At, f.Until, len(f.Hosts), 100*f.Power))
		}
		console.Row(w, phase.Name, phase.From, phase.To, strings.Join(what, ". "))
	}
	fmt.Fprintf(w, "There are %d validators, and the proctor is %s.\n", len(s.Validators), s.Proctor)
}
