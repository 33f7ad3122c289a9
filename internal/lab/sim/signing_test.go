package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A command that waits for a restart takes the first such word for the end of it.
func TestALoneValidatorThatHasRestartedNeverTakesBackThatItSigns(t *testing.T) {
	s := newScript(t, calmPlan(1, 1))
	n := s.nodes[0]
	for range 10 {
		n.kill()
		s.pass(2100 * time.Millisecond)
		n.start()
		signs := func() bool { return n.process.engine.Status().Signing }
		s.await("it signs", signs)
		require.False(t, s.runUntil(3*time.Second, func() bool { return !signs() }))
	}
}
