package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func at(height uint64, round uint32) chain.Position {
	return chain.Position{Height: height, Round: round}
}

func answered(own chain.Position, others ...chain.Position) *Recovery {
	r := NewRecovery([]chain.PublicKey{testKey(0).Public()}, own)
	for i, position := range others {
		r.OnAnswer(testKey(i+1).Public(), Answer{Position: position})
	}
	return r
}

func TestAfterEveryNodeRestartsTwoRoundsAndThenOneAreSkipped(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	r := answered(at(9, 0), at(9, 0), at(9, 0))
	for position, may := range map[chain.Position]bool{
		at(9, 0): false, at(9, 1): false, at(9, 2): true, at(10, 0): false, at(10, 1): true, at(11, 0): true,
	} {
		require.Equal(t, may, r.MaySign(position, set, set), position)
	}
}

func TestAnEmptyDiskAndOneLaggardAreNoQuorum(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	r := answered(at(1, 0), at(5, 0))
	require.False(t, r.MaySign(at(9, 5), set, set))
	r.OnAnswer(testKey(2).Public(), Answer{Position: at(9, 3)})
	require.False(t, r.MaySign(at(9, 4), set, set))
	require.True(t, r.MaySign(at(9, 5), set, set))
}

func TestANodeWithoutItsRecordDoesNotCountItselfAmongTheAnswers(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	require.False(t, answered(at(9, 0), at(9, 0), at(9, 0)).Unanswered(set))
	require.True(t, answered(at(9, 0), at(9, 0)).Unanswered(set))
	r := answered(at(9, 0), at(9, 0), at(9, 0))
	r.LoseData()
	require.True(t, r.Unanswered(set))
}

func TestOnlyThePeersLowestAnswerCounts(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	r := answered(at(9, 0), at(9, 0), at(9, 0))
	r.OnAnswer(testKey(1).Public(), Answer{Position: at(11, 0)})
	require.True(t, r.MaySign(at(11, 0), set, set))
}

func TestAnOldSetThatWipedItsDisksClearsNoLaterHeight(t *testing.T) {
	old := testSet(t, equalPowers(4)...)
	today := testSet(t, 1, 1, 1, 1, 100)
	r := answered(at(1, 0), at(1, 0), at(1, 0))
	r.OnAnswer(testKey(4).Public(), Answer{Position: at(50, 0)})
	require.True(t, r.MaySign(at(3, 0), old, old))
	require.False(t, r.MaySign(at(50, 0), today, today))
}

func TestAnOldSetThatWipedItsDisksDoesNotClearTheHeightAtWhichItHandedOver(t *testing.T) {
	old, heirs := testSet(t, equalPowers(4)...), testSet(t, 1, 1, 1, 1, 100)
	r := answered(at(1, 0), at(1, 0), at(1, 0), at(1, 0), at(50, 0))
	require.False(t, r.MaySign(at(5, 0), heirs, old))
	r.OnAnswer(testKey(4).Public(), Answer{Position: at(5, 3)})
	require.True(t, r.MaySign(at(5, 0), heirs, old), "heirs that are still at that height need not skip a round")
}

func TestAQuorumThatHasLostItsDataClearsNothing(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	r := answered(at(5, 0))
	for i := 1; i < 4; i++ {
		r.OnAnswer(testKey(i).Public(), Answer{Position: at(1, 0), Lost: true})
	}
	require.False(t, r.MaySign(at(9, 0), set, set))
	r.OnAnswer(testKey(1).Public(), Answer{Position: at(8, 0)})
	require.False(t, r.MaySign(at(9, 0), set, set), "having recovered, it does not vouch for its answer from before")
	require.True(t, r.MaySign(at(10, 0), set, set))
}
