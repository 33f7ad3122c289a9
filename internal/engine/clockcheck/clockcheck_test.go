package clockcheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/p2p/peer"
)

const allowance = 2 * time.Second

func TestAMinorityNeitherRaisesNorHidesTheWarningNorMovesTheMedian(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s Survey
		powers := rapid.SliceOfN(rapid.Uint64Range(1, 100), 4, 12).Draw(t, "powers")
		for _, power := range powers {
			s.Power += power
		}
		lead := rapid.SampledFrom([]time.Duration{0, time.Second, -time.Minute}).Draw(t, "lead")
		var faulty, honest uint64
		for _, power := range powers[1:] {
			switch role := rapid.IntRange(0, 4).Draw(t, "role"); {
			case role == 0: // It has not answered.
			case role < 3 && 3*(faulty+power) < s.Power:
				lie := time.Duration(rapid.IntRange(-2, 2).Draw(t, "lie")) * time.Hour
				s.Witnesses, faulty = append(s.Witnesses, Witness{peer.ClockGap{Ahead: lie}, power}), faulty+power
			default:
				s.Witnesses, honest = append(s.Witnesses, Witness{peer.ClockGap{Ahead: -lead}, power}), honest+power
			}
		}
		if lead == 0 || 3*honest > s.Power {
			require.Equal(t, lead, s.Judge(allowance).Lead)
		}
		if require.Contains(t, []time.Duration{0, -lead}, s.Offset()); 2*honest > s.Power {
			require.Equal(t, -lead, s.Offset())
		}
	})
}

func TestSlowAnswersRaiseNoWarning(t *testing.T) {
	slow := Witness{peer.ClockGap{Ahead: 3 * time.Second, Error: 3 * time.Second}, 1}
	require.False(t, Survey{[]Witness{slow, slow, slow}, 4}.Judge(allowance).IsWrong())
}

func TestTheWarningComesBeforeProposalsAreRefused(t *testing.T) {
	require.Empty(t, Verdict{400 * time.Millisecond, allowance}.Problem())
	early := Verdict{700 * time.Millisecond, allowance}
	require.Contains(t, early.Problem(), "clock is 700ms ahead of")
	require.False(t, early.BreaksVoting())
	late := Verdict{-time.Minute, allowance}
	require.Contains(t, late.Problem(), "clock is 1m0s behind")
	require.True(t, late.BreaksVoting())
}

func TestAnswersThatWaitedOutACutMoveNoClock(t *testing.T) {
	for _, ahead := range []time.Duration{1400 * time.Millisecond, -1400 * time.Millisecond} {
		late := Witness{peer.ClockGap{Ahead: ahead, Error: 1450 * time.Millisecond, Queued: ahead.Abs()}, 1}
		s := Survey{[]Witness{late, late, late}, 4}
		require.Zero(t, s.Offset())
		require.False(t, s.MostAreWithin(-time.Second, 1))
	}
	far := Witness{peer.ClockGap{Ahead: 100 * time.Millisecond, Error: 150 * time.Millisecond}, 1}
	require.Equal(t, far.Ahead, Survey{[]Witness{far, far, far}, 4}.Offset(), "distance alone hides no gap")
}
