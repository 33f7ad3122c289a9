package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/lab/schedule"
)

// A Table plays the hard cases on one network. Their loads are parts of its capacity, so that a row means the same on any machines.
type Table struct {
	Validators int `json:"validators"`
	Ledgers    int `json:"ledgers"`
	// Cores is what a validator may use. Small machines are quicker to simulate, since less fills them.
	Cores    float64 `json:"cores"`
	Machines string  `json:"machines"`
	// Each case is played with so many Seeds, counting up from Seed.
	Seed  uint64   `json:"seed"`
	Seeds int      `json:"seeds"`
	Cases []string `json:"cases"`
}

// A hardCase is one row of a Table.
type hardCase struct {
	name string
	// load is a part of the capacity. fault is a line of a schedule, without its times.
	load             float64
	fault, adversary string
	// small means that the adversaries are the smallest validators.
	small bool
	// links, unless 0, is the part of what the load needs that is left of every link.
	links float64
	quick bool
	// p99 and gap are the bounds on a wait and on the time between blocks, unless 0.
	p99, gap time.Duration
}

const lightLoad = 0.25

var hardCases = []hardCase{
	{name: "calm", load: lightLoad, p99: 1350 * time.Millisecond},
	{name: "70%", load: 0.7, p99: 1600 * time.Millisecond},
	{name: "85%", load: 0.85, p99: 1600 * time.Millisecond},
	{name: "300%", load: 3},
	{name: "kill", load: lightLoad, fault: "kill minority", p99: 2 * time.Second},
	{name: "freeze", load: lightLoad, fault: "freeze minority", p99: 2 * time.Second},
	{name: "slow-cores", load: lightLoad, fault: "other-work minority 9", p99: 2 * time.Second},
	{name: "slow-disks", load: lightLoad, fault: "slow-disk minority 20", p99: 2 * time.Second},
	{name: "region-cut", load: lightLoad, fault: "cut C", p99: 2 * time.Second},
	{name: "freeze-at-75%", load: 0.75, fault: "freeze minority", p99: 3 * time.Second},
	{name: "region-cut-at-75%", load: 0.75, fault: "cut C", p99: 3 * time.Second},
	{name: "withholders", load: 0.5, adversary: withholder, small: true, p99: 3 * time.Second},
	{name: "censors", load: 0.5, adversary: txCensor, p99: 3 * time.Second},
	{name: "stallers", load: 0.5, adversary: staller, p99: 3 * time.Second},
	{name: "equivocators", load: 0.5, adversary: equivocator, p99: 3 * time.Second},
	{name: "stuffers", load: 0.5, adversary: stuffer, p99: 3 * time.Second},
	{name: "thin-links", load: 0.5, links: 1.0 / 3, gap: 3 * time.Second},
	{name: "quick", load: lightLoad, quick: true, p99: 450 * time.Millisecond},
	{name: "quick-freeze", load: lightLoad, quick: true, fault: "freeze minority", p99: 1600 * time.Millisecond},
}

// CaseNames returns the rows that a Table can play.
func CaseNames() (names []string) {
	for _, c := range hardCases {
		names = append(names, c.name)
	}
	return names
}

// A TableReport has a row for each case.
type TableReport struct {
	Table Table `json:"table"`
	// Capacity is the transactions a second, on all ledgers together, that would fill the median validator's cores.
	Capacity int   `json:"capacity"`
	Rows     []Row `json:"rows"`
}

// A Row is one case, with a figure or a phase for each seed.
type Row struct {
	Case string `json:"case"`
	// P99Ms is of the worst ledger in the worst region that is not cut off, and GapMs the longest there without a block.
	P99Ms      []uint64      `json:"p99_ms"`
	GapMs      []uint64      `json:"gap_ms"`
	P99BoundMs uint64        `json:"p99_bound_ms,omitempty"`
	GapBoundMs uint64        `json:"gap_bound_ms,omitempty"`
	Phases     []PhaseReport `json:"phases"`
}

// A case has warmSpan to reach its load, and its fault then lasts for hardSpan.
const warmSpan, hardSpan = 8 * time.Second, 14 * time.Second

// Play measures the capacity, and then plays every case and seed, so many at a time.
func (t Table) Play(ctx context.Context, workers int) (*TableReport, error) {
	cases, err := t.chosen()
	if err != nil {
		return nil, err
	}
	capacity, err := t.capacity(ctx)
	if err != nil {
		return nil, err
	}
	report := &TableReport{Table: t, Capacity: int(capacity), Rows: make([]Row, len(cases))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i, c := range cases {
		row := &report.Rows[i]
		*row = Row{
			Case: c.name, P99BoundMs: uint64(c.p99.Milliseconds()), GapBoundMs: uint64(c.gap.Milliseconds()),
			P99Ms: make([]uint64, t.Seeds), GapMs: make([]uint64, t.Seeds), Phases: make([]PhaseReport, t.Seeds),
		}
		for run := range t.Seeds {
			group.Go(func() error {
				seed := t.Seed + uint64(run)
				played, err := t.exam(c, capacity, seed, warmSpan, hardSpan).Run(ctx, nil)
				if err != nil {
					return fmt.Errorf("case %s, seed %d: %w", c.name, seed, err)
				}
				row.take(run, c, played.Phases[1])
				return nil
			})
		}
	}
	return report, group.Wait()
}

func (t Table) chosen() ([]hardCase, error) {
	if t.Seeds < 1 || t.Seeds > 1000 || t.Cores < 0.05 || t.Cores > 256 {
		return nil, errors.New("--seeds is from 1 to 1000, and --cores from 0.05 to 256")
	}
	for _, name := range t.Cases {
		if !slices.Contains(CaseNames(), name) {
			return nil, fmt.Errorf("there is no case %.40q; they are %s", name, strings.Join(CaseNames(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(hardCases), func(c hardCase) bool { return len(t.Cases) > 0 && !slices.Contains(t.Cases, c.name) }), nil
}

func (r *Row) take(run int, c hardCase, phase PhaseReport) {
	r.Phases[run] = phase
	for _, region := range phase.Regions {
		if c.fault != "cut "+region.Region {
			r.P99Ms[run], r.GapMs[run] = max(r.P99Ms[run], region.WorstP99Ms), max(r.GapMs[run], uint64(region.LongestGapMs))
		}
	}
}

// capacity extrapolates from two light loads. So it does not depend on what the engine would admit.
func (t Table) capacity(ctx context.Context) (float64, error) {
	guess := t.Cores / new(costs).ofPayment().Seconds()
	var cores, saved [2]float64
	for i, load := range []float64{0.05, 0.25} {
		played, err := t.exam(hardCase{load: load}, guess, t.Seed, 3*time.Second, 8*time.Second).Run(ctx, nil)
		if err != nil {
			return 0, fmt.Errorf("measuring the capacity: %w", err)
		}
		cores[i], saved[i] = played.Phases[1].MedianCores, float64(played.Phases[1].Saved)
	}
	if saved[1] <= saved[0] || cores[1] <= cores[0] || cores[1] >= t.Cores*0.9 {
		return 0, errors.New("these machines are full at a light load; give them more --cores")
	}
	return saved[1] + (t.Cores-cores[1])*(saved[1]-saved[0])/(cores[1]-cores[0]), nil
}

func (t Table) exam(c hardCase, capacity float64, seed uint64, warm, hard time.Duration) Exam {
	x, each := DefaultExam(), capacity/float64(max(t.Ledgers, 1))
	x.Seed, x.VariedLeaders, x.Placement, x.Machines = seed, true, schedule.Far, t.Machines
	x.Validators, x.Ledgers, x.Cores, x.UplinkMbit = t.Validators, t.Ledgers, int(t.Cores+0.999), 2000
	// A full block is then about 100 simulated transactions, or more.
	x.Rate, x.Scale = max(int(each/20), 1), min(max(int(each/100), 1), 100)
	x.Impatient, x.Adversary = c.load > 1 || c.links > 0, c.adversary
	if c.quick {
		x.BlockGap = chain.DurationOf(70 * time.Millisecond)
	}
	if c.small {
		x.Cheats = smallest(x.placed())
	}
	text := fmt.Sprintf("phase warm %v\nphase hard %v\nat 0s for %[3]v cpu-limit all %.3[4]f\nat 0s for %[3]v burst all %[5]d\n",
		warm, hard, warm+hard, t.Cores, max(int(each*c.load), 1))
	if c.links > 0 {
		// A validator sends each byte 4/3 times.
		c.fault = fmt.Sprintf("thin-link all %.1f", max(c.links*capacity*c.load*paymentBytes*8/1e6*4/3, 1))
	}
	if c.fault != "" {
		text += fmt.Sprintf("at %v for %v %s\n", warm, hard, c.fault)
	}
	x.Schedule = must(schedule.Parse(text))
	return x
}

// smallest names the last validators, as many as hold under 29% of the power.
func smallest(l *schedule.Layout) string {
	var names []string
	for from := len(l.Stakes) - 1; from > 0 && l.Power(func(i int) bool { return i >= from }) < 0.29; from-- {
		names = append(names, fmt.Sprint("v", from))
	}
	return strings.Join(names, ",")
}
