package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"harbor/internal/host/console"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/sim"
)

func wait(ms uint64) any {
	switch ms {
	case 0:
		return "-"
	case figures.Endless:
		return "never"
	default:
		return ms
	}
}

func describeSimExam(w io.Writer, r *sim.ExamReport) {
	console.Row(w, "PHASE", "REGION", "P50 MS", "P99", "WORST P99", "ON", "WORST SECOND", "OTHER LEDGERS", "LONGEST GAP", "STAMP TO FINAL", "OVER 2 S UNTIL")
	for _, phase := range r.Phases {
		for _, region := range phase.Regions {
			console.Row(w, phase.Name, region.Region, wait(region.P50Ms), wait(region.P99Ms), wait(region.WorstP99Ms),
				region.WorstLedger, wait(region.WorstSecondMs), wait(region.OthersP99Ms), region.LongestGapMs, region.FinalMs, region.SlowUntilMs)
		}
	}
	fmt.Fprintln(w)
	console.Row(w, "PHASE", "OFFERED/S", "SAVED/S", "REFUSED/S", "REFUSED P99", "BLOCKS/S", "LATER ROUNDS", "LARGEST BLOCK", "MEDIAN CORES", "MOST CORES", "MOST MBIT/S", "SIGNATURES/TX", "RUNS/TX")
	short := func(number float64) string { return fmt.Sprintf("%.2f", number) }
	for _, p := range r.Phases {
		console.Row(w, p.Name, p.Offered, p.Saved, p.Refused, wait(p.RefusedP99Ms), short(p.BlocksASecond), p.LaterRounds, p.LargestBlock,
			short(p.MedianCores), short(p.MostCores), int(p.MostMbit), short(p.SignaturesPerTx), short(p.RunsPerTx))
	}
	fmt.Fprintf(w, "\nSeed %d: every promise held; %d simulated transactions got no receipt.\n", r.Exam.Seed, r.Unanswered)
	if share := r.AdversaryShare; share != nil {
		fmt.Fprintf(w, "Adversaries led %.1f%% of the blocks.\n", 100**share)
	}
	if v := r.Verdict; v != nil {
		fmt.Fprintf(w, "%d of %d simulated transactions had a bound on their wait. Rules broken: %d.\n", v.Judged, v.Sent, len(v.Broken))
	}
}

func describeSearch(w io.Writer, s *sim.Search, seconds float64) {
	counts := map[string]int{}
	for _, failure := range s.Failures {
		for _, breach := range failure.Broken {
			counts[breach.Rule]++
			fmt.Fprintf(w, "Seed %d breaks %q: %s\n", failure.Seed, breach.Rule, breach.Detail)
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "Exams that break %q: %d.\n", rule, counts[rule])
	}
	fmt.Fprintf(w, "%d of %d random exams from seed %d passed, in %.0f s. %d%% of their transactions had a bound on their wait.\n",
		s.Runs-len(s.Failures), s.Runs, s.Seed, seconds, 100*s.Judged/max(s.Sent, 1))
}
