package voted

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// A stall is a height whose every round has another block prepared. One past the kept rounds is the lock's.
type stall struct {
	fs    *memdisk.Disk
	shelf *Shelf
	round uint32
}

const lockedAt = 2 * KeptRounds

func newStall(t *testing.T) *stall {
	fs := memdisk.New()
	return &stall{fs: fs, shelf: reopen(t, fs)}
}

func prepared(round uint32) record {
	block := &chain.Block{Header: chain.Header{TxCount: round}, Body: make([]byte, 10<<10)}
	prepare := statement(chain.KindPrepare, 1, round, 0)
	prepare.Block = block.Header.Hash()
	return record{Version: formatVersion, Statement: prepare, Block: block}
}

func (s *stall) prepare() error {
	next := prepared(s.round)
	if s.round > lockedAt {
		next.Lock = &chain.Certificate{Statement: prepared(lockedAt).Statement}
	}
	s.shelf.Stage(next.Statement, next.Lock, next.Block, nil)
	err := s.shelf.TakeFlush()()
	if err == nil {
		s.round++
	}
	return err
}

func (s *stall) fill(t *testing.T, size int64) {
	for s.shelf.journal.Size() <= size {
		require.NoError(t, s.prepare())
	}
}

func (s *stall) requireRecalled(t *testing.T, fs *memdisk.Disk) {
	blocks := reopen(t, fs).Blocks(1)
	require.Len(t, blocks, KeptRounds+2)
	require.EqualValues(t, KeptRounds-1, blocks[KeptRounds-1].Header.TxCount)
	require.EqualValues(t, lockedAt, blocks[KeptRounds].Header.TxCount)
	require.GreaterOrEqual(t, blocks[KeptRounds+1].Header.TxCount, s.round-1)
}

func TestACrashWhileTheJournalIsWrittenAnewLosesNothing(t *testing.T) {
	full := newStall(t)
	full.fill(t, 2*emptyAbove)
	for operation, done := 0, false; !done; operation++ {
		s := *full
		s.fs = full.fs.Clone()
		s.shelf = reopen(t, s.fs)
		s.fs.FailAfter(operation)
		done = s.prepare() == nil
		s.fs.FailAfter(-1)
		s.fs.Crash(rand.New(rand.NewPCG(uint64(operation), 0)))
		s.requireRecalled(t, s.fs)
	}
}

func TestAShelfGoesOnWithoutRoomToWriteItsJournalAnew(t *testing.T) {
	s := newStall(t)
	s.fill(t, 2*emptyAbove)
	s.shelf = reopen(t, s.fs)
	s.fs.SetCapacity(s.fs.Used() + 1<<19)
	require.NoError(t, s.prepare())
	names, err := s.fs.List()
	require.NoError(t, err)
	require.NotContains(t, names, draftName)
	s.requireRecalled(t, s.fs)
}

// withoutInodes is a disk on which files may grow, but no draft can be made.
type withoutInodes struct{ disk.FS }

func (fs withoutInodes) Open(name string) (disk.File, error) {
	if name == draftName {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Open(name)
}

func TestAShelfGoesOnWithoutRoomForAnotherFile(t *testing.T) {
	s := newStall(t)
	s.shelf.fs = withoutInodes{s.fs}
	s.fill(t, 3*emptyAbove)
	s.requireRecalled(t, s.fs)
}

func TestPreparedBlocksDoNotFillTheJournal(t *testing.T) {
	s := newStall(t)
	for range 1500 {
		require.NoError(t, s.prepare())
	}
	require.Less(t, s.shelf.journal.Size(), int64(3*emptyAbove))
	require.Equal(t, s.shelf.Blocks(1), reopen(t, s.fs).Blocks(1))
	s.requireRecalled(t, s.fs)
}

func TestTheBlocksOfAnOlderProgramStayThroughRestartsAndNoOthersJoinThem(t *testing.T) {
	const older, restartEvery, rounds = KeptRounds + 10, 300, 1500
	fs := memdisk.New()
	shelf := reopen(t, fs)
	for round := range uint32(older) {
		require.NoError(t, shelf.journal.Append(codec.Encode(new(prepared(round)))))
	}
	for round := uint32(older); round < rounds; round++ {
		if (round-older)%restartEvery == 0 {
			shelf = reopen(t, fs)
		}
		next := prepared(round)
		shelf.Stage(next.Statement, nil, next.Block, nil)
		require.NoError(t, shelf.TakeFlush()())
	}
	require.Less(t, shelf.journal.Size(), int64(3*emptyAbove))
	for _, blocks := range [][]*chain.Block{shelf.Blocks(1), reopen(t, fs).Blocks(1)} {
		require.Equal(t, older+1, len(blocks))
		require.EqualValues(t, older-1, blocks[older-1].Header.TxCount)
		require.EqualValues(t, rounds-1, blocks[older].Header.TxCount)
	}
}
