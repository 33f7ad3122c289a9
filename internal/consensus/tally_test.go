package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

var (
	testDomain = chain.Domain{Network: chain.Hash{1}, Ledger: 2}
	commitX    = chain.Statement{Kind: chain.KindCommit, Position: at(5, 0), Block: chain.Hash{'X'}}
	commitY    = chain.Statement{Kind: chain.KindCommit, Position: at(5, 0), Block: chain.Hash{'Y'}}
)

func voteOf(signer int, s chain.Statement) *chain.Vote {
	return new(chain.SignVote(testDomain, testKey(signer), signer, s))
}

func junk(vote *chain.Vote) *chain.Vote {
	vote.Signature[3] ^= 1
	return vote
}

func TestACertificateHoldsTheFewestSignaturesAndAttendanceAllTheGoodOnes(t *testing.T) {
	set := testSet(t, 1, 40, 1, 30, 1)
	tally := NewTally(testDomain, set, chain.VerifyVotes)
	for _, vote := range []*chain.Vote{voteOf(0, commitX), junk(voteOf(2, commitX)), voteOf(1, commitX)} {
		tally.Add(vote)
		require.Nil(t, tally.Certify(commitX))
	}
	tally.Add(voteOf(3, commitX))
	certificate := tally.Certify(commitX)
	require.NoError(t, certificate.Verify(testDomain, set))
	require.Equal(t, chain.Bytes{0b01010}, certificate.Signers)

	attendance := tally.Attendance(certificate)
	require.NoError(t, attendance.Verify(testDomain, set))
	require.Equal(t, chain.Bytes{0b01011}, attendance.Signers)
}

func TestABadSignatureDelaysACertificateUntilAGoodOneComes(t *testing.T) {
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), chain.VerifyVotes)
	tally.Add(voteOf(0, commitX))
	tally.Add(junk(voteOf(1, commitX)))
	tally.Add(voteOf(2, commitX))
	require.Nil(t, tally.Certify(commitX))
	tally.Add(voteOf(3, commitX))
	require.NoError(t, tally.Certify(commitX).Verify(testDomain, tally.Set()))
}

func TestOnlyTwoGenuineVotesMakeAConflict(t *testing.T) {
	set := testSet(t, equalPowers(4)...)
	tally := NewTally(testDomain, set, chain.VerifyVotes)
	tally.Add(junk(voteOf(0, commitY)))
	tally.Add(voteOf(1, commitY))
	tally.Add(voteOf(2, commitX))
	tally.Add(junk(voteOf(2, commitY)))
	require.Empty(t, tally.TakeConflicts())

	certificate := chain.NewCertificate(set, []chain.Vote{*voteOf(0, commitX), *voteOf(1, commitX), *voteOf(2, commitX)})
	tally.AddCertificate(&certificate)
	tally.AddCertificate(&certificate)
	require.Equal(t, [][2]chain.Vote{{*voteOf(1, commitY), *voteOf(1, commitX)}}, tally.TakeConflicts())
}

func TestVotesForFarRoundsAreNotKept(t *testing.T) {
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), chain.VerifyVotes)
	for round := range uint32(1000) {
		tally.Add(&chain.Vote{Statement: chain.Statement{Kind: chain.KindSkip, Position: at(5, round)}})
	}
	require.Len(t, tally.boxes, 2)
	tally.Reach(100)
	require.Empty(t, tally.boxes)
}

func TestAMemberCanHaveOnlyAFewBadSignaturesChecked(t *testing.T) {
	checks := 0
	tally := NewTally(testDomain, testSet(t, equalPowers(4)...), func(votes []chain.Signed) []int {
		checks += len(votes)
		return chain.VerifyVotes(votes)
	})
	tally.Add(voteOf(0, commitX))
	tally.Add(voteOf(2, commitX))
	for range 100 {
		tally.Add(junk(voteOf(1, commitX)))
		require.Nil(t, tally.Certify(commitX))
		tally.Add(junk(voteOf(2, commitY)))
	}
	require.Equal(t, 2+2*mostForgeries, checks)
	tally.Add(voteOf(3, commitX))
	require.NoError(t, tally.Certify(commitX).Verify(testDomain, tally.Set()))
}
