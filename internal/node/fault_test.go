package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
)

type noMemory struct{ error }

func (noMemory) NodeFault() {}
func (noMemory) OfSandbox() {}

// The engine also runs on the goroutines of net/http, which would recover a panic and leave the node running.
func TestAFaultOfTheSandboxInTheEngineStopsTheNode(t *testing.T) {
	n, err := Start(aloneConfig(t))
	require.NoError(t, err)
	fault := noMemory{errors.New("there is no memory for a module")}
	await(t, func() (hasEngine bool) {
		n.with(func(*engine.Engine) {
			hasEngine = true
			panic(fault)
		})
		return hasEngine
	})
	<-n.done
	require.ErrorIs(t, n.err, fault)
	_ = n.Close()
}
