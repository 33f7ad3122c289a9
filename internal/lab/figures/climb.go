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

// A PlannedStep is one rate of all ledgers and shares together, and the span in which it is judged.
type PlannedStep struct {
	Rate uint64 `json:"rate"`
	Window
}

// A Step has the waits of the worst ledger.
type Step struct {
	PlannedStep
	Waits
	Unsaved uint64 `json:"unsaved"`
	// Held means that all was sent and saved, with a p99 within the bound.
	Held bool `json:"held"`
}

// climb judges the steps that ran to their end. It is nil for a steady load.
func (s *Summary) climb() *Climb {
	if len(s.Steps) == 0 {
		return nil
	}
	c := &Climb{BoundMs: s.BoundMs, Steps: []Step{}}
	for _, planned := range s.Steps {
		if planned.To > s.End {
			break
		}
		step, sent := Step{PlannedStep: planned}, uint64(0)
		for _, ledger := range s.Ledgers {
			span := s.span(ledger, nil, planned.Window)
			step.Waits, step.Unsaved, sent = step.orWorse(span.Waits), step.Unsaved+span.Sent-span.Saved, sent+span.Sent
		}
		// A share that has seen a step break sends no more, which eases the next for the others.
		due := float64(planned.Rate*s.Merged) / float64(s.Shares) * planned.To.Since(planned.From).Std().Seconds()
		step.Held = step.P99Ms <= c.BoundMs && step.Unsaved == 0 && float64(sent+s.Merged*uint64(len(s.Ledgers))) >= 0.99*due
		if step.Held && !c.hasBroken() {
			c.Highest = &step
		}
		c.Steps = append(c.Steps, step)
	}
	return c
}

func (c *Climb) hasBroken() bool {
	return len(c.Steps) > 0 && (c.Highest == nil || *c.Highest != c.Steps[len(c.Steps)-1])
}

func (c *Climb) describe(table io.Writer) {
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
