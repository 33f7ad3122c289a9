package exam

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/lab/schedule"
)

// A Fault is one of the schedule's, in terms of hosts.
type Fault struct {
	Action schedule.Kind `json:"action"`
	// At and Until are in seconds from the start.
	At    int `json:"at"`
	Until int `json:"until"`
	// Hosts are those on which it is dealt. A burst has none, since the load hosts send it by themselves.
	Hosts []string `json:"hosts"`
	// Peers has, for each of Hosts, those that it loses or that do not hear it. It is empty if those are all others.
	Peers map[string][]string `json:"peers,omitempty"`
	// Amount is in the unit of the action. Percent repeats that of a loss.
	Amount  float64 `json:"amount,omitempty"`
	Percent int     `json:"percent,omitempty"`
	// Validators are those that it takes out, which hold Power of all.
	Validators []string `json:"validators"`
	Power      float64  `json:"power"`

	blow *schedule.Blow
}

func (f *Fault) isCut() bool {
	return f.Action == schedule.Cut || f.Action == schedule.Unheard || f.Action == schedule.CutLinks
}

func (f *Fault) amount() string {
	if f.Amount == 0 {
		return ""
	}
	return strconv.FormatFloat(f.Amount, 'f', -1, 64)
}

// sites returns the hosts in the order of a schedule's layout.
func (e *Exam) sites() []string { return names(slices.Concat(e.validators, e.senders)) }

func (e *Exam) aimFaults(played *schedule.Schedule) error {
	layout := &schedule.Layout{Regions: schedule.Place(len(e.validators), e.Placement), Loaded: e.loaded(), Seed: e.Seed}
	for i := range e.validators {
		layout.Stakes = append(layout.Stakes, e.Network.Stake(i))
	}
	blows, err := layout.Aim(played)
	if err != nil {
		return err
	}
	slices.SortStableFunc(blows, func(a, b *schedule.Blow) int { return cmp.Compare(a.At, b.At) })
	e.faults = []*Fault{}
	busyUntil := map[string]int{}
	for _, b := range blows {
		switch {
		case b.Kind == schedule.FreezeLeaders || b.Kind == schedule.PowerCut:
			return fmt.Errorf("only the simulator can play %s; on hosts, use %s or %s", b.Kind, schedule.Freeze, schedule.Kill)
		case b.Kind == schedule.Muted || b.Kind == schedule.MuteLinks:
			return fmt.Errorf("only the simulator can play %s; on hosts, use %s", b.Kind, schedule.Unheard)
		case b.At%time.Second != 0 || b.For%time.Second != 0:
			return fmt.Errorf("on hosts, %.80q must begin and end on whole seconds", &b.Fault)
		}
		f := e.faultOf(b, layout)
		for _, host := range f.Hosts {
			if busyUntil[host] > f.At {
				return fmt.Errorf("a host takes one fault at a time, but %.80q finds %s still under another", &b.Fault, host)
			}
			busyUntil[host] = f.Until
		}
		e.faults = append(e.faults, f)
	}
	return nil
}

func (e *Exam) faultOf(b *schedule.Blow, layout *schedule.Layout) *Fault {
	f := &Fault{Action: b.Kind, At: warmUp + int(b.At.Seconds()), Until: warmUp + int(b.End().Seconds()), Amount: b.Amount, blow: b}
	if b.Kind == schedule.Loss {
		f.Percent = int(b.Amount)
	}
	if b.Kind == schedule.CutLinks || b.Peers != "" {
		f.Peers = map[string][]string{}
	}
	for site, host := range e.sites() {
		hitsLoadHosts := f.isCut() || b.Kind == schedule.Loss
		if !b.Hits[site] || site >= len(e.validators) && !hitsLoadHosts || f.isCut() && e.lostTo(b, site) == nil {
			continue
		}
		if f.Hosts = append(f.Hosts, host); f.Peers != nil {
			f.Peers[host] = e.lostTo(b, site)
		}
	}
	if f.isCut() && f.Peers == nil || b.Kind == schedule.Freeze || b.Kind == schedule.Kill {
		f.Validators, f.Power = e.hitBy(f), layout.Power(func(i int) bool { return b.Hits[i] })
	}
	return f
}

// hitBy names the validators in a fault's group.
func (e *Exam) hitBy(f *Fault) (validators []string) {
	for i := range e.validators {
		if f.blow.Hits[i] {
			validators = append(validators, devnet.Name(i))
		}
	}
	return validators
}

// lostTo names the hosts that no packet from a site reaches.
func (e *Exam) lostTo(b *schedule.Blow, from int) (hosts []string) {
	for to, host := range e.sites() {
		if b.Drops(from, to) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// arguments are those of the fault command on one host.
func (e *Exam) arguments(f *Fault, host string) []string {
	switch lost := e.lostTo(f.blow, slices.Index(e.sites(), host)); {
	case f.Action == schedule.CutLinks:
		return append([]string{string(schedule.Cut)}, lost...)
	case f.isCut():
		return append([]string{string(f.Action)}, lost...)
	case f.Action == schedule.Loss || f.Action == schedule.ThinLink:
		return append([]string{string(f.Action), f.amount()}, names(e.Hosts)...)
	default:
		return slices.DeleteFunc([]string{string(f.Action), f.amount()}, func(word string) bool { return word == "" })
	}
}
