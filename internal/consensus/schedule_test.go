package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachValidatorLeadsInProportionToItsPower(t *testing.T) {
	set := testSet(t, 500, 300, 150, 49, 1)
	led := make([]float64, set.Len())
	for height := range uint64(1000) {
		led[NewSchedule(3, height+1, set, nil).Leader(0)]++
	}
	require.InDeltaSlice(t, []float64{500, 300, 150, 49, 1}, led, 3)
}

func TestTheAbsentArePassedOverInTheFirstRoundOnly(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	later := 0
	for height := range uint64(100) {
		schedule := NewSchedule(0, height+1, set, []string{"v002"})
		require.NotEqual(t, 2, schedule.Leader(0))
		require.ElementsMatch(t, []int{0, 1, 3}, schedule.Attending(0))
		if schedule.Leader(1) == 2 {
			later++
		}
	}
	require.InDelta(t, 25, later, 3)
}

func TestAThirdThatCensorsAttendanceLeadsUnderHalfOfTheBlocks(t *testing.T) {
	set := testSet(t, equalPowers(100)...)
	var victims, absent []string
	for _, member := range set.Members()[67:] {
		victims = append(victims, member.Name)
	}
	led := 0
	for height := range uint64(3000) {
		leader := NewSchedule(0, height+1, set, absent).Leader(0)
		if absent = nil; leader < 33 {
			led++
			absent = slices.Clone(victims)
		}
	}
	require.Less(t, led, 1500)
}
