package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/lab/schedule"
	"harbor/internal/p2p/wire"
)

// The time that a takeover needs depends on who leads next, so one order of leaders shows little.
func TestAStandbyTakesOverFromAnUnheardPrimaryWhoeverLeads(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays ten seeds")
	}
	t.Parallel()
	for seed := uint64(2); seed <= 11; seed++ {
		s := newStandbyScript(t, seed)
		r := s.validators[0].nodes[0].remote
		s.grow(s.provider(), 3)
		began := s.now
		s.mesh.sieves.add(func(from, _ *node, _ *wire.Message) bool { return from == r.primary })
		s.await("the standby votes", func() bool { return r.standby.votedAt > began })
		require.Less(t, s.now-began, takeoverWithin, "with seed %d", seed)
	}
}

// Only one seed in ten or twenty shows this, so it plays on until one does.
func TestABacklogOnThinLinksIsNotPassedBy(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a few seconds")
	}
	t.Parallel()
	x := DefaultExam()
	x.Validators, x.UplinkMbit, x.Scale, x.Cores, x.Rate = 7, 1, 5, 1, 30
	var err error
	for x.Seed = 1; x.Seed <= 100 && err == nil; x.Seed++ {
		_, err = x.play(t.Context(), must(schedule.Parse("phase full 20s\nat 0s for 20s burst quill 2000")), nil)
	}
	if err != nil {
		require.ErrorContains(t, err, "blocks with room have passed it by")
	}
	knownbug.Expect(t, "backlog-passed-by-on-thin-links", func(t require.TestingT) { require.NoError(t, err) })
}
