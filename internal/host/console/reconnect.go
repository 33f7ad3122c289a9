package console

import (
	"context"
	"time"

	"harbor/internal/genesis/network"
)

// KeepConnected runs a task that lasts, with Connect. Whenever validators have moved, it ends the task's
// context, and runs it again with a client of their new URLs. The set does not show a move of an API alone,
// which it looks for once in lookEvery.
func (c *Console) KeepConnected(ctx context.Context, lookEvery time.Duration, task func(context.Context) error) error {
	if c.Node != "" {
		return task(ctx)
	}
	for {
		current, err := c.Connect()
		if err != nil {
			return err
		}
		turn, endTurn := context.WithCancel(ctx)
		moved := make(chan bool)
		go func() {
			hasMoved := network.AwaitMove(turn, c.Home, current, lookEvery)
			endTurn()
			moved <- hasMoved
		}()
		err = task(turn)
		endTurn()
		if !<-moved || ctx.Err() != nil {
			return err
		}
		c.Disconnect()
	}
}

// Disconnect saves what the client has learned.
func (c *Console) Disconnect() {
	if err := c.connection.Close(); err != nil {
		c.Progress("The profile's checkpoint could not be moved forward: %v", err)
	}
	c.connection = nil
}
