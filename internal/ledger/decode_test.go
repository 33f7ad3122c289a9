package ledger

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
)

// A loadedOperation stands for a module's, which no global variable holds.
type loadedOperation struct{ app.AnyOperation }

var idle = app.NewOperation("idle", func(*app.Context, struct{}) error { return nil })

func TestADecoderLetsGoOfAnApplicationThatWasReplaced(t *testing.T) {
	d, head := new(decoder), &Head{Rules: chain.NewestRules}
	head.Terms.Version = 1
	decodeWithNext := func() weak.Pointer[loadedOperation] {
		operation := &loadedOperation{idle}
		tx := new(chain.Tx)
		tx.Operations = []chain.Operation{idle.With(struct{}{})}
		d.reset()
		require.NoError(t, d.decode(&app.Application{Operations: []app.AnyOperation{operation}}, head, tx, new(watched)).err)
		return weak.Make(operation)
	}
	replaced := decodeWithNext()
	decodeWithNext()
	runtime.GC()
	require.Nil(t, replaced.Value())
	runtime.KeepAlive(d)
}
