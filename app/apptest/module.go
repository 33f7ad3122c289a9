package apptest

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"

	"harbor/app"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/toolchain"
	"harbor/internal/sandbox/vm"
)

// NewModule is New for the WebAssembly module of the program in a folder, which is "." for the test's own.
// It builds each folder once. When the test ends, it logs the most fuel that each handler took; `go test -v` shows that.
func NewModule(t testing.TB, folder string, funds Funds, prepare ...func(app.Store) error) *Ledger {
	t.Helper()
	module, err := moduleOf(folder)
	if err != nil {
		t.Fatalf("the module cannot be built or started: %v", err)
	}
	fuel := fuelLog{}
	l := New(t, module.Observed(fuel.note), funds, prepare...)
	l.fuel = fuel
	t.Cleanup(func() { fmt.Fprint(t.Output(), fuel) })
	return l
}

// modules has a function for each folder, which builds its module once. They last as long as the tests do.
var modules sync.Map

func moduleOf(folder string) (*sandbox.Module, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	build, _ := modules.LoadOrStore(folder, sync.OnceValues(func() (*sandbox.Module, error) {
		code, err := toolchain.Build(context.Background(), folder)
		if err != nil {
			return nil, err
		}
		// Fuel is the same either way, and few tests run the thousands of transactions that would repay compiling.
		return sandbox.Load(code, sandbox.Options{Options: vm.Options{Interpret: true}})
	}))
	return build.(func() (*sandbox.Module, error))()
}

// A fuelLog has the costliest call of each part of a module.
type fuelLog map[string]sandbox.Usage

func (f fuelLog) note(call sandbox.Usage) {
	if call.Fuel >= f[call.Part].Fuel {
		f[call.Part] = call
	}
}

func (f fuelLog) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PART\tMOST FUEL\tOF ITS LIMIT")
	for _, part := range slices.Sorted(maps.Keys(f)) {
		fmt.Fprintf(table, "%s\t%d\t%.1f%%\n", part, f[part].Fuel, 100*float64(f[part].Fuel)/float64(f[part].Limit))
	}
	// A strings.Builder takes every write.
	_ = table.Flush()
	return text.String()
}
