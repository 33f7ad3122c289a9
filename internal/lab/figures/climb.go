package figures

import (
	"fmt"
	"io"
)

// A Climb is a load that rose in steps.
type Climb struct {
	BoundMs uint64 `json:"bound_ms"`
	Steps   []Step `json:"steps"`
	// Highest is the last step before any broke the bound, or nil if the first did.
	Highest *Step `json:"highest"`
}

// A Step has one rate of all ledgers together, and the waits of the worst.
type Step struct {
	Rate uint64 `json:"rate"`
	Window
	Waits
	Unsaved uint64 `json:"unsaved"`
	// Held means that everything was saved, with a p99 within the bound.
	Held bool `json:"held"`
}

// Add judges the next step.
func (c *Climb) Add(rate uint64, report *Report) {
	step, isSilent := Step{Rate: rate, Window: report.Window}, false
	for _, l := range report.Ledgers {
		step.Waits = Waits{max(step.P50Ms, l.P50Ms), max(step.P99Ms, l.P99Ms), max(step.MaxMs, l.MaxMs)}
		step.Unsaved, isSilent = step.Unsaved+l.Sent-l.Saved, isSilent || l.Sent == 0
	}
	step.Held = step.P99Ms <= c.BoundMs && step.Unsaved == 0 && !isSilent
	if step.Held && !c.hasBroken() {
		c.Highest = &step
	}
	c.Steps = append(c.Steps, step)
}

func (c *Climb) hasBroken() bool {
	return len(c.Steps) > 0 && (c.Highest == nil || *c.Highest != c.Steps[len(c.Steps)-1])
}

// Describe writes the steps for a person, and the highest rate last. A nil Climb writes nothing.
func (c *Climb) Describe(table io.Writer) {
	if c == nil {
		return
	}
	fmt.Fprintln(table, "\ntx/s\tp50 ms\tp99 ms\tunsaved\theld")
	for _, s := range c.Steps {
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%t\n", s.Rate, Milliseconds(s.P50Ms), Milliseconds(s.P99Ms), s.Unsaved, s.Held)
	}
	switch {
	case c.Highest == nil:
		fmt.Fprintf(table, "No rate held within a p99 of %d ms.\n", c.BoundMs)
	case c.hasBroken():
		fmt.Fprintf(table, "The highest rate within a p99 of %d ms was %d tx/s.\n", c.BoundMs, c.Highest.Rate)
	default:
		fmt.Fprintf(table, "Every rate held within a p99 of %d ms, up to %d tx/s.\n", c.BoundMs, c.Highest.Rate)
	}
}

// SavedWithin counts the transactions of a window that have been saved, and waited no longer than a bound.
func (l *Ledger) SavedWithin(window Window, boundMs uint64) (count uint64) {
	for i := range l.Seconds {
		if !window.holds(&l.Seconds[i]) {
			continue
		}
		for _, bucket := range l.Seconds[i].Waits.Buckets {
			if min(bucket.UpToMs, l.Seconds[i].Waits.MaxMs) <= boundMs {
				count += bucket.Count
			}
		}
	}
	return count
}
