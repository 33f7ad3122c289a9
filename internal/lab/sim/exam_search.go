package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// A Search is the outcome of many random exams.
type Search struct {
	Seed uint64 `json:"seed"`
	Runs int    `json:"runs"`
	// Failures are in the order of their seeds.
	Failures []Failure `json:"failures"`
	// Judged and Sent add up those of the verdicts.
	Judged int `json:"judged"`
	Sent   int `json:"sent"`
}

// A Failure is a seed that breaks rules, or else a promise, which then stands as the rule.
type Failure struct {
	Seed   uint64   `json:"seed"`
	Broken []Breach `json:"broken"`
}

// SearchExams plays the random exams of that many seeds from first on, several at a time, until ctx ends.
// It goes on after a failure, since how often each rule fails tells what to cure first.
func SearchExams(ctx context.Context, first uint64, runs, workers int, progress func(*Search)) *Search {
	search := &Search{Seed: first, Failures: []Failure{}}
	type outcome struct {
		report *ExamReport
		err    error
	}
	eachSeed(ctx, first, runs, workers, func(seed uint64) (o outcome) {
		o.report, o.err = DrawExam(seed).Run(ctx, nil)
		return o
	}, func(seed uint64, o outcome) bool {
		var broken []Breach
		if violation, is := errors.AsType[*Violation](o.err); is {
			broken = []Breach{{violation.Promise, o.err.Error()}}
		} else if o.err != nil {
			return false
		} else {
			v := o.report.Verdict
			broken, search.Judged, search.Sent = v.Broken, search.Judged+v.Judged, search.Sent+v.Sent
		}
		if search.Runs++; len(broken) > 0 {
			search.Failures = append(search.Failures, Failure{seed, broken})
		}
		progress(search)
		return true
	})
	slices.SortFunc(search.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return search
}
