package apptest_test

import (
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/apptest"
	"harbor/internal/knownbug"
)

// recurse sends an operation that calls itself without end, and spends so much work in each call.
func recurse(t *testing.T, work uint64) apptest.Result {
	var descend func(*app.Context) error
	descend = func(c *app.Context) error {
		c.Spend(work)
		return descend(c)
	}
	operation := app.NewOperation("descend", func(c *app.Context, _ struct{}) error { return descend(c) })
	application := &app.Application{Name: "maze", Version: 1, Operations: []app.AnyOperation{operation}}
	return apptest.New(t, application, apptest.Funds{"alice": 1}).Send("alice", operation.With(struct{}{}))
}

func TestAHandlerThatRecursesAndSpendsWorkRunsOutOfIt(t *testing.T) {
	require.ErrorIs(t, recurse(t, 1).Err, app.ErrTooMuchWork)
}

func TestAHandlerThatRecursesAndSpendsNothingLeavesItsProcessRunning(t *testing.T) {
	const inChild = "HARBOR_TEST_RECURSE"
	if os.Getenv(inChild) != "" {
		debug.SetMaxStack(1 << 20)
		require.Error(t, recurse(t, 0).Err)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "stack overflow")
	}
	knownbug.Expect(t, "recursive-handler-kills-nodes", func(t require.TestingT) { require.NoError(t, err) })
}
