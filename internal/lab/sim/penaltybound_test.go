package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/p2p/wire"
)

// The bounds are those of docs/promises.md.
func TestRecordedEvidenceBansWithinThreeBlocksOfTheRelaysReturnAndSlashesFiveLater(t *testing.T) {
	t.Parallel()
	requirePenaltyBound(t, func(script) {})
}

// A leader that is down costs a round and no block, so the bounds stay as they are.
func TestThePenaltyBoundHoldsWhileAValidatorIsDown(t *testing.T) {
	t.Parallel()
	requirePenaltyBound(t, func(s script) {
		for _, l := range s.ledgers {
			l.nodes[3].kill()
		}
	})
}

func requirePenaltyBound(t *testing.T, fault func(script)) {
	for phase := time.Duration(0); phase < time.Second; phase += 125 * time.Millisecond {
		s := newScript(t, calmPlan(4, 1))
		source, consumer, culprit := s.provider(), s.ledgers[1], s.validators[3]
		s.grow(consumer, 3)
		consumer.relayCuts++
		culprit.cheat = func(*end, *wire.Message) bool { return false }
		require.NoError(t, port{consumer.nodes[0].process}.Deliver(t.Context(), consumer.doubleSign(culprit, consumer.height())))
		s.await("the consumer records it", func() bool { return consumer.newest().Header.Log.Length > 0 })
		fault(s)
		s.grow(source, 2)
		s.pass(phase)
		require.False(t, s.stake.IsPunished(culprit.name))

		consumer.relayCuts--
		up := source.height()
		s.grow(source, 3+5)
		blocksUntil := func(kind string) int {
			return 1 + slices.IndexFunc(source.blocks[up+1:], func(b *block) bool {
				return slices.ContainsFunc(b.events, func(event chain.Event) bool { return event.Kind == kind })
			})
		}
		ban := blocksUntil(provider.EventBan)
		t.Logf("relays return %v into a block, and the ban takes %d", phase, ban)
		require.Contains(t, []int{1, 2, 3}, ban)
		require.Equal(t, ban+5, blocksUntil(provider.EventSlash))
		require.Positive(t, s.stake.Burned())
	}
}
