package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/wire"
)

// restartBehindACut leaves the last node with a link to the one before it alone.
func restartBehindACut(t *testing.T, validators int) (s script, rider *node) {
	s = newScript(t, calmPlan(validators, 0))
	nodes := s.provider().nodes
	rider, beyond := nodes[validators-1], nodes[:validators-2]
	s.mesh.cuts.add(func(from, to *node) bool {
		return from == rider && slices.Contains(beyond, to) || to == rider && slices.Contains(beyond, from)
	})
	rider.kill()
	rider.start()
	return s, rider
}

func TestAValidatorThatRestartsBehindACutSignsAndServesThroughACarrier(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 25} {
		s, rider := restartBehindACut(t, validators)
		s.pass(15 * time.Second)
		require.True(t, rider.process.engine.CaughtUp())
		s.awaitLevel(rider)
		for _, n := range s.nodes[:(validators-1)/3] {
			n.kill()
		}
		s.grow(s.provider(), 3)
	}
}

func TestAValidatorSignsAgainThoughItsOnePeerIsCutFromAThird(t *testing.T) {
	t.Parallel()
	s, rider := restartBehindACut(t, 10)
	nodes := s.provider().nodes
	carrier, beyond := nodes[8], nodes[:4]
	s.mesh.cuts.add(func(from, to *node) bool {
		return from == carrier && slices.Contains(beyond, to) || to == carrier && slices.Contains(beyond, from)
	})
	s.await("it signs and serves", func() bool {
		status := rider.process.engine.Status()
		return status.Signing && status.CaughtUp
	})
}

func TestACarrierCannotForgeOrReplayAnswers(t *testing.T) {
	t.Parallel()
	s, rider := restartBehindACut(t, 4)
	var earlier []wire.Answer
	stop := s.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		if to == rider && m.Answer != nil {
			earlier = append(earlier, *m.Answer)
		}
		return false
	})
	s.awaitLevel(rider)
	stop()
	require.NotEmpty(t, earlier)

	rider.kill()
	rider.start()
	s.mesh.sieves.add(func(from, to *node, m *wire.Message) bool {
		if from != rider || m.Call == nil {
			return false
		}
		for _, answer := range earlier {
			renamed := answer
			renamed.Nonce = m.Call.Nonce
			to.process.endTo(rider.process.id).post(&wire.Message{Answer: &answer})
			to.process.endTo(rider.process.id).post(&wire.Message{Answer: &renamed})
		}
		return true
	})
	s.pass(15 * time.Second)
	status := rider.process.engine.Status()
	require.False(t, status.Signing || status.CaughtUp)
}
