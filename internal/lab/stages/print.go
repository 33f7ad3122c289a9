package stages

import (
	"fmt"
	"io"
	"strings"

	"harbor/chain"
	"harbor/internal/host/console"
)

func (s Spread) String() string {
	if s.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%d / %d", s.P50Ms, s.P99Ms)
}

// Describe writes the report for a person, with tabs between columns. Stamps are shown from start.
func (r *Report) Describe(w io.Writer, start chain.Time) {
	fmt.Fprintf(w, "By region, in %d blocks on %d nodes. Times are in ms, as median / p99.\n", r.Blocks, r.Nodes)
	fmt.Fprintf(w, "from the stamp until\t%s\ta quorum's step\n", strings.Join(r.Regions, "\t"))
	steps := map[string]Spread{}
	for _, step := range r.Steps {
		steps[step.Name] = step.Spread
	}
	// The wait from the due time to the stamp belongs in the row of the former.
	steps["due"] = steps[stampStep]
	for _, s := range r.Stages {
		cells := []any{s.Name}
		for _, region := range r.Regions {
			cells = append(cells, s.Regions[region])
		}
		console.Row(w, append(cells, steps[s.Name])...)
	}
	fmt.Fprintln(w)
	r.DescribeSlowest(w, start)
}

// DescribeSlowest writes the table of the slowest blocks alone.
func (r *Report) DescribeSlowest(w io.Writer, start chain.Time) {
	var names []string
	for _, step := range r.Steps {
		names = append(names, step.Name)
	}
	console.Row(w, "slowest blocks", "height", "at", "leader", "round", "txs", "late txs", "pulls", "due to final", "lost in", strings.Join(names, " "))
	for _, b := range r.Slowest {
		console.Row(w, b.Ledger, b.Height, fmt.Sprintf("%.1fs", b.Stamp.Since(start).Std().Seconds()), b.Leader, b.Round, b.Txs, b.LateTxs,
			fmt.Sprintf("%.1f", b.Pulls), b.TookMs, fmt.Sprintf("%s %+d", b.LostIn, b.LostMs), strings.Trim(fmt.Sprint(b.StepsMs), "[]"))
	}
}
