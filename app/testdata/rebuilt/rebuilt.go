// Package rebuilt has a function build one application twice, while the program starts.
package rebuilt

import "harbor/app"

//go:noinline
func build(version uint32) *app.Application {
	count := app.NewCell[uint64]("count")
	show := app.NewQuery("show", func(v *app.View, _ struct{}) (uint64, error) { return count.Get(v), nil })
	return &app.Application{Name: "rebuilt", Version: version, Queries: []app.AnyQuery{show}}
}

// First and Second can both start.
var First, Second = build(1), build(2)
