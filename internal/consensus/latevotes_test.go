package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestADoubleSignInARoundThatIsNoLongerKeptIsNoticed(t *testing.T) {
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), chain.VerifyVotes)
	tally.Reach(12)
	for _, vote := range []*chain.Vote{
		voteOf(0, commitX), voteOf(0, commitX), junk(voteOf(0, commitY)),
		junk(voteOf(1, commitX)), voteOf(1, commitY),
		voteOf(2, commitX), junk(voteOf(2, commitY)), voteOf(3, commitX), voteOf(2, commitY),
	} {
		tally.Add(vote)
	}
	require.Equal(t, [][2]chain.Vote{{*voteOf(2, commitX), *voteOf(2, commitY)}}, tally.TakeConflicts())
	require.Zero(t, tally.Power(commitX), "such votes count toward nothing")
}

func TestOldRoundsCostOnePairOfChecksForEachSignerAndKind(t *testing.T) {
	checks := 0
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), func(votes []chain.Signed) []int {
		checks += len(votes)
		return chain.VerifyVotes(votes)
	})
	tally.Reach(100)
	for round := range uint32(50) {
		for _, statement := range []chain.Statement{commitX, commitY} {
			statement.Round = round
			tally.Add(voteOf(0, statement))
			tally.Add(junk(voteOf(1, statement)))
		}
	}
	require.Len(t, tally.TakeConflicts(), 1)
	require.Len(t, tally.late, 2)
	require.Equal(t, 2+mostForgeries, checks)
}

func TestADoubleSignIsNoticedWhateverRoundsPassBetweenItsVotes(t *testing.T) {
	first, second := voteOf(2, commitX), voteOf(2, commitY)
	for name, before := range map[string]func(*Tally){
		"the first came in time": func(tally *Tally) {
			tally.Add(first)
			tally.Reach(60)
		},
		"the first came checked, as in a certificate": func(tally *Tally) {
			tally.Reach(60)
			tally.AddGenuine(first)
		},
		"votes of other rounds came between": func(tally *Tally) {
			tally.Reach(60)
			for other := commitX; other.Round < 50; other.Round++ {
				tally.Add(voteOf(2, other))
			}
		},
		"a forged repeat came between": func(tally *Tally) {
			tally.Reach(60)
			tally.Add(first)
			tally.Add(junk(voteOf(2, commitX)))
		},
	} {
		for way, add := range map[string]func(*Tally, *chain.Vote){"alone": (*Tally).Add, "checked": (*Tally).AddGenuine} {
			t.Run(name+", and the second "+way, func(t *testing.T) {
				tally := NewTally(testDomain, testSet(t, equalPowers(4)...), chain.VerifyVotes)
				before(tally)
				add(tally, second)
				require.Contains(t, tally.TakeConflicts(), [2]chain.Vote{*first, *second})
			})
		}
	}
}

func TestTheVotesRememberedOfOldRoundsAreBounded(t *testing.T) {
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), chain.VerifyVotes)
	for statement := commitX; statement.Round < 300; statement.Round++ {
		tally.Reach(statement.Round)
		tally.Add(voteOf(0, statement))
	}
	require.Len(t, tally.late, 1)
	require.Len(t, tally.late[lateKey{0, chain.KindCommit}].places, 64)
	require.Empty(t, tally.TakeConflicts())
}
