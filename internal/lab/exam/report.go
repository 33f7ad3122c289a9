package exam

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

const (
	// goodWaitMs is the p99 within which a returning region's users count as served again.
	goodWaitMs    = 2000
	slowestBlocks = 8
)

// Waits are the p99 of the median and of the worst ledger. Ledgers are never pooled.
type Waits struct {
	MedianMs uint64 `json:"median_ledger_p99_ms"`
	WorstMs  uint64 `json:"worst_ledger_p99_ms"`
	Worst    string `json:"worst_ledger"`
}

func waitsOf(report *figures.Report) (waits Waits) {
	var all []uint64
	for _, ledger := range report.Ledgers {
		if all = append(all, ledger.P99Ms); ledger.P99Ms >= waits.WorstMs {
			waits.WorstMs, waits.Worst = ledger.P99Ms, ledger.Name
		}
	}
	slices.Sort(all)
	waits.MedianMs = figures.Quantile(all, 0.5)
	return waits
}

// A Range is one figure on the median validator, and on the one that has most.
type Range struct {
	Median float64 `json:"median"`
	Most   float64 `json:"most"`
}

// costs are the figures of a validator's use, in the order of a report.
var costs = []struct {
	name, format string
	of           func(*usage.Report) float64
}{
	{"cores", "%.2f", func(u *usage.Report) float64 { return u.Validator.Cores }},
	{"host cores", "%.2f", func(u *usage.Report) float64 { return u.HostCores }},
	{"MiB", "%.0f", func(u *usage.Report) float64 { return float64(u.Validator.MemoryBytes >> 20) }},
	{"Mbit/s to peers", "%.1f", func(u *usage.Report) float64 { return u.Validator.PeerMbitS }},
	{"TCP packets/s", "%.0f", func(u *usage.Report) float64 { return u.HostSegmentsS }},
}

// A PhaseReport is the figures of one phase.
type PhaseReport struct {
	Phase
	// Seen is when the fault put some hosts out of the proctor's reach, if it did.
	Seen *figures.Window `json:"fault_seen,omitempty"`
	// Users and the pace leave out a region that is Away.
	Users   Waits            `json:"users"`
	Regions map[string]Waits `json:"regions"`
	// Others are the ledgers without a burst, in a phase that has one.
	Others *Waits `json:"others,omitempty"`
	// Quick has the waits on the first consumer, if that makes quick blocks.
	Quick *QuickWaits `json:"quick,omitempty"`
	// WorstSecondMs is the p99 of what was sent in one second on one ledger, where that is highest.
	WorstSecondMs uint64 `json:"worst_second_p99_ms"`
	// Sent counts the transactions that were planned for the phase, and Saved those of them that got a receipt.
	Sent            uint64            `json:"sent"`
	Saved           uint64            `json:"saved"`
	LongestGapMs    uint64            `json:"longest_gap_ms"`
	BlocksPerSecond float64           `json:"blocks_per_second"`
	StakeLag        *figures.StakeLag `json:"stake_lag,omitempty"`
	// Blocks and Costs leave out the validators that the fault takes out.
	Blocks *stages.Report   `json:"blocks"`
	Costs  map[string]Range `json:"costs"`
	// Back has, for each ledger, the milliseconds from a region's return until its users' p99 is within
	// 2 s in every later second. It is figures.Endless if that is not so by the end.
	Back map[string]uint64 `json:"back_ms,omitempty"`
}

// QuickWaits are those of one ledger's users.
type QuickWaits struct {
	P50Ms uint64 `json:"p50_ms"`
	P99Ms uint64 `json:"p99_ms"`
}

// A Report is a whole exam's figures.
type Report struct {
	Exam   *Exam         `json:"exam"`
	Start  chain.Time    `json:"start"`
	Phases []PhaseReport `json:"phases"`
	Sent   uint64        `json:"sent"`
	Saved  uint64        `json:"saved"`
	// LatestSendMs is the most that a generator fell behind its plan.
	LatestSendMs uint64 `json:"latest_send_ms"`
	// SteppedMs is the most that a clock was set by, and OffMs and OffAtEndMs the most that one was off after that.
	SteppedMs  int64    `json:"clock_stepped_ms"`
	OffMs      int64    `json:"clock_off_ms"`
	OffAtEndMs int64    `json:"clock_off_at_end_ms"`
	Congestion []string `json:"congestion"`
	// Audits counts those that passed, which together read AuditedBlocks.
	Audits        int    `json:"audits_passed"`
	AuditedBlocks uint64 `json:"audited_blocks"`
	// Problems is empty if every host finished, every transaction was saved and every audit passed.
	Problems []string `json:"problems"`
}

// Mark merges the papers into one report.
func (p *Papers) Mark() *Report {
	report := &Report{Exam: p.exam, Start: p.start, Problems: []string{}}
	for _, host := range p.exam.Hosts {
		report.addHost(host.Name, p.results[host.Name])
	}
	for _, ledger := range p.users("").Report(figures.Window{To: chain.EndOfTime}, false).Ledgers {
		report.Sent, report.Saved = report.Sent+ledger.Sent, report.Saved+ledger.Saved
		report.LatestSendMs = max(report.LatestSendMs, ledger.LatestSendMs)
	}
	if report.Saved < report.Sent {
		report.Problems = append(report.Problems, fmt.Sprintf("%d transactions were not saved", report.Sent-report.Saved))
	}
	if p.start == 0 {
		return report
	}
	for i, phase := range p.exam.Phases() {
		marked := p.markPhase(phase)
		if phase.Away != "" && phase.faults == nil {
			marked.Back = p.back(phase, report.Phases[i-1].Seen)
		}
		report.Phases = append(report.Phases, marked)
	}
	return report
}

func (r *Report) addHost(name string, result *Result) {
	if result == nil {
		r.Problems = append(r.Problems, name+" left no result")
		return
	}
	if result.Failure != "" {
		r.Problems = append(r.Problems, name+": "+result.Failure)
	}
	widen := func(most *int64, by int64) { *most = max(*most, by, -by) }
	widen(&r.SteppedMs, result.SteppedMs)
	widen(&r.OffMs, result.AheadMs)
	widen(&r.OffAtEndMs, result.AheadAtEndMs)
	if !slices.Contains(r.Congestion, result.Congestion) {
		r.Congestion = append(r.Congestion, result.Congestion)
	}
	if result.Audit != nil {
		r.Audits, r.AuditedBlocks = r.Audits+1, r.AuditedBlocks+result.Audit.Blocks
	}
}

// users merges the load of all regions but one.
func (p *Papers) users(without string) *figures.Summary {
	merged := new(figures.Summary)
	for _, region := range slices.Sorted(maps.Keys(p.summaries)) {
		if region != without {
			merged.Merge(p.summaries[region])
		}
	}
	return merged
}

func (p *Papers) markPhase(phase Phase) PhaseReport {
	window := phase.window(p.start)
	users, absent := p.users(phase.Away).Report(window, true), phase.takesOut()
	for _, f := range p.exam.faults {
		// A wrong clock is in its node's traces, and a kill loses those from before it.
		if f.Action == schedule.Clock && slices.Contains(phase.faults, f) || f.Action == schedule.Kill && f.Until > phase.From {
			absent = append(absent, p.exam.hitBy(f)...)
		}
	}
	report := PhaseReport{
		Phase: phase, Seen: p.seen(phase), Users: waitsOf(users), Regions: map[string]Waits{}, StakeLag: users.StakeLag, Costs: p.costs(phase),
		Blocks: stages.Merge(p.traces, stages.Query{Window: window, Absent: absent, Slowest: slowestBlocks}),
	}
	for i, ledger := range users.Ledgers {
		report.Sent, report.Saved = report.Sent+ledger.Sent, report.Saved+ledger.Saved
		if first, _ := devnet.Consumer(0); ledger.Name == first && p.exam.Network.BlockGap > 0 {
			report.Quick = &QuickWaits{ledger.P50Ms, ledger.P99Ms}
		}
		for _, moment := range ledger.Timeline {
			report.WorstSecondMs = max(report.WorstSecondMs, moment.P99Ms)
		}
		report.LongestGapMs = max(report.LongestGapMs, ledger.LongestGapMs)
		if i == 0 || ledger.BlocksPerSecond < report.BlocksPerSecond {
			report.BlocksPerSecond = ledger.BlocksPerSecond
		}
	}
	others := slices.DeleteFunc(slices.Clone(users.Ledgers), func(ledger figures.LedgerReport) bool {
		return slices.ContainsFunc(phase.faults, func(f *Fault) bool { return f.blow.Loads(ledger.Name) })
	})
	if len(others) > 0 && len(others) < len(users.Ledgers) {
		report.Others = new(waitsOf(&figures.Report{Ledgers: others}))
	}
	for region, summary := range p.summaries {
		report.Regions[region] = waitsOf(summary.Report(window, false))
	}
	return report
}

// seen returns the median start and end of the longest silence, on the hosts that had one, that reaches into the fault.
func (p *Papers) seen(phase Phase) *figures.Window {
	if phase.Fault == nil || phase.Fault.Validators == nil && !phase.Fault.isCut() {
		return nil
	}
	planned := figures.Window{From: second(p.start, phase.Fault.At), To: second(p.start, phase.Fault.Until)}
	overlap := func(w figures.Window) chain.Duration { return min(w.To, planned.To).Since(max(w.From, planned.From)) }
	var froms, tos []chain.Time
	for _, host := range names(p.exam.Hosts) {
		if result := p.results[host]; result != nil && len(result.Silences) > 0 {
			longest := slices.MaxFunc(result.Silences, func(a, b figures.Window) int { return cmp.Compare(overlap(a), overlap(b)) })
			if overlap(longest) > 0 {
				froms, tos = append(froms, longest.From), append(tos, longest.To)
			}
		}
	}
	if len(froms) == 0 {
		return nil
	}
	slices.Sort(froms)
	slices.Sort(tos)
	return &figures.Window{From: figures.Quantile(froms, 0.5), To: figures.Quantile(tos, 0.5)}
}

func (p *Papers) costs(phase Phase) map[string]Range {
	ranges := map[string]Range{}
	for _, cost := range costs {
		var all []float64
		for _, result := range p.results {
			if used := result.Usage[phase.Name]; used != nil && !slices.Contains(phase.takesOut(), result.Validator) {
				all = append(all, cost.of(used))
			}
		}
		slices.Sort(all)
		ranges[cost.name] = Range{figures.Quantile(all, 0.5), figures.Quantile(all, 1)}
	}
	return ranges
}

// back counts from when the cut was seen to end, since whoever deals the faults may be late.
func (p *Papers) back(phase Phase, cut *figures.Window) map[string]uint64 {
	summary, window := p.summaries[phase.Away], phase.window(p.start)
	if summary == nil {
		return nil
	}
	returned := window.From
	if cut != nil {
		returned = cut.To
	}
	back := map[string]uint64{}
	for _, ledger := range summary.Report(window, true).Ledgers {
		back[ledger.Name] = 0
		for _, moment := range ledger.Timeline {
			if end := moment.Time + 1000; moment.P99Ms > goodWaitMs && end >= min(window.To, summary.End) {
				back[ledger.Name] = figures.Endless
			} else if moment.P99Ms > goodWaitMs {
				back[ledger.Name] = uint64(end.Since(returned))
			}
		}
	}
	return back
}
