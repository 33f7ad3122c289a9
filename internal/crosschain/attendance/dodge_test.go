package attendance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestAValidatorThatReturnsJustBeforeItsWindowEndsIsReported(t *testing.T) {
	for rules, reports := range map[uint32]int{chain.FairRules: 0, chain.StrictRules: 1} {
		c := newCounterOn(t, 4, rules)
		c.run(window-2, absent)
		c.run(2, present)
		require.Len(t, c.reports, reports, "under rules %d", rules)
	}
}

func TestAttendingBeforeTheWitnessesAddUpDodgesNoReport(t *testing.T) {
	for rules, reports := range map[uint32]int{chain.FairRules: 0, chain.StrictRules: 1} {
		c := newCounterOn(t, 120, rules)
		// It takes 41 leaders to make a third, and it attends one block in 30.
		for range 10 {
			c.run(29, absent)
			c.run(1, present)
		}
		require.Equal(t, reports, min(len(c.reports), 1), "under rules %d", rules)
	}
}

func TestAMinorityThatChoosesWhenAValidatorIsSeatedKeepsNoWitnessAcrossItsAttendance(t *testing.T) {
	c := newCounter(t, 9)
	c.recorders = 3
	for range window - 10 {
		c.run(1, absent)
		c.run(1, outside)
	}
	c.recorders = 8
	c.run(8, absent)
	c.run(1, present)
	c.recorders = 3
	c.run(window, absent)
	require.Empty(t, c.reports)
}

func TestLeavingTheSetAndAttendingNowAndThenDodgesNoReport(t *testing.T) {
	for rules, reports := range map[uint32]int{chain.FairRules: 0, chain.StrictRules: 1} {
		for _, stint := range []int{1, 10, window} {
			c := newCounterOn(t, 120, rules)
			for served := 1; served <= window+10; served++ {
				deed := absent
				if served%30 == 0 {
					deed = present
				}
				if c.run(1, deed); served%stint == 1%stint {
					c.run(1, outside)
				}
			}
			require.Len(t, c.reports, reports, "under rules %d, in stints of %d", rules, stint)
		}
	}
}

func TestAMinorityCollectsNoReportFromHonestLeadersThatMostlyHearAValidator(t *testing.T) {
	const long = 100 * window
	c := newCounter(t, 120)
	c.window = long
	c.recorders = 20
	c.run(1, absent)
	c.run(1, outside)
	c.run(long, absent)
	c.recorders = 119
	for range 240 {
		c.run(2, absent)
		c.run(2, present)
	}
	c.recorders = 20
	c.run(window, absent)
	require.Empty(t, c.reports)
}
