package verdict

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"harbor/internal/lab/witness/record"
)

// A check holds the evidence against one promise.
type check struct {
	promise string
	run     func(*Evidence, *finding)
}

var checks = []check{
	{"One block at each height", (*Evidence).oneBlock},
	{"Each header has a quorum's signatures", (*Evidence).certificates},
	{"Receipts are proven, and stand", (*Evidence).receiptsStand},
	{"At most once, in time, and in order", (*Evidence).atMostOnce},
	{"Final statuses are true", (*Evidence).statusesAreTrue},
	{"No node goes back", (*Evidence).noGoingBack},
	{"No read is older than asked for", (*Evidence).freshReads},
	{"Receipts explain funds and items", (*Evidence).fundsAndItems},
	{"Events come exactly once", (*Evidence).eventsOnce},
	{"Power equals stake", (*Evidence).powerIsStake},
	{"Consumers follow in order", (*Evidence).updatesInOrder},
	{"Nothing is saved past the lease", (*Evidence).lease},
	{"No early acknowledgement", (*Evidence).acknowledgements},
	{"No early release", (*Evidence).release},
	{"One exact penalty", (*Evidence).penalties},
	{"Every node recovers", (*Evidence).recovery},
}

// shownViolations bounds what one check prints.
const shownViolations = 8

// A finding counts what a check looked at, so that a pass on nothing shows as that.
type finding struct {
	seen       map[string]int
	violations []string
}

func (f *finding) saw(what string) { f.seen[what]++ }

// require reports whether ok holds, and otherwise records a violation.
func (f *finding) require(ok bool, format string, arguments ...any) bool {
	if !ok {
		f.violations = append(f.violations, fmt.Sprintf(format, arguments...))
	}
	return ok
}

func (e *Evidence) apply(run func(*Evidence, *finding)) *finding {
	f := &finding{seen: map[string]int{}}
	run(e, f)
	return f
}

func tally(counts map[string]int) string {
	var parts []string
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[what], " ", what))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

// Report runs every check, prints what each found, and returns how many failed.
func (e *Evidence) Report(out io.Writer) (failed int) {
	fmt.Fprintf(out, "%d calls, of which %d got an error or no answer. Refusals: %s.\n", e.calls, e.unanswered, tally(e.refusals))
	for _, c := range checks {
		f, word := e.apply(c.run), "ok"
		if len(f.violations) > 0 {
			word = "FAIL"
			failed++
		}
		fmt.Fprintf(out, "%-4s  %s: %s\n", word, c.promise, tally(f.seen))
		for _, violation := range f.violations[:min(len(f.violations), shownViolations)] {
			fmt.Fprintf(out, "        %s\n", violation)
		}
		if more := len(f.violations) - shownViolations; more > 0 {
			fmt.Fprintf(out, "        and %d more\n", more)
		}
	}
	return failed
}

// recovery requires that the sweep got all that it asked for, and that no node crashed by itself.
func (e *Evidence) recovery(f *finding) {
	f.require(len(e.notesOf(record.NoteSweep)) > 0, "the record ends before its sweep")
	for _, l := range e.ledgers {
		if slices.Contains(e.setup.Watched, l.genesis.Name) {
			f.saw("ledgers")
			f.require(l.height() > 0, "no node of %v handed over its blocks", l)
		}
	}
	for _, n := range slices.Concat(e.notesOf(record.NoteGaveUp), e.notesOf(record.NotePanic)) {
		f.require(false, "%s", n.Text)
	}
}
