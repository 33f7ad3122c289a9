package supervisor

import (
	"context"
	"errors"
	"time"
)

// ErrRestart is how Run ends at the time of a planned restart, with every node stopped. The caller
// is to start Options.Program in its place.
var ErrRestart = errors.New("the time of a planned restart has come")

// RestartAt plans a restart in place of any other, and returns the status from before it. The zero time plans none.
// A time that has come restarts at once, and leaves a later plan standing.
func (c Control) RestartAt(ctx context.Context, at time.Time) (*Status, error) {
	return c.call(ctx, "restart-at", controlRequest{At: at})
}
