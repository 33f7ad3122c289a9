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

// A stall is a height with one prepared block, whose later rounds are all skipped.
type stall struct {
	fs     *memdisk.Disk
	signer *Signer
	set    *chain.Set
	lock   *chain.Certificate
	block  *chain.Block
	round  uint32
}

func newStall(t *testing.T) *stall {
	s := &stall{fs: memdisk.New(), block: &chain.Block{Body: []byte("body")}, lock: &chain.Certificate{Statement: statement(chain.KindPrepare, 1, 0, 'X')}}
	s.signer, s.set = open(t, s.fs)
	_, err := sign(s.signer, s.set, s.lock.Statement, Grounds{Block: s.block})
	require.NoError(t, err)
	return s
}

func (s *stall) skip() error {
	opening := &chain.Certificate{Statement: statement(chain.KindSkip, 1, s.round, 0), Signatures: make([]chain.Signature, chain.MaxValidators)}
	_, err := sign(s.signer, s.set, statement(chain.KindSkip, 1, s.round+1, 0), Grounds{Opening: opening, Lock: s.lock})
	if err == nil {
		s.round++
	}
	return err
}

func (s *stall) requireRecalled(t *testing.T, fs *memdisk.Disk) {
	reopened, _ := open(t, fs)
	memory := reopened.Memory()
	require.GreaterOrEqual(t, memory.Position.Round, s.round)
	require.Equal(t, memory.Position.Round, memory.Opening.Round+1)
	require.Equal(t, s.lock.Statement, memory.Lock.Statement)
	require.Len(t, memory.Blocks, 1)
	require.Equal(t, s.block.Body, memory.Blocks[0].Body)
}

func TestSkippedRoundsDoNotFillTheJournal(t *testing.T) {
	s := newStall(t)
	for range 1500 {
		require.NoError(t, s.skip())
	}
	require.Less(t, s.signer.journal.Size(), int64(3*emptyAbove))
	s.requireRecalled(t, s.fs)
}

func TestACrashWhileTheJournalIsWrittenAnewLosesNothing(t *testing.T) {
	full := newStall(t)
	for full.signer.journal.Size() <= 2*emptyAbove {
		require.NoError(t, full.skip())
	}
	for operation, done := 0, false; !done; operation++ {
		s := *full
		s.fs = full.fs.Clone()
		s.signer, _ = open(t, s.fs)
		s.fs.FailAfter(operation)
		done = s.skip() == nil
		s.fs.FailAfter(-1)
		s.fs.Crash(rand.New(rand.NewPCG(uint64(operation), 0)))
		s.requireRecalled(t, s.fs)
	}
}

func TestASignerGoesOnWithoutRoomToWriteItsJournalAnew(t *testing.T) {
	s := newStall(t)
	for s.signer.journal.Size() <= 2*emptyAbove {
		require.NoError(t, s.skip())
	}
	s.signer, _ = open(t, s.fs)
	// A lock alone is small, so the draft needs room for the block too.
	large := &chain.Block{Header: chain.Header{TxCount: 1}, Body: make([]byte, 1<<20)}
	first := record{Version: formatVersion, Statement: s.signer.Memory().Statements[0], Block: large}
	require.NoError(t, s.signer.journal.Append(codec.Encode(&first)))
	s.fs.SetCapacity(s.fs.Used() + 1<<19)
	require.NoError(t, s.skip())
	names, err := s.fs.List()
	require.NoError(t, err)
	require.NotContains(t, names, draftName)
	reopened, _ := open(t, s.fs)
	require.Equal(t, s.round, reopened.Memory().Position.Round)
}

// withoutInodes is a disk on which files may grow, but no draft can be made.
type withoutInodes struct{ disk.FS }

func (fs withoutInodes) Open(name string) (disk.File, error) {
	if name == draftName {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Open(name)
}

func TestASignerGoesOnWithoutRoomForAnotherFile(t *testing.T) {
	s := newStall(t)
	s.signer.fs = withoutInodes{s.fs}
	for s.signer.journal.Size() <= 3*emptyAbove {
		require.NoError(t, s.skip())
	}
	s.requireRecalled(t, s.fs)
}

func TestPreparedBlocksDoNotFillTheJournal(t *testing.T) {
	fs := memdisk.New()
	signer, set := open(t, fs)
	const rounds, lockedAt = 1500, 2 * KeptRounds
	var lock *chain.Certificate
	for round := range uint32(rounds) {
		block := &chain.Block{Header: chain.Header{TxCount: round}, Body: make([]byte, 10<<10)}
		prepare := statement(chain.KindPrepare, 1, round, 0)
		prepare.Block = block.Header.Hash()
		_, err := sign(signer, set, prepare, Grounds{Block: block, Lock: lock})
		require.NoError(t, err)
		if round == lockedAt {
			lock = &chain.Certificate{Statement: prepare}
		}
	}
	require.Less(t, signer.journal.Size(), int64(3*emptyAbove))
	reopened, _ := open(t, fs)
	blocks := reopened.Memory().Blocks
	require.Equal(t, signer.Memory().Blocks, blocks)
	require.Len(t, blocks, KeptRounds+2)
	for place, round := range map[int]uint32{KeptRounds - 1: KeptRounds - 1, KeptRounds: lockedAt, KeptRounds + 1: rounds - 1} {
		require.Equal(t, round, blocks[place].Header.TxCount)
	}
}

func TestTheBlocksOfAnOlderProgramStayThroughRestartsAndNoOthersJoinThem(t *testing.T) {
	const older, restartEvery, rounds = KeptRounds + 10, 300, 1500
	prepared := func(round uint32) record {
		block := &chain.Block{Header: chain.Header{TxCount: round}, Body: make([]byte, 10<<10)}
		prepare := statement(chain.KindPrepare, 1, round, 0)
		prepare.Block = block.Header.Hash()
		return record{Version: formatVersion, Statement: prepare, Block: block}
	}
	fs := memdisk.New()
	signer, set := open(t, fs)
	for round := range uint32(older) {
		require.NoError(t, signer.journal.Append(codec.Encode(new(prepared(round)))))
	}
	for round := uint32(older); round < rounds; round++ {
		if (round-older)%restartEvery == 0 {
			signer, _ = open(t, fs)
		}
		next := prepared(round)
		_, err := sign(signer, set, next.Statement, Grounds{Block: next.Block})
		require.NoError(t, err)
	}
	require.Less(t, signer.journal.Size(), int64(3*emptyAbove))
	reopened, _ := open(t, fs)
	for _, memory := range []Memory{signer.Memory(), reopened.Memory()} {
		require.Equal(t, older+1, len(memory.Blocks))
		require.EqualValues(t, older-1, memory.Blocks[older-1].Header.TxCount)
		require.Equal(t, []chain.Statement{prepared(rounds - 1).Statement}, memory.Statements)
	}
}
