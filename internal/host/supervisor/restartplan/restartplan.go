// Package restartplan keeps a plan to stop all nodes and the supervisor at once, and start the installed program.
// That is how a network changes over to a release whose nodes cannot link with the old ones.
package restartplan

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// clockRecheck is how soon a planned restart notices that the clock was set, or that the host slept.
const clockRecheck = time.Second

// A Plan is a restart that is to come, or has failed.
type Plan struct {
	At time.Time `json:"at"`
	// Failure is why nothing was restarted at that time.
	Failure string `json:"failure,omitempty"`
}

// A Check names the installed program, or says why the nodes could not start from it.
type Check func(context.Context) (path, version string, _ error)

// A Planner holds one supervisor's plan.
type Planner struct {
	// path keeps the plan through a crash or a reboot.
	path  string
	log   *slog.Logger
	check Check

	plan      atomic.Pointer[Plan]
	replanned sleep.Bell
	// now is apart from the plan, which it leaves standing.
	now sleep.Bell
}

// Resume takes up a home's plan if its time is still to come. For one that has passed, this start is the restart.
func Resume(h home.Home, log *slog.Logger, check Check) *Planner {
	p := &Planner{path: h.Path("run", "restart.json"), log: log, check: check, replanned: sleep.NewBell(), now: sleep.NewBell()}
	if plan, err := home.ReadJSON[Plan](p.path); err == nil && time.Until(plan.At) > 0 {
		p.plan.Store(plan)
	}
	return p
}

// Plan returns nil if there is none.
func (p *Planner) Plan() *Plan { return p.plan.Load() }

// Set makes the checks of the restart itself, while the operator is there to hear of them. The zero time plans none.
// A time that has come restarts at once.
func (p *Planner) Set(ctx context.Context, at time.Time) (err error) {
	atOnce := !at.After(time.Now())
	var plan *Plan
	if at.IsZero() {
		if err = os.Remove(p.path); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	} else if _, _, err = p.check(ctx); err != nil {
		return err
	} else if atOnce {
		if old := p.plan.Load(); old != nil && old.Failure != "" {
			p.plan.CompareAndSwap(old, nil)
		}
		p.now.Ring()
		return nil
	} else {
		plan = &Plan{At: at}
		err = home.WriteJSON(p.path, plan)
	}
	if err == nil {
		p.plan.Store(plan)
		p.replanned.Ring()
	}
	return err
}

// Await reports whether it is time to restart. It returns false once ctx ends.
func (p *Planner) Await(ctx context.Context) bool {
	for {
		var wake <-chan time.Time
		switch plan := p.plan.Load(); {
		case plan == nil || plan.Failure != "":
		case time.Until(plan.At) > 0:
			wake = time.After(min(time.Until(plan.At), clockRecheck))
		default:
			path, version, err := p.check(ctx)
			if err == nil {
				p.log.Info("restarting as planned", "program", path, "version", version)
				_ = os.Remove(p.path) // A plan that is left over is at worst one more restart.
				return true
			}
			failure := fmt.Sprintf("the restart planned for %s was not made, and all runs on as it was: %v", plan.At.UTC().Format(time.RFC3339), err)
			p.log.Error(failure)
			p.plan.CompareAndSwap(plan, &Plan{At: plan.At, Failure: failure})
		}
		select {
		case <-wake:
		case <-p.replanned:
		case <-p.now:
			p.log.Info("restarting now, as ordered")
			return true
		case <-ctx.Done():
			return false
		}
	}
}
