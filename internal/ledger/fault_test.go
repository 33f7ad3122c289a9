package ledger_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/ledger/ledgertest"
)

type noMemory struct{ error }

func (noMemory) NodeFault() {}
func (noMemory) OfSandbox() {}

var errNoMemory = noMemory{errors.New("there is no memory for a module")}

type faultInCheck struct{ Fails bool }

func (f faultInCheck) Check() error {
	if f.Fails {
		panic(errNoMemory)
	}
	return nil
}

func TestAFaultOfTheSandboxFailsAnAdmissionButIsNoResultInABlock(t *testing.T) {
	check := app.NewOperation("check", func(*app.Context, faultInCheck) error { return nil })
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"one"}, Application: &app.Application{Name: "faulty", Version: 1, Operations: []app.AnyOperation{check}}})
	n.Step()
	l := n.Consumer("one")
	sent := l.Send("alice", check.With(faultInCheck{true}))

	gate := l.Machine().OpenGate(n.Now)
	_, err := gate.Admit(sent.Tx)
	gate.Close()
	require.ErrorIs(t, err, errNoMemory)
	require.PanicsWithValue(t, errNoMemory, n.Step)
}
