package voted

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

var key = chain.KeyFromSeed([32]byte{1})

func open(t *testing.T, fs *memdisk.Disk) (*Signer, *chain.Set) {
	set, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: key.Public()}})
	require.NoError(t, err)
	log, err := blockstore.Open(fs, blockstore.Options{StageFrom: 1})
	require.NoError(t, err)
	s, err := Open(fs, log, chain.Domain{}, []chain.PrivateKey{chain.KeyFromSeed([32]byte{2}), key})
	require.NoError(t, err)
	return s, set
}

func statement(kind chain.Kind, height uint64, round uint32, block byte) chain.Statement {
	return chain.Statement{Kind: kind, Position: chain.Position{Height: height, Round: round}, Block: chain.Hash{block}}
}

func sign(s *Signer, set *chain.Set, statement chain.Statement, grounds Grounds) (chain.Vote, error) {
	if err := s.Stage(set, statement, grounds); err != nil {
		return chain.Vote{}, err
	}
	votes, err := s.TakeFlush()()
	if len(votes) == 0 {
		return chain.Vote{}, err
	}
	return votes[0], err
}

func TestWhatIsStagedBindsTheSignerAndSharesOneFlush(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	require.NoError(t, s.Stage(set, statement(chain.KindProposal, 1, 0, 'X'), Grounds{}))
	require.NoError(t, s.Stage(set, statement(chain.KindPrepare, 1, 0, 'X'), Grounds{}))
	require.ErrorIs(t, s.Stage(set, statement(chain.KindPrepare, 1, 0, 'Y'), Grounds{}), ErrUnsafe)
	before := fs.Flushes()
	votes, err := s.TakeFlush()()
	require.NoError(t, err)
	require.Len(t, votes, 2)
	require.Equal(t, before+1, fs.Flushes())
	require.Nil(t, s.TakeFlush())
}

func TestWhatWasSignedSurvivesACrashAndBindsTheSigner(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	grounds := Grounds{
		Opening: &chain.Certificate{Statement: statement(chain.KindSkip, 5, 1, 0)},
		Lock:    &chain.Certificate{Statement: statement(chain.KindPrepare, 5, 1, 'X')},
		Block:   &chain.Block{Header: chain.Header{Height: 5}, Body: []byte("body")},
	}
	first, err := sign(s, set, statement(chain.KindPrepare, 5, 2, 'X'), grounds)
	require.NoError(t, err)
	require.NoError(t, first.Verify(chain.Domain{}, set))

	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	s, _ = open(t, fs)
	require.Equal(t, Memory{
		Position: first.Position, Opening: grounds.Opening, Lock: grounds.Lock,
		Statements: []chain.Statement{first.Statement}, Blocks: []*chain.Block{grounds.Block},
	}, s.Memory())

	again, err := sign(s, set, first.Statement, grounds)
	require.NoError(t, err)
	require.Equal(t, first, again)
	for _, unsafe := range []chain.Statement{
		statement(chain.KindPrepare, 5, 2, 'Y'), statement(chain.KindSkip, 5, 1, 0), statement(chain.KindCommit, 4, 9, 'X'),
	} {
		_, err := sign(s, set, unsafe, grounds)
		require.ErrorIs(t, err, ErrUnsafe, unsafe)
	}
	_, err = sign(s, set, statement(chain.KindPrepare, 5, 3, 'Y'), Grounds{})
	require.ErrorIs(t, err, ErrUnsafe, "the lock must not be forgotten")
}

func TestNoSignatureLeavesWithoutItsFlush(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	fs.SetCapacity(1)
	vote, err := sign(s, set, statement(chain.KindCommit, 1, 0, 'X'), Grounds{})
	require.Error(t, err)
	require.Zero(t, vote)
}

func TestTheFileDoesNotGrowWithTheLedger(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	for height := uint64(1); height <= 20; height++ {
		block := &chain.Block{Header: chain.Header{Height: height}, Body: make([]byte, 1<<20)}
		_, err := sign(s, set, statement(chain.KindPrepare, height, 0, 'X'), Grounds{Block: block})
		require.NoError(t, err)
		require.Less(t, s.journal.Size(), int64(emptyAbove+2<<20))
	}
	s, _ = open(t, fs)
	require.Equal(t, uint64(20), s.Memory().Position.Height)
	require.Len(t, s.Memory().Blocks, 1)
}

// drafted returns the grounds of a block that this node has run.
func drafted(height uint64, fill byte) Grounds {
	block := &chain.Block{Header: chain.Header{Height: height, Body: chain.Hash{fill}}, Body: bytes.Repeat([]byte{fill}, 100_000)}
	draft := blockstore.NewDraft(chain.Domain{}, 0)
	draft.Finish(block, nil, [][]byte{{0}})
	return Grounds{Block: block, Draft: draft}
}

func TestABlockThatWasRunGoesToTheLogWithItsVotesInOneFlush(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	grounds := drafted(1, 'X')
	signed := []chain.Statement{statement(chain.KindProposal, 1, 0, 'X'), statement(chain.KindPrepare, 1, 0, 'X')}
	for _, each := range signed {
		require.NoError(t, s.Stage(set, each, grounds))
	}
	before := fs.Flushes()
	_, err := s.TakeFlush()()
	require.NoError(t, err)
	require.Equal(t, before+1, fs.Flushes())
	require.Zero(t, s.journal.Size())

	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	s, _ = open(t, fs)
	require.Equal(t, Memory{Position: signed[0].Position, Statements: signed, Blocks: []*chain.Block{grounds.Block}}, s.Memory())
	_, err = sign(s, set, statement(chain.KindPrepare, 1, 0, 'Y'), Grounds{})
	require.ErrorIs(t, err, ErrUnsafe)
}

func TestTheJournalAndTheLogAreRecalledAsOneHistory(t *testing.T) {
	fs := memdisk.New()
	s, set := open(t, fs)
	x, y := drafted(1, 'X'), drafted(1, 'Y')
	lock := func(round uint32) *chain.Certificate {
		return &chain.Certificate{Statement: statement(chain.KindPrepare, 1, round, 'X')}
	}
	x.Lock, y.Lock = lock(0), lock(1)
	for _, step := range []struct {
		chain.Statement
		Grounds
	}{
		{statement(chain.KindSkip, 1, 0, 0), Grounds{}},
		{statement(chain.KindPrepare, 1, 1, 'X'), x},
		{statement(chain.KindCommit, 1, 1, 'X'), Grounds{Lock: y.Lock}},
		{statement(chain.KindPrepare, 1, 2, 'Y'), y},
	} {
		_, err := sign(s, set, step.Statement, step.Grounds)
		require.NoError(t, err)
		want := s.Memory()
		fs.Crash(rand.New(rand.NewPCG(1, 1)))
		s, _ = open(t, fs)
		got := s.Memory()
		require.ElementsMatch(t, want.Statements, got.Statements)
		got.Statements = want.Statements
		require.Equal(t, want, got)
	}
	require.Len(t, s.Memory().Blocks, 2)
}
