package voting

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/engine/peerset"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// A desk is a pen whose flushes wait to be ended.
type desk struct {
	Pen
	disk    *memdisk.Disk
	set     *chain.Set
	flushes []func()
	votes   []chain.Vote
	err     error
}

func newDesk(t *testing.T) *desk {
	d, key := &desk{disk: memdisk.New()}, ledgertest.SigningKey("v0")
	var err error
	d.set, err = chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: key.Public()}})
	require.NoError(t, err)
	log, err := blockstore.Open(d.disk, blockstore.Options{})
	require.NoError(t, err)
	d.Signer, err = signer.Open(d.disk, log, chain.Domain{}, []chain.PrivateKey{key})
	require.NoError(t, err)
	d.Background = func(work, done func()) { d.flushes = append(d.flushes, func() { work(); done() }) }
	d.Fail = func(err error) { d.err = err }
	return d
}

func (d *desk) sign(kind chain.Kind, block byte) chain.Statement {
	statement := chain.Statement{Kind: kind, Position: chain.Position{Height: 1}, Block: chain.Hash{block}}
	d.Sign(d.set, statement, signer.Grounds{}, func(vote chain.Vote) { d.votes = append(d.votes, vote) })
	return statement
}

func TestVotesOfOneTurnShareAFlushAndLaterOnesWaitForIt(t *testing.T) {
	d := newDesk(t)
	statements := []chain.Statement{d.sign(chain.KindProposal, 1), d.sign(chain.KindPrepare, 1)}
	d.Advance()
	statements = append(statements, d.sign(chain.KindCommit, 1))
	d.Advance()
	require.Len(t, d.flushes, 1)
	require.Empty(t, d.votes)
	d.flushes[0]()
	require.Len(t, d.votes, 2)
	d.Advance()
	d.flushes[1]()
	for i, statement := range statements {
		require.Equal(t, statement, d.votes[i].Statement)
		require.NoError(t, d.votes[i].Verify(chain.Domain{}, d.set))
	}
}

func TestAVoteThatConflictsWithAStagedOneIsRefused(t *testing.T) {
	d := newDesk(t)
	d.sign(chain.KindPrepare, 1)
	d.sign(chain.KindPrepare, 2)
	require.ErrorIs(t, d.err, signer.ErrUnsafe)
}

func TestNothingIsSignedAfterAFlushHasFailed(t *testing.T) {
	d := newDesk(t)
	d.disk.FailFlush(rand.New(rand.NewPCG(1, 2)))
	for block := byte(1); d.err == nil; block++ {
		require.Less(t, block, byte(200), "no flush failed")
		d.votes = nil
		d.Sign(d.set, chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: uint64(block)}}, signer.Grounds{},
			func(vote chain.Vote) { d.votes = append(d.votes, vote) })
		d.Advance()
		d.flushes[0]()
		d.flushes = nil
	}
	d.Sign(d.set, chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 200}}, signer.Grounds{}, nil)
	d.Advance()
	require.Empty(t, d.flushes)
	require.Empty(t, d.votes)
}

func TestTalliesFollowTheHeadAndStartAfreshAfterAJump(t *testing.T) {
	set, tallies := newDesk(t).set, Tallies{Verify: chain.VerifyVotes}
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
