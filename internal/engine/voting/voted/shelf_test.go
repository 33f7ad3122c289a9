package voted

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

func reopen(t *testing.T, fs *memdisk.Disk) *Shelf {
	log, err := blockstore.Open(fs, blockstore.Options{StageFrom: 1})
	require.NoError(t, err)
	s, err := Open(fs, log)
	require.NoError(t, err)
	return s
}

func statement(kind chain.Kind, height uint64, round uint32, block byte) chain.Statement {
	return chain.Statement{Kind: kind, Position: chain.Position{Height: height, Round: round}, Block: chain.Hash{block}}
}

// drafted returns a block that this node has run.
func drafted(fill byte) (*chain.Block, *blockstore.Draft) {
	block := &chain.Block{Header: chain.Header{Height: 1, Body: chain.Hash{fill}}, Body: bytes.Repeat([]byte{fill}, 100_000)}
	draft := blockstore.NewDraft(chain.Domain{}, 0)
	draft.Finish(block, nil, [][]byte{{0}})
	return block, draft
}

func TestTheFileDoesNotGrowWithTheLedger(t *testing.T) {
	fs := memdisk.New()
	s := reopen(t, fs)
	for height := uint64(1); height <= 20; height++ {
		s.Stage(statement(chain.KindPrepare, height, 0, 'X'), nil, &chain.Block{Header: chain.Header{Height: height}, Body: make([]byte, 1<<20)}, nil)
		require.NoError(t, s.TakeFlush()())
		require.Less(t, s.journal.Size(), int64(emptyAbove+2<<20))
	}
	require.Len(t, reopen(t, fs).Blocks(20), 1)
}

func TestABlockThatWasRunGoesToTheLogInOneFlushAndARivalToTheJournal(t *testing.T) {
	fs := memdisk.New()
	s := reopen(t, fs)
	x, draft := drafted('X')
	s.Stage(statement(chain.KindProposal, 1, 0, 'X'), nil, x, draft)
	s.Stage(statement(chain.KindPrepare, 1, 0, 'X'), nil, x, draft)
	before := fs.Flushes()
	require.NoError(t, s.TakeFlush()())
	require.Equal(t, before+1, fs.Flushes())
	require.Zero(t, s.journal.Size())

	s.Stage(statement(chain.KindCommit, 1, 0, 'X'), &chain.Certificate{Statement: statement(chain.KindPrepare, 1, 0, 'X')}, nil, draft)
	require.Nil(t, s.TakeFlush(), "a commit costs the node no flush")

	y, draft := drafted('Y')
	s.Stage(statement(chain.KindPrepare, 1, 1, 'Y'), nil, y, draft)
	require.NoError(t, s.TakeFlush()())
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, []*chain.Block{x, y}, reopen(t, fs).Blocks(1))
}

func TestAnOlderReleasesJournalAndLogAreReadAsOneHistory(t *testing.T) {
	fs := memdisk.New()
	past, err := Past(fs)
	require.NoError(t, err)
	require.Nil(t, past)

	s := reopen(t, fs)
	x, draft := drafted('X')
	prepare, commit := statement(chain.KindPrepare, 1, 1, 'X'), statement(chain.KindCommit, 1, 1, 'X')
	opening, lock := &chain.Certificate{Statement: statement(chain.KindSkip, 1, 0, 0)}, &chain.Certificate{Statement: prepare}
	s.Stage(prepare, &chain.Certificate{Statement: statement(chain.KindPrepare, 1, 0, 'X')}, x, draft)
	require.NoError(t, s.TakeFlush()())
	require.NoError(t, s.journal.Append(
		codec.Encode(&record{Version: formatVersion, Statement: opening.Statement}),
		codec.Encode(&record{Version: formatVersion, Statement: commit, Opening: opening, Lock: lock}),
	))
	require.NoError(t, fs.Rename(FileName, OldFileName))
	past, err = Past(fs)
	require.NoError(t, err)
	require.Equal(t, &signer.Memory{Position: commit.Position, Statements: []chain.Statement{commit, prepare}, Opening: opening, Lock: lock, Voted: true}, past)
}
