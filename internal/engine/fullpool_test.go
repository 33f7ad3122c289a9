package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
)

func TestAFullNodeRefusesNothingThatItHoldsOrHasSaved(t *testing.T) {
	c := newCluster(t, 4)
	m, saved := c.members[0], c.payments(1)
	m.take(saved...)
	c.requireBlock(4, 0, saved)
	// A backlog's room is the sooner full.
	hand := func(raw ...[]byte) []engine.Admission {
		batch := m.Check(raw, true)
		m.Admit(batch)
		return batch.Admissions
	}
	flood := rawOf(c.payments(40_000))
	require.Nil(t, hand(flood[0])[0].Err)
	last := hand(append(flood, flood[0], saved[0].Raw)...)[len(flood)-1:]
	require.NotNil(t, last[0].Err)
	require.Equal(t, engine.RefusedPoolFull, last[0].Err.Code)
	for _, known := range last[1:] {
		require.Nil(t, known.Err)
		require.True(t, known.Copy)
	}
}
