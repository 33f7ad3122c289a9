// Package vaults is an application that has one function declare the name "saved" twice.
package vaults

import "harbor/app"

//go:noinline
func vault(kind, collection string) app.AnyOperation {
	saved := app.NewCell[uint64](collection)
	return app.NewOperation(kind, func(c *app.Context, amount uint64) error {
		saved.Set(c, amount)
		return nil
	})
}

// Application cannot start.
var Application = &app.Application{Name: "vaults", Version: 1, Operations: []app.AnyOperation{vault("plain", "saved"), vault("double", "saved")}}
