package sandbox

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/toolchain"
)

var moduleFile = flag.String("module", "", "a `file` with the sampler's module, in place of building it")

// Building and compiling take some seconds, so all tests share one module.
var loadSampler = sync.OnceValues(func() (*Module, error) {
	read := func() ([]byte, error) { return toolchain.Build(context.Background(), "testdata/sampler/program") }
	if *moduleFile != "" {
		read = func() ([]byte, error) { return os.ReadFile(*moduleFile) }
	}
	code, err := read()
	if err != nil {
		return nil, err
	}
	return Load(code, Options{Log: slog.New(slog.DiscardHandler)})
})

func compiled(t testing.TB) *Module {
	if testing.Short() {
		t.Skip("it builds and compiles a module")
	}
	m, err := loadSampler()
	require.NoError(t, err)
	return m
}

func interpreted(t testing.TB) *Module {
	_, err := compiled(t).interpret()
	require.NoError(t, err)
	return compiled(t).interpreted
}

// found starts a network in which the consumers "one" and "two" run an application.
func found(t testing.TB, a *app.Application) (*ledgertest.Network, *ledgertest.Ledger) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"one", "two"}, Application: a, Fee: 1})
	n.Step()
	return n, n.Consumer("one")
}
