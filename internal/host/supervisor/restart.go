package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"harbor/internal/host/home"
)

// ErrRestart is how Run ends at the time of a planned restart, with every node stopped. The caller
// is to start Options.Program in its place.
var ErrRestart = errors.New("the time of a planned restart has come")

// clockRecheck is how soon a planned restart notices that the clock was set, or that the host slept.
const clockRecheck = time.Second

// A Restart is a plan to stop all nodes and the supervisor at once, and start the installed program.
// That is how a network changes over to a release whose nodes cannot link with the old ones.
type Restart struct {
	At time.Time `json:"at"`
	// Failure is why nothing was restarted at that time.
	Failure string `json:"failure,omitempty"`
}

// restartPath keeps a plan through a crash or a reboot.
func restartPath(h home.Home) string { return h.Path("run", "restart.json") }

// RestartAt plans a restart in place of any other, and returns the status from before it. The zero time plans none.
// A time that has come restarts at once, and leaves a later plan standing.
func (c Control) RestartAt(ctx context.Context, at time.Time) (*Status, error) {
	return c.call(ctx, "restart-at", controlRequest{At: at})
}

// planRestart makes the checks of the restart itself, while the operator is there to hear of them.
func (s *supervisor) planRestart(ctx context.Context, at time.Time) (err error) {
	atOnce := !at.After(time.Now())
	var plan *Restart
	if at.IsZero() {
		if err = os.Remove(restartPath(s.Home)); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	} else if _, _, err = s.readInstallation(ctx); err != nil {
		return err
	} else if atOnce {
		if old := s.restart.Load(); old != nil && old.Failure != "" {
			s.restart.CompareAndSwap(old, nil)
		}
		s.restartNow.Ring()
		return nil
	} else {
		plan = &Restart{At: at}
		err = home.WriteJSON(restartPath(s.Home), plan)
	}
	if err == nil {
		s.restart.Store(plan)
		s.replanned.Ring()
	}
	return err
}

// resumePlan takes up a plan whose time is still to come. For one that has passed, this start is the restart.
func (s *supervisor) resumePlan() {
	if plan, err := home.ReadJSON[Restart](restartPath(s.Home)); err == nil && time.Until(plan.At) > 0 {
		s.restart.Store(plan)
	}
}

// awaitRestart reports whether it is time to restart. It returns false once ctx ends.
func (s *supervisor) awaitRestart(ctx context.Context) bool {
	for {
		var wake <-chan time.Time
		switch plan := s.restart.Load(); {
		case plan == nil || plan.Failure != "":
		case time.Until(plan.At) > 0:
			wake = time.After(min(time.Until(plan.At), clockRecheck))
		default:
			_, program, err := s.readInstallation(ctx)
			if err == nil {
				s.Log.Info("restarting as planned", "program", program.path, "version", program.Version)
				_ = os.Remove(restartPath(s.Home)) // A plan that is left over is at worst one more restart.
				return true
			}
			failure := fmt.Sprintf("the restart planned for %s was not made, and all runs on as it was: %v", plan.At.UTC().Format(time.RFC3339), err)
			s.Log.Error(failure)
			s.restart.CompareAndSwap(plan, &Restart{At: plan.At, Failure: failure})
		}
		select {
		case <-wake:
		case <-s.replanned:
		case <-s.restartNow:
			s.Log.Info("restarting now, as ordered")
			return true
		case <-ctx.Done():
			return false
		}
	}
}
