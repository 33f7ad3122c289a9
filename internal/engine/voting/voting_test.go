package voting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func loneSet(t *testing.T) *chain.Set {
	set, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public()}})
	require.NoError(t, err)
	return set
}

func TestTalliesFollowTheHeadAndStartAfreshAfterAJump(t *testing.T) {
	set, tallies := loneSet(t), Tallies{Verify: chain.VerifyVotes}
	enter := func(head uint64, absent ...string) {
		current := tallies.Enter(&ledger.Head{Height: head, Absent: absent, Signers: set, Outcome: ledger.Outcome{NextSigners: set}}, nil)
		require.Same(t, current, tallies.At(head+1))
		require.Nil(t, tallies.At(head+2))
	}
	for head := range uint64(20) {
		enter(head, "v0")
	}
	require.NotNil(t, tallies.At(20-watchedHeights))
	require.Nil(t, tallies.At(19-watchedHeights))
	require.Equal(t, 20, tallies.Missed("v0"))
	enter(100)
	require.NotNil(t, tallies.At(100), "the attendance needs it")
	require.Nil(t, tallies.At(99))
	require.Zero(t, tallies.Missed("v0"))
}

func TestOnlyTheLatestDoubleSignsAreKeptAndEachOnce(t *testing.T) {
	var detected Detected
	for height := range uint64(2 * maxDetected) {
		evidence := new(chain.Evidence)
		evidence.First.Height = height
		require.True(t, detected.Add(evidence))
		require.False(t, detected.Add(evidence))
	}
	require.Len(t, detected, maxDetected)
	require.EqualValues(t, maxDetected, detected[0].First.Height)
}

func TestEveryQuarterOfTheDistancesHasACollector(t *testing.T) {
	var helpers peerset.Helpers
	for seat := range 100 {
		helpers.Seats = append(helpers.Seats, seat)
	}
	quarters := map[uint8]bool{}
	for _, seat := range Collectors(helpers) {
		quarters[seat/25] = true
	}
	require.Len(t, quarters, 4)
	helpers.AllNearby = true
	require.Empty(t, Collectors(helpers))
}
