package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// One of three is needed, yet is not over a third. If the others sat out the rounds that it must skip after a start, those
// would come to outlast a shift, and each new shift needs two more.
func TestThreeEqualValidatorsGoOnAfterAChangeOfShiftOnAMachineThatStalls(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := calmPlan(3, 0)
			p.seed, p.standbys = seed, true
			s := newScript(t, p)
			s.awaitPrimaries()
			c, r := s.provider(), s.validators[seed%3].nodes[0].remote
			for range 5 {
				s.grow(c, 3)
				// A machine that stalls makes every node patient.
				for _, n := range c.nodes {
					n.process.pause()
				}
				s.pass(2500 * time.Millisecond)
				for _, n := range c.nodes {
					n.process.resume()
				}
				r.primary.kill()
				s.await("the standby is on shift", func() bool { return !r.standby.process.standsBy() })
				r.primary.start()
				for range 3 {
					began := s.now
					s.grow(c, 1)
					require.Less(t, s.now-began, 2*takeoverWithin)
				}
				s.awaitPrimaries()
			}
		})
	}
}
