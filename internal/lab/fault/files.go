package fault

import (
	"context"

	"harbor/internal/host/supervisor"
)

// UsualFileLimit is how many files most systems let a process open.
const UsualFileLimit = 1024

// LimitFiles restarts nodes under the UsualFileLimit. It stays with their supervisors until those restart.
func (d *Devnet) LimitFiles(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	_, err := d.order(ctx, s, func(c supervisor.Control, _ string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		return limitFiles(status.PID, UsualFileLimit)
	})
	if err != nil {
		return nil, err
	}
	return d.Restart(ctx, s)
}
