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

func TestOldRoundsCostOneVoteAndOnePairOfChecksForEachSignerAndKind(t *testing.T) {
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
