package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"harbor/internal/lab/schedule"
)

const (
	// faultsSpan is the phase in which a random exam's faults strike, and drawTick the unit of their times.
	faultsSpan, drawTick = 40 * time.Second, 100 * time.Millisecond
	// maxDraws bounds the tries at a fault that leaves a healthy quorum.
	maxDraws = 100
)

// DrawExam returns the judged exam that a seed stands for: a network, perhaps adversaries, and a mixture of faults.
func DrawExam(seed uint64) Exam {
	d := draw{Rand: rand.New(rand.NewPCG(seed, 3))}
	d.network()
	d.exam.Seed, d.exam.Judged = seed, true
	d.faults()
	return d.exam
}

type draw struct {
	*rand.Rand
	exam Exam
}

func (d *draw) between(least, most int) int { return least + d.IntN(most-least+1) }

// network draws until the exam is one that can be held, and no validator alone can stop it.
func (d *draw) network() {
	cheats := d.IntN(3) == 0
	for {
		x := DefaultExam()
		x.Validators, x.Ledgers, x.Rate = pick(d.Rand, 7, 7, 7, 8, 9, 10, 12, 15), pick(d.Rand, 1, 1, 1, 2), pick(d.Rand, 1000, 1000, 1000, 2000)
		x.Cores, x.HostCores, x.EvenEntries = pick(d.Rand, 1, 2, 4), pick(d.Rand, 0, 0, 16), d.IntN(4) == 0
		x.Scale, x.BlockInterval = 50, pick(d.Rand, time.Second, time.Second, time.Second, 500*time.Millisecond)
		ab, bc := d.between(10, 120), d.between(20, 160)
		x.RoundTripsMs = []int{ab, bc, d.between(max(ab, bc), min(ab+bc, 240))}
		mostStake := pick(d.Rand, 1, 3, 10)
		for range x.Validators {
			x.Regions, x.Stakes = x.Regions+pick(d.Rand, schedule.Regions...), append(x.Stakes, d.between(1, mostStake))
		}
		if d.exam = x; cheats {
			x.Adversary, x.Cheats = pick(d.Rand, AdversaryNames()...), d.some(x.Validators/3)
		}
		largest := slices.Index(x.Stakes, slices.Max(x.Stakes))
		if d.exam = x; x.check() == nil && 3*x.layout().Power(func(i int) bool { return i == largest }) < 1 {
			return
		}
	}
}

// some returns a group of one validator or more.
func (d *draw) some(most int) string {
	var names []string
	for _, i := range slices.Sorted(slices.Values(d.Perm(d.exam.Validators)[:d.between(1, most)])) {
		names = append(names, fmt.Sprint("v", i))
	}
	return strings.Join(names, ",")
}

// faults keeps a healthy quorum connected, since only then are waits judged. One exam in five also has a
// fault that need not, for the mark that it may leave.
func (d *draw) faults() {
	x := &d.exam
	x.Schedule = &schedule.Schedule{Phases: []schedule.Phase{{Name: "faults", For: faultsSpan}}}
	s := x.Schedule
	for wanted, tries := d.between(2, 7), 0; len(s.Faults) < wanted && tries < maxDraws; tries++ {
		if s.Faults = append(s.Faults, d.fault(d.some(x.Validators/3), 25*time.Second)); !x.keepsAHealthyQuorum() {
			s.Faults = s.Faults[:len(s.Faults)-1]
		}
	}
	if d.IntN(5) == 0 {
		s.Faults = append(s.Faults, d.fault(pick(d.Rand, schedule.All, d.some(x.Validators)), 10*time.Second))
	}
	slices.SortStableFunc(s.Faults, func(a, b schedule.Fault) int { return cmp.Compare(a.At, b.At) })
}

func (d *draw) fault(victims string, longest time.Duration) schedule.Fault {
	f := schedule.Fault{On: victims}
	f.For = drawTick * time.Duration(d.between(1, int(pick(d.Rand, 2*time.Second, longest/2, longest, longest)/drawTick)))
	f.At = drawTick * time.Duration(d.between(0, int((faultsSpan-f.For)/drawTick)))
	region := func() string { return pick(d.Rand, schedule.Regions...) }
	with := func(kind schedule.Kind, amounts ...float64) func() {
		return func() { f.Kind, f.Amount = kind, pick(d.Rand, amounts...) }
	}
	cut := func() {
		f.Kind = pick(d.Rand, schedule.Cut, schedule.Unheard)
		f.On, f.Peers = pick(d.Rand, victims, victims, region()), pick(d.Rand, "", region(), d.some(d.exam.Validators/2))
		if f.Peers == f.On {
			f.Peers = ""
		}
	}
	pick(d.Rand, cut, cut, cut, cut,
		func() { f.Kind, f.On, f.Amount = schedule.CutLinks, schedule.All, pick(d.Rand, 5.0, 15, 25) },
		func() { f.Kind, f.On, f.Amount = schedule.FreezeLeaders, "quill", pick(d.Rand, 1.0, 2) },
		func() {
			f.Kind, f.On, f.For, f.Amount = schedule.Burst, "quill", min(f.For, 6*time.Second), pick(d.Rand, 5000.0, 10_000)
		},
		with(schedule.Freeze, 0), with(schedule.Kill, 0), with(schedule.PowerCut, 0),
		with(schedule.SlowDisk, 5, 20, 40), with(schedule.ThinLink, 1, 5, 20), with(schedule.Loss, 1, 5, 20),
		with(schedule.Clock, -5000, -700, -200, 200, 700, 5000), with(schedule.OtherWork, 1, 6, 30), with(schedule.CPULimit, 0.05, 0.2, 0.5),
	)()
	return f
}

// keepsAHealthyQuorum looks at each time at which a fault strikes, since only that can lose one.
func (x *Exam) keepsAHealthyQuorum() bool {
	d := &dealer{layout: x.layout()}
	d.blows = must(d.layout.Aim(x.Schedule))
	b := x.newBench(d)
	return !slices.ContainsFunc(d.blows, func(blow *schedule.Blow) bool { return b.outlook(blow.At, blow.At).sound == nil })
}
