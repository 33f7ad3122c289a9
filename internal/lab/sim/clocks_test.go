package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAValidatorThatHearsFewClocksDoesNotSpeakForMost(t *testing.T) {
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	s.grow(c, 2)
	right, link := s.validators[0].nodes[0], s.validators[1].nodes[0]
	s.mesh.cuts.add(func(from, to *node) bool { return (from == right || to == right) && from != link && to != link })
	mend := s.isolate(right)
	for _, v := range s.validators[1:] {
		v.nodes[0].step = 30 * time.Second
	}
	s.grow(c, 12)
	mend()
	for range 100 {
		s.pass(100 * time.Millisecond)
		require.Empty(t, right.process.engine.Status().Problem)
	}
	s.isolate(s.validators[2].nodes[0], s.validators[3].nodes[0])
	s.pass(15 * time.Second)
	require.Empty(t, right.process.engine.Status().Problem)
}
