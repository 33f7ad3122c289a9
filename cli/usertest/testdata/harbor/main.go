// This is harbor with one more application, whose second version counts double and can reset. It can also hang.
package main

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"

	"harbor/app"
	"harbor/cli"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/home"
)

// isTrial lets a fault spare a node's child, as one does that needs the state of a later block.
var isTrial = slices.Contains(os.Args, "--answer-queries")

var (
	total = app.NewCell[uint64]("total")
	add   = app.NewOperation("add", func(c *app.Context, n uint64) error {
		total.Set(c, total.Get(c)+uint64(c.Version)*n)
		if n == 13 {
			panic("unlucky")
		}
		if n == 14 || n == 15 && !isTrial {
			debug.SetMaxStack(1 << 20)
			countDigits(0)
		}
		if n == 16 && !isTrial {
			select {}
		}
		for n == 17 {
		}
		return nil
	})
	reset = app.NewOperation("reset", func(c *app.Context, _ struct{}) error {
		total.Set(c, 0)
		return nil
	}).Since(2)
	paint  = app.NewOperation("paint", func(*app.Context, colour) error { return nil })
	hang   = app.NewOperation("hang", func(*app.Context, struct{}) error { select {} })
	show   = app.NewQuery("total", func(v *app.View, _ struct{}) (uint64, error) { return total.Get(v), nil })
	digits = app.NewQuery("digits", func(_ *app.View, n uint64) (uint64, error) { return countDigits(n), nil })
)

// A colour cannot be shown if it is 0, which recurses, or 1, which never returns.
type colour uint64

// Check never returns for 1000. It spares the command that signs, since a sender need not run it.
func (c colour) Check() error {
	if c == 1000 && !slices.Contains(os.Args, "call") {
		countDigits(0)
	}
	return nil
}

func (c colour) MarshalJSON() ([]byte, error) {
	if c == 1 {
		select {}
	}
	return strconv.AppendUint(nil, countDigits(uint64(c)), 10), nil
}

// countDigits never ends for 0.
func countDigits(n uint64) uint64 {
	if n >= 1 && n <= 9 {
		return 1
	}
	return 1 + countDigits(n/10)
}

func main() {
	// A test of the limit on first states asks for one that is quick to reach.
	if _, err := os.Stat(filepath.Join(os.Getenv(home.Variable), "small-first-states")); err == nil {
		firststate.MaxBytes = 64 << 10
	}
	// A test of modules needs users who lack the application.
	if _, err := os.Stat(filepath.Join(os.Getenv(home.Variable), "plain-harbor")); err == nil {
		cli.Main()
	}
	cli.Main(&app.Application{Name: "tally", Version: 2, Operations: []app.AnyOperation{add, reset, hang, paint}, Queries: []app.AnyQuery{show, digits}})
}
