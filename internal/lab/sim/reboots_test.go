package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
)

func (n *node) reboot() {
	n.cutPower()
	n.boot += "i"
	n.start()
}

// newBootedScript has machines that tell one boot from the next.
func newBootedScript(t *testing.T, p plan) script {
	s := newScript(t, p)
	for _, n := range s.provider().nodes {
		n.reboot()
	}
	s.grow(s.provider(), 5)
	return s
}

// No validator that is up holds a block with a vote that the two have forgotten.
func TestTwoRolledBackDisksOfFourWaitForTheValidatorThatHasTheBlocks(t *testing.T) {
	t.Parallel()
	for _, blocks := range []uint64{1, 5} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("%d blocks old, seed %d", blocks, seed), func(t *testing.T) {
				p := calmPlan(4, 0)
				p.seed += seed
				s := newBootedScript(t, p)
				c := s.provider()
				keeper, old, laggard := c.nodes[0], c.nodes[1:3], c.nodes[3]
				rejoin, images := s.isolate(laggard), backUp(old)
				s.grow(c, blocks)
				s.await("the keeper has the blocks", func() bool { return keeper.saved >= c.height() })
				keeper.kill()
				for _, n := range old {
					n.replaceDisk(images[n])
					n.reboot()
				}
				rejoin()
				s.pass(30 * time.Second)
				keeper.start()
				s.recovers()
			})
		}
	}
}

func TestRebootsNeedNoOperatorIfAllReturnOrAThirdStaysUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ validators, rebooted, down int }{{1, 1, 0}, {4, 4, 0}, {4, 3, 0}, {4, 1, 1}, {7, 2, 2}} {
		s := newBootedScript(t, calmPlan(c.validators, 0))
		nodes := s.provider().nodes
		for _, n := range nodes[c.rebooted:][:c.down] {
			n.kill()
		}
		for _, n := range nodes[:c.rebooted] {
			n.reboot()
		}
		s.grow(s.provider(), 5)
	}
}

func TestRebootedValidatorsWaitForAnAbsentOneUntilAThirdConsents(t *testing.T) {
	t.Parallel()
	s := newBootedScript(t, calmPlan(4, 0))
	c := s.provider()
	c.nodes[3].kill()
	for _, n := range c.nodes[:3] {
		n.reboot()
	}
	s.pass(time.Second)
	height := c.height()
	for _, n := range c.nodes[:2] {
		s.pass(20 * time.Second)
		require.Equal(t, height, c.height())
		require.Contains(t, n.process.engine.Status().Problem, "("+c.nodes[3].validator.name+"); if this disk was not rolled back")
		n.kill()
		require.NoError(t, signer.Consent(n.disk, false))
		n.start()
	}
	s.grow(c, 5)

	for _, n := range c.nodes[:3] {
		n.kill()
		n.start()
	}
	s.grow(c, 5)
}
