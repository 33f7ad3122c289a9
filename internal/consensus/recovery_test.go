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

func TestOnlyANodeWithItsDataHoldsItsSkipsForAQuorumsAnswers(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	require.False(t, answered(at(9, 0), at(9, 0), at(9, 0)).Unanswered(set))
	r := answered(at(9, 0), at(9, 0))
	require.True(t, r.Unanswered(set))
	r.LoseData()
	require.False(t, r.Unanswered(set))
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

func TestOnlyABlockThatIsProvablyNewAnswersForItsSigners(t *testing.T) {
	equal, founder := testSet(t, equalPowers(4)...), testSet(t, 100, 1, 1, 1)
	signedBy := func(set *chain.Set, height uint64, signers ...int) *chain.Certificate {
		var votes []chain.Vote
		for _, signer := range signers {
			seat, _ := set.ByKey(testKey(signer).Public())
			votes = append(votes, chain.SignVote(chain.Domain{}, testKey(signer), seat, chain.Statement{Kind: chain.KindCommit, Position: at(height, 0)}))
		}
		return new(chain.NewCertificate(set, votes))
	}
	for name, each := range map[string]struct {
		set      *chain.Set
		second   Answer
		attended []int
		isNew    bool
	}{
		"both attended after their answers":        {equal, Answer{Position: at(8, 3)}, []int{1, 2, 3}, true},
		"one may have attended before its answer":  {equal, Answer{Position: at(9, 0)}, []int{1, 2, 3}, false},
		"one was behind, and did not attend":       {equal, Answer{Position: at(5, 0)}, []int{0, 1, 3}, false},
		"one has lost its data":                    {equal, Answer{Position: at(1, 0), Lost: true}, []int{1, 2, 3}, false},
		"the node's former self alone is a quorum": {founder, Answer{Position: at(5, 0)}, []int{0, 3}, false},
	} {
		// The first peer has an older program, which does not know that its disk is empty.
		r := answered(at(1, 0), at(1, 0))
		r.LoseData()
		r.OnAnswer(testKey(2).Public(), each.second)
		r.OnBlock(signedBy(each.set, 9, each.attended...), each.set, signedBy(each.set, 10, 1, 2, 3), each.set)
		_, answered := r.AnswerOf(testKey(3).Public())
		require.Equal(t, each.isNew, answered, name)
		require.False(t, r.MaySign(at(10, 1), each.set, each.set), name)
	}
}
