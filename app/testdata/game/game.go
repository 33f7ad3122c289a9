// Package game is an application that uses the name "q" twice, and "o" as package items does.
package game

import (
	"harbor/app"
	"harbor/app/testdata/game/store"
)

var (
	owners = app.NewCell[string]("o")
	queue  = app.NewCell[uint64]("q")
	join   = app.NewOperation("join", func(c *app.Context, name string) error {
		owners.Set(c, name)
		store.Queue.Set(c, queue.Get(c), name)
		return nil
	})
)

// Application cannot start.
var Application = &app.Application{Name: "game", Version: 1, Operations: []app.AnyOperation{join}}
