package breakdown

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/usage"
)

func (t Tail) String() string { return fmt.Sprintf("%d, %d, %d", t[0], t[1], t[2]) }

// Describe writes the table for a person, with tabs between columns. Times of day are shown from start.
func (t *Table) Describe(w io.Writer, start chain.Time) {
	t.describeLimit(w)
	t.describePhases(w)
	if m := t.Machines; m != nil {
		fmt.Fprintln(w)
		console.Row(w, fmt.Sprintf("%d machines", m.Count), "median", "90%", "most", "")
		for _, g := range m.Gauges {
			console.Row(w, g.Name, number(g.Median), number(g.P90), number(g.Most), g.MostOn)
		}
		fmt.Fprintf(w, "Processors: %s.\n", tallies(m.Processors))
	}
	fmt.Fprintln(w)
	console.Row(w, "last to finish", "region", "blocks", "ms behind", "lost while", "why")
	for _, s := range t.Last {
		console.Row(w, s.Validator, cmp.Or(s.Region, "-"), s.Blocks, s.BehindMs, s.LostIn, s.Why)
	}
	fmt.Fprintf(w, "\nWhat bounded a block's size: %s. %d of %d blocks needed a later round.\n", tallies(t.Bounds), t.LaterRounds, t.Blocks)
	for _, r := range t.Returns {
		outcome := "a node of it had not voted by the end of its trace"
		if r.VotedAfterMs != nil {
			outcome = fmt.Sprintf("voted on every ledger within %.1f s", float64(*r.VotedAfterMs)/1000)
		}
		fmt.Fprintf(w, "%s started again at %.0f s, and %s.\n", r.Validator, r.At.Since(start).Std().Seconds(), outcome)
	}
	if len(t.Missing) > 0 {
		fmt.Fprintf(w, "Blocks missing from traces, as after a restart or a sync: %s.\n", tallies(t.Missing))
	}
}

func (t *Table) describeLimit(w io.Writer) {
	l := t.Limit
	if l == nil {
		return
	}
	console.Row(w, "result", "measured", "limit", "how the limit is counted")
	console.Row(w, "tx/s", number(t.Rate), number(l.Rate), fmt.Sprintf("%.3g cores; %.2f µs for a signature and %d rounds of SHA-256 at %.0f ns, as timed on the median machine",
		l.Cores, l.SignatureMicros, usage.HashRounds, 1000*l.HashMicros))
	if t.Waits != nil && l.P99Ms > 0 {
		console.Row(w, "typical wait, ms", figures.Milliseconds(t.Waits.P50Ms), l.P50Ms, fmt.Sprintf("a forward, the rest of an interval of %d ms, and the proposal and both votes", l.IntervalMs))
		console.Row(w, "slowest 1%, ms", figures.Milliseconds(t.Waits.P99Ms), l.P99Ms, "sent straight to all, over the measured round trips, with free computing")
	}
	fmt.Fprintln(w)
}

func (t *Table) describePhases(w io.Writer) {
	var total float64
	for _, p := range t.Phases {
		total += p.MeanMs
	}
	fmt.Fprintln(w, "When half of the machines, 90% and the last had passed a stage, in ms from the block's stamp:")
	console.Row(w, "stage", "median block", "p99 block", "distance alone", "the first 90% spent")
	for _, p := range t.Phases {
		distance := "-"
		if p.Distance != nil {
			distance = p.Distance.String()
		}
		console.Row(w, p.Name, p.Median, p.P99, distance, fmt.Sprintf("%.0f ms (%.0f%%) %s", p.MeanMs, 100*p.MeanMs/max(total, 1), p.Doing))
	}
}

func number(value float64) string {
	if value >= 100 {
		return console.Amount(uint64(value + 0.5))
	}
	return fmt.Sprintf("%.2f", value)
}

// tallies lists the largest counts first.
func tallies(counts map[string]int) string {
	const most = 8
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	var parts []string
	for _, name := range names[:min(len(names), most)] {
		parts = append(parts, fmt.Sprintf("%s (%d)", name, counts[name]))
	}
	if len(names) > most {
		parts = append(parts, fmt.Sprintf("and %d more", len(names)-most))
	}
	return strings.Join(parts, ", ")
}
