package figures

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// lateSendMs is how far behind its plan a generator may fall before a person is told.
const lateSendMs = 100

// Describe writes the report for a person, with tabs between columns.
func (r *Report) Describe(table io.Writer) {
	const columns = "sent\tsaved\tfailed\tp50 ms\tp99 ms\tmax ms\tlongest gap ms\t"
	for _, ledger := range r.Ledgers {
		if len(ledger.Timeline) == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%sblocks\tP\n", ledger.Name, columns)
		for _, moment := range ledger.Timeline {
			fmt.Fprintf(table, "%v\t%s%d\t%d\n", moment.Time.Since(r.From), moment.cells(), moment.Blocks, moment.ProviderHeight)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "ledger\t%sblocks/s\n", columns)
	for _, ledger := range r.Ledgers {
		fmt.Fprintf(table, "%s\t%s%.2f\n", ledger.Name, ledger.cells(), ledger.BlocksPerSecond)
	}
	for _, ledger := range r.Ledgers {
		if ledger.LatestSendMs > lateSendMs {
			fmt.Fprintf(table, "%s: the generator itself fell up to %d ms behind its plan\n", ledger.Name, ledger.LatestSendMs)
		}
		printCodes(table, ledger.Name+" refused", ledger.Refusals)
		printCodes(table, ledger.Name+" failed", ledger.Failures)
	}
	if lag := r.StakeLag; lag != nil {
		fmt.Fprintf(table, "%d stake changes were in force on every consumer after: p50 %s, p99 %s, max %s ms\n",
			lag.Changes, Milliseconds(lag.P50Ms), Milliseconds(lag.P99Ms), Milliseconds(lag.MaxMs))
	}
	if t := r.Transfers; t != nil {
		fmt.Fprintf(table, "%d timed transfers reached their destination after: p50 %s, p99 %s, max %s ms\n",
			t.Timed, Milliseconds(t.P50Ms), Milliseconds(t.P99Ms), Milliseconds(t.MaxMs))
	}
	if r.GeneratorMicros > 0 {
		fmt.Fprintf(table, "The generator itself used %.1f µs of processor time for a transaction.\n", r.GeneratorMicros)
	}
	if r.Merged != r.Shares {
		fmt.Fprintf(table, "These figures count %d shares of a load that has %d.\n", r.Merged, r.Shares)
	}
	fmt.Fprintf(table, "seed %d, %v from %v\n", r.Seed, r.To.Since(r.From), r.From)
	if r.Climb != nil {
		r.Climb.describe(table)
	}
}

func (s *Span) cells() string {
	return fmt.Sprintf("%d\t%d\t%d\t%s\t%s\t%s\t%d\t", s.Sent, s.Saved, s.Failed,
		Milliseconds(s.P50Ms), Milliseconds(s.P99Ms), Milliseconds(s.MaxMs), s.LongestGapMs)
}

// Milliseconds writes a wait, which may be Endless.
func Milliseconds(wait uint64) string {
	if wait == Endless {
		return "endless"
	}
	return strconv.FormatUint(wait, 10)
}

func printCodes(w io.Writer, label string, counts map[string]uint64) {
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %q", counts[code], code))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "%s: %s\n", label, strings.Join(parts, ", "))
	}
}
