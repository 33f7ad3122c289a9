package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

// net/http recovers a panic only on the call's own goroutine.
func TestAQuerysPanicReachesItsCallAndNotTheProcess(t *testing.T) {
	require.PanicsWithValue(t, "fault", func() { _ = new(runaways).run("faulty", nil, func(app.Reader) { panic("fault") }) })
}
