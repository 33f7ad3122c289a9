package load

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/lab/figures"
	"harbor/internal/sleep"
)

// A Climb shapes a load's rate over time. The zero value keeps it steady.
type Climb struct {
	// Steps are multiples of each target's rate, which take equal parts of the duration in turn.
	// The load stops early once a step has broken Bound, which is a p99.
	Steps []float64
	Bound time.Duration
	// Ramp begins each step, or a steady load. In it the rate moves evenly from the one before, or from zero.
	Ramp time.Duration
}

const mostSteps = 1024

var steady = []float64{1}

func (c *Config) steps() (multiples []float64, each time.Duration) {
	if len(c.Steps) == 0 {
		return steady, c.Duration
	}
	return c.Steps, c.Duration / time.Duration(len(c.Steps))
}

func (c *Config) peak() float64 {
	multiples, _ := c.steps()
	return slices.Max(multiples)
}

func (c *Config) checkClimb() error {
	multiples, each := c.steps()
	switch {
	case c.Ramp < 0 || c.Ramp >= each:
		return errors.New("the ramp must be shorter than the duration")
	case !(slices.Min(multiples) > 0) || !slices.IsSorted(multiples):
		return errors.New("the rates of a climb must be above zero, and must not fall")
	case len(c.Steps) > mostSteps:
		return fmt.Errorf("a climb has at most %d rates", mostSteps)
	case len(c.Steps) > 0 && (each%time.Second != 0 || c.Ramp%time.Second != 0 || c.Bound <= 0):
		return errors.New("a climb needs a bound above zero, and a duration and a ramp of whole seconds")
	}
	return nil
}

// plannedAt returns how long after the start the transaction of a number is due.
func (c *Config) plannedAt(number int, rate float64) time.Duration {
	multiples, each := c.steps()
	// left counts in seconds of the plain rate.
	left, before, ramp, seconds := float64(number)/rate, 0.0, c.Ramp.Seconds(), 0.0
	for i, multiple := range multiples {
		inRamp := ramp * (before + multiple) / 2
		inStep := inRamp + (each.Seconds()-ramp)*multiple
		if left >= inStep && i < len(multiples)-1 {
			left, before, seconds = left-inStep, multiple, seconds+each.Seconds()
			continue
		}
		if left >= inRamp {
			seconds += ramp + (left-inRamp)/multiple
		} else if left > 0 {
			// The root of before·t + slope·t²/2 = left, in the form that also holds without a slope.
			seconds += 2 * left / (before + math.Sqrt(before*before+2*left*(multiple-before)/ramp))
		}
		break
	}
	return time.Duration(min(seconds*float64(time.Second), math.MaxInt64/2))
}

// judged returns the part of a step that counts.
func (c *Config) judged(step int) figures.Window {
	_, each := c.steps()
	begins := c.Start.Add(time.Duration(step) * each)
	return figures.Window{From: chain.TimeOf(begins.Add(c.Ramp)), To: chain.TimeOf(begins.Add(each))}
}

// stopOnceBroken looks at each step as soon as all of it should have been saved. It only saves time: the report is the judge.
func (r *Run) stopOnceBroken() {
	c := &r.config
	for step, multiple := range c.Steps {
		window := c.judged(step)
		if !sleep.For(r.ctx, time.Until(window.To.Std().Add(c.Bound))) {
			return
		}
		for _, d := range r.drivers {
			planned := d.target.Rate * multiple * window.To.Since(window.From).Std().Seconds() / float64(c.Shares)
			d.mutex.Lock()
			inTime := d.figures.SavedWithin(window, uint64(c.Bound.Milliseconds()))
			d.mutex.Unlock()
			if float64(inTime+1) < 0.99*planned {
				r.Stop()
				return
			}
		}
	}
}

func (c *Config) plannedSteps() (steps []figures.PlannedStep) {
	for step, multiple := range c.Steps {
		var rate float64
		for _, target := range c.Targets {
			rate += target.Rate * multiple
		}
		steps = append(steps, figures.PlannedStep{Rate: uint64(math.Round(rate)), Window: c.judged(step)})
	}
	return steps
}
