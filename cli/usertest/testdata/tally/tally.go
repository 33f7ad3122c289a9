// Package tally has the later versions of the application in ../harbor, which are built as modules.
package tally

import (
	"harbor/app"
	"harbor/chain"
)

type settings struct {
	Start uint64 `json:"start"`
}

// Step is embedded in an operation's arguments, whose JSON only the module's own code can then read.
type Step struct {
	By uint64 `json:"by"`
}

var (
	total   = app.NewCell[uint64]("total")
	founder = app.NewCell[chain.Address]("founder")
)

// At returns a version that counts so many times over. It keeps nothing of the one before, so a replay needs both.
func At(version uint32) *app.Application {
	add := func(c *app.Context, n uint64) error {
		total.Set(c, total.Get(c)+uint64(version)*n)
		return nil
	}
	a := &app.Application{
		Name: "tally", Version: version,
		Init: app.WithSettings(func(c *app.Context, s settings) error {
			total.Set(c, s.Start)
			founder.Set(c, c.Sender)
			return nil
		}),
		Operations: []app.AnyOperation{
			app.NewOperation("add", add),
			app.NewOperation("step", func(c *app.Context, s struct{ Step }) error { return add(c, s.By) }),
			app.NewOperation("recurse", func(c *app.Context, n uint64) error { return add(c, deeper(n)) }),
			app.NewOperation("loop", func(*app.Context, struct{}) error {
				for {
				}
			}),
		},
		Queries: []app.AnyQuery{app.NewQuery("total", func(v *app.View, _ struct{}) (uint64, error) { return total.Get(v), nil })},
	}
	if version > 3 {
		a.Queries = append(a.Queries, app.NewQuery("founder", func(v *app.View, _ struct{}) (chain.Address, error) { return founder.Get(v), nil }))
	}
	return a
}

func deeper(n uint64) uint64 { return 1 + deeper(n+1) }
