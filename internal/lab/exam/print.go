package exam

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
	"harbor/internal/lab/stages"
)

// maxProblems is how many a person is shown. A fault of the network is repeated by every host.
const maxProblems = 12

func (w Waits) String() string {
	if w.MedianMs == w.WorstMs {
		return figures.Milliseconds(w.WorstMs)
	}
	return figures.Milliseconds(w.MedianMs) + "; " + figures.Milliseconds(w.WorstMs)
}

// Describe writes the report for a person, with tabs between columns. It says where the blocks' time
// went in the phases that are named.
func (r *Report) Describe(w io.Writer, traced []string) {
	e := r.Exam
	var rates []string
	for _, name := range e.loaded() {
		rates = append(rates, fmt.Sprintf("%s %g", name, e.Rates[name]))
	}
	fmt.Fprintf(w, "%d validators in the %s placement, %d ledgers with blocks every %v, TCP %s.\nTransactions a second: %s.\n\n",
		e.Network.Validators, e.Placement, len(e.Ledgers()), e.Network.Settings.BlockInterval, strings.Join(r.Congestion, " and "), strings.Join(rates, ", "))
	r.describeWaits(w)
	r.describeCosts(w)
	for _, phase := range r.Phases {
		if slices.Contains(traced, phase.Name) {
			fmt.Fprintf(w, "Phase %s. ", phase.Name)
			phase.Blocks.Describe(w, r.Start)
			fmt.Fprintln(w)
		}
	}
	fmt.Fprintf(w, "Clocks were set by up to %d ms, and were off by up to %d ms at the start and %d ms at the end.\n", r.SteppedMs, r.OffMs, r.OffAtEndMs)
	fmt.Fprintf(w, "%s of %s transactions were saved. The generators fell up to %d ms behind their plan.\n",
		console.Amount(r.Saved), console.Amount(r.Sent), r.LatestSendMs)
	fmt.Fprintf(w, "%d of %d audits passed, over %s blocks.\n", r.Audits, len(schedule.Regions), console.Amount(r.AuditedBlocks))
	for _, problem := range r.Problems[:min(len(r.Problems), maxProblems)] {
		fmt.Fprintln(w, "Problem:", console.Text(problem))
	}
}

func (r *Report) describeWaits(w io.Writer) {
	fmt.Fprintln(w, "Waits are the p99 in ms on the median; the worst ledger. Users in a region that is away count only in its own column.")
	console.Row(w, "phase", "seconds", "fault seen", "users", "worst on", "A", "B", "C", "other ledgers", "worst second", "saved of sent", "longest gap", "blocks/s", "stamp to final", "stake lag")
	for _, p := range r.Phases {
		seen, lag, others := "-", "-", "-"
		if p.Others != nil {
			others = p.Others.String()
		}
		if p.Seen != nil {
			seen = fmt.Sprintf("%.1f-%.1f", p.Seen.From.Since(r.Start).Std().Seconds(), p.Seen.To.Since(r.Start).Std().Seconds())
		}
		if p.StakeLag != nil {
			lag = figures.Milliseconds(p.StakeLag.P50Ms) + " / " + figures.Milliseconds(p.StakeLag.P99Ms)
		}
		console.Row(w, p.Name, fmt.Sprintf("%d-%d", p.From, p.To), seen, p.Users, p.Users.Worst, p.Regions["A"], p.Regions["B"], p.Regions["C"],
			others, figures.Milliseconds(p.WorstSecondMs), fmt.Sprint(p.Saved, " / ", p.Sent), p.LongestGapMs, fmt.Sprintf("%.2f", p.BlocksPerSecond), p.Blocks.Final(stages.Everywhere), lag)
	}
	for _, p := range r.Phases {
		if p.Quick != nil {
			fmt.Fprintf(w, "In %s, the first quick ledger's users waited %s ms at p50 and %s ms at p99.\n", p.Name, figures.Milliseconds(p.Quick.P50Ms), figures.Milliseconds(p.Quick.P99Ms))
		}
		if back := slices.Sorted(maps.Values(p.Back)); len(back) > 0 {
			fmt.Fprintf(w, "Region %s's users were back under 2 s after %s ms on the median ledger, and %s ms on the worst.\n",
				p.Away, figures.Milliseconds(figures.Quantile(back, 0.5)), figures.Milliseconds(figures.Quantile(back, 1)))
		}
	}
	fmt.Fprintln(w)
}

func (r *Report) describeCosts(w io.Writer) {
	head := []any{"a validator, median / most"}
	for _, cost := range costs {
		head = append(head, cost.name)
	}
	console.Row(w, append(head, "slowest block: due to final")...)
	for _, p := range r.Phases {
		cells := []any{p.Name}
		for _, cost := range costs {
			cells = append(cells, fmt.Sprintf(cost.format+" / "+cost.format, p.Costs[cost.name].Median, p.Costs[cost.name].Most))
		}
		for _, b := range p.Blocks.Slowest[:min(len(p.Blocks.Slowest), 1)] {
			cells = append(cells, fmt.Sprintf("%d ms in round %d, %+d until %s", b.TookMs, b.Round, b.LostMs, b.LostIn))
		}
		console.Row(w, cells...)
	}
	fmt.Fprintln(w)
}
