// Package lodger is an application that uses a collection from beneath another application, and its name "q" too.
package lodger

import (
	"harbor/app"
	_ "harbor/app/testdata/game" // Its operation makes package store seem to be its own.
	"harbor/app/testdata/game/store"
)

var (
	own   = app.NewMap[uint64, string]("q")
	write = app.NewOperation("write", func(c *app.Context, key uint64) error {
		own.Set(c, key, "own")
		store.Queue.Set(c, key, "borrowed")
		return nil
	})
)

// Application should not start.
var Application = &app.Application{Name: "lodger", Version: 1, Operations: []app.AnyOperation{write}}
