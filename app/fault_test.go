package app_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
)

type badSector struct{ error }

func (badSector) NodeFault() {}

type failingStore struct {
	app.Store
	fault app.Fault
}

func (s failingStore) Get([]byte) ([]byte, bool) { panic(s.fault) }

func TestNothingThatRecoversFromAnApplicationsPanicHidesAFaultOfTheNode(t *testing.T) {
	store, moment := failingStore{fault: badSector{errors.New("a bad sector")}}, app.Moment{Rules: chain.NewestRules}
	step, err := app.NewOperation("read", func(c *app.Context, _ struct{}) error { return c.Burn(c.Sender, 1) }).
		Touching(func(h *app.Hints, _ struct{}) { h.Supply() }).
		Spending(func(v *app.View, _ struct{}) uint64 { return v.Supply() }).Decode(nil)
	require.NoError(t, err)
	run, view := app.NewRun(store), app.NewView(store, app.Namespace, moment)
	for name, call := range map[string]func(){
		"a handler": func() {
			_, _ = run.Try(app.TxWork, func() error { return step.Apply(run.Context(app.Namespace, moment)) })
		},
		"Touching": func() { app.NewHints(store, moment).Collect(chain.Address{1}, []app.Step{step}) },
		"Spending": func() { step.Spends(view) },
		"a query":  func() { _, _ = app.Supply.AnswerJSON(view, nil) },
	} {
		require.PanicsWithValue(t, store.fault, call, name)
	}
}
