package server

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/app"
)

type noMemory struct{ error }

func (noMemory) NodeFault() {}
func (noMemory) OfSandbox() {}

func TestAFaultOfTheSandboxSendsAQueryToAnotherNode(t *testing.T) {
	err := new(runaways).run("faulty", nil, func(app.Reader) { panic(noMemory{errors.New("no memory")}) })
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

// net/http recovers a panic only on the call's own goroutine.
func TestAQuerysPanicReachesItsCallAndNotTheProcess(t *testing.T) {
	require.PanicsWithValue(t, "fault", func() { _ = new(runaways).run("faulty", nil, func(app.Reader) { panic("fault") }) })
}
