package upkeep

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/engine/catchup"
	"harbor/internal/genesis/firststate"
	"harbor/internal/knownbug"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

// A soloist is the only validator of a ledger of 2,000 accounts. Its chores wait until the test runs them.
type soloist struct {
	Keeper
	t       *testing.T
	machine *ledger.Machine
	commit  *chain.Certificate
	chores  []func()
	failure error
	// gap is the time between its blocks, less a millisecond.
	gap chain.Duration
	// records are the blocks that it has made.
	records []*blockstore.Record
}

var payer = ledgertest.Key("payer")

func payee(i int) chain.Address { return chain.Address{byte(i), byte(i >> 8), 1, 19: 1} }

func soloistsFirstState() (*state.Tree, error) {
	grants := []firststate.Grant{{Account: payer.Address(), Amount: 1_000_000}}
	for i := range 2000 {
		grants = append(grants, firststate.Grant{Account: payee(i), Amount: 1})
	}
	return firststate.Build(grants)
}

// startSoloist keeps the state in memory, as release 0.3 does, unless isPaged.
func startSoloist(t *testing.T, fs *memdisk.Disk, isPaged bool, log ...*blockstore.Record) (s *soloist, err error) {
	first, err := soloistsFirstState()
	require.NoError(t, err)
	s = &soloist{t: t}
	s.Keeper = Keeper{
		Genesis: &chain.Genesis{
			Domain: chain.Domain{Ledger: 1}, Time: ledgertest.Epoch, Settings: chain.DefaultSettings(), FirstState: first.Root(), Rules: chain.NewestRules,
			Terms:      chain.Terms{Application: "payments", Version: 1},
			Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: ledgertest.Address("v0")}},
		},
		SnapshotStep: 2, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { s.failure = err },
		Chore: func(work, done func()) { s.chores = append(s.chores, func() { work(); done() }) },
	}
	if s.Blocks, err = blockstore.Open(memdisk.New(), blockstore.Options{}); err == nil {
		s.Snapshots, err = catchup.OpenSnapshots(fs)
	}
	require.NoError(t, err)
	for _, record := range log {
		require.NoError(t, s.Blocks.Append(record))
	}
	if isPaged {
		s.Snapshots.Large = largestate.Folder{FS: fs, Limits: state.Limits{CacheBytes: 100_000, DeltaBytes: 1000}}
	}
	s.machine, s.commit, err = s.Load(ledger.Rules{Role: consumer.NewRole(), Application: payments.Application}, soloistsFirstState)
	return s, err
}

func restart(t *testing.T, fs *memdisk.Disk, isPaged bool, wantHeight uint64) *soloist {
	s, err := startSoloist(t, fs, isPaged)
	require.NoError(t, err)
	require.Equal(t, wantHeight, s.machine.Head().Height)
	require.Equal(t, isPaged, s.machine.State().IsOnDisk())
	return s
}

func (s *soloist) block() { s.blockOf(s.payment(int(s.machine.Head().Height) * 37)) }

func (s *soloist) payment(to int) *chain.Tx {
	head := s.machine.Head()
	tx, err := chain.SignTx(head.Domain.Network, payer, chain.TxBody{
		Ledger: 1, Guard: chain.Guard{Expiry: head.Time.Add(chain.Minute)},
		Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: payee(to), Amount: 1})},
	})
	require.NoError(s.t, err)
	return tx
}

func (s *soloist) blockOf(txs ...*chain.Tx) {
	head := s.machine.Head()
	executed, err := s.machine.Build(ledger.Offer{Time: head.Time.Add(s.gap + 1), Leader: "v0", Attendance: s.commit, Txs: txs})
	require.NoError(s.t, err)
	s.commit = new(ledgertest.Certify(&executed.Block.Header, head.NextSigners).Certificate)
	s.machine.Commit(executed)
	s.records = append(s.records, &blockstore.Record{
		CertifiedHeader: chain.CertifiedHeader{Header: executed.Block.Header, Certificate: *s.commit},
		Body:            executed.Block.Body, Results: executed.Results, Signers: head.NextSigners,
	})
	s.AfterBlock(s.machine, executed, s.commit)
}

func (s *soloist) doChores() {
	for ; len(s.chores) > 0; s.chores = s.chores[1:] {
		s.chores[0]()
	}
}

// runTo also checks every page, and that each block's payment was made once.
func (s *soloist) runTo(height uint64) {
	for s.machine.Head().Height < height {
		s.block()
		s.doChores()
	}
	require.NoError(s.t, s.failure)
	require.NoError(s.t, s.machine.State().Verify())
	version := s.machine.Pin()
	defer version.Release()
	require.Equal(s.t, 1_000_000-height, app.NewView(version, app.Namespace, s.machine.Head().Moment()).Balance(payer.Address()))
}

func pagedFiles(fs *memdisk.Disk) []string {
	names, _ := fs.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "paged-") })
}

// pagedDisk has a checkpoint of block 10, and snapshots of 4 and 6.
func pagedDisk(t *testing.T) *memdisk.Disk {
	fs := memdisk.New()
	restart(t, fs, false, 0).runTo(4)
	s := restart(t, fs, true, 4)
	s.runTo(10)
	require.Equal(t, []uint64{6, 4}, s.Snapshots.Heights())
	return fs
}

func TestAPowerCutOrAFullDiskAtAnyStepOfTheMoveToPagesLosesNothing(t *testing.T) {
	old := memdisk.New()
	restart(t, old, false, 0).runTo(4)
	for cause, spoil := range map[error]func(*memdisk.Disk, int){
		memdisk.ErrFailed: (*memdisk.Disk).FailAfter,
		// A full disk must not fail the start, which may be about to prune.
		nil: func(fs *memdisk.Disk, step int) { fs.SetCapacity(fs.Used() + 5000*int64(step)) },
	} {
		for step := 0; ; step++ {
			fs := old.Clone()
			spoil(fs, step)
			first, err := startSoloist(t, fs, true)
			fs.SetCapacity(0)
			fs.Crash(rand.New(rand.NewPCG(uint64(step), 0)))
			s := restart(t, fs, true, 4)
			require.Equal(t, []uint64{4, 2}, s.Snapshots.Heights())
			require.Len(t, pagedFiles(fs), 3, "the first try has left files behind")
			if s.runTo(6); err == nil && first.machine.State().IsOnDisk() {
				require.Greater(t, step, 8)
				break
			}
			require.ErrorIs(t, err, cause)
		}
	}
}

func TestADamagedPageThatNoPeerGivesIsRebuiltFromTheSnapshot(t *testing.T) {
	fs := pagedDisk(t)
	for _, name := range pagedFiles(fs) {
		file, _ := fs.Open(name)
		if size, _ := file.Size(); size > 30_000 {
			folder{Disk: fs, t: t}.overwrite(name, 15_000, make([]byte, 10_000))
		}
	}
	require.ErrorIs(t, restart(t, fs, true, 10).machine.State().Verify(), pagestore.ErrDamaged)
	require.True(t, restart(t, fs, true, 10).HoldsBlocks(), "no block may run while peers are asked")
	restart(t, fs, true, 6).runTo(10)
	restart(t, fs, true, 10)
}

func TestAReadErrorThatPassesCostsNoRebuilding(t *testing.T) {
	fs := pagedDisk(t)
	s, before := restart(t, fs, true, 10), pagedFiles(fs)
	for _, name := range before {
		fs.Wear(name, 0, 1<<20)
	}
	require.ErrorIs(t, s.machine.State().Verify(), syscall.EIO)
	fs.Heal()
	restart(t, fs, true, 10).runTo(10)
	require.Equal(t, before, pagedFiles(fs))
}

func TestPagesGiveWayToALaterSnapshotOfAnOlderRelease(t *testing.T) {
	fs := pagedDisk(t)
	restart(t, fs, false, 6).runTo(14)
	restart(t, fs, true, 14).runTo(16)
	require.Len(t, pagedFiles(fs), 3)
}

func TestBlocksWaitForASlowCheckpointOnlyOnceTheCacheFills(t *testing.T) {
	fs := pagedDisk(t)
	s := restart(t, fs, true, 10)
	for !s.HoldsBlocks() {
		s.block()
		require.Less(t, s.machine.Head().Height, uint64(100))
	}
	height := s.machine.Head().Height
	require.Greater(t, height, uint64(20))
	s.doChores()
	require.False(t, s.HoldsBlocks())
	restart(t, fs, true, height).runTo(height)
}

func TestSnapshotsOfALargerStateAreRarer(t *testing.T) {
	for accounts, want := range map[uint64]int{3e6: 72, 10e6: 18, 100e6: 2} {
		taken := []uint64{0}
		for height := range uint64(86_400) + 1 {
			if isRareSnapshotDue(height, taken[len(taken)-1], 3, 92*accounts, 0) {
				require.True(t, isDue(height, 3, 0, 0), "peers would not all have a checkpoint here")
				taken = append(taken, height)
			}
		}
		require.Len(t, taken[1:], want)
	}
}

func TestACheckpointForPeersWaitsForOneThatIsBeingWritten(t *testing.T) {
	s := restart(t, pagedDisk(t), true, 10)
	require.Equal(t, []uint64{6, 4}, s.Snapshots.Offered())
	for range 5 {
		s.block()
	}
	require.False(t, s.HoldsBlocks())
	s.doChores()
	require.Equal(t, []uint64{14, 12}, s.Snapshots.Offered())
	s.runTo(16)
}

func TestADamagedPageOfRecentIdsIsMendedAndStillGuardsAgainstReplays(t *testing.T) {
	fs := pagedDisk(t)
	sound := restart(t, fs, true, 10)
	var txs []*chain.Tx
	for to := range 200 {
		txs = append(txs, sound.payment(to))
	}
	sound.blockOf(txs...)
	sound.block()
	sound.doChores()

	fs = spoiled(t, fs, txs[100].ID[:])
	require.Error(t, state.Caught(func() { _, _ = startSoloist(t, fs, true) }))
	s := restart(t, fs, true, 12)
	require.True(t, s.HoldsBlocks())
	damage := s.Snapshots.Damage
	for damage.Left() > 0 {
		require.True(t, damage.Take(sound.machine.Pin().Spans(20_000)))
	}
	require.NoError(t, damage.Mend())
	require.True(t, s.machine.Saved(txs[100].ID))
}

// spoiled returns a copy of a disk in which a bit of some bytes has flipped.
func spoiled(t *testing.T, fs *memdisk.Disk, mark []byte) *memdisk.Disk {
	fs = fs.Clone()
	for _, name := range pagedFiles(fs) {
		file, _ := fs.Open(name)
		size, _ := file.Size()
		content, err := io.ReadAll(io.NewSectionReader(file, 0, size))
		require.NoError(t, err)
		if at := bytes.LastIndex(content, mark); at >= 0 {
			folder{Disk: fs, t: t}.overwrite(name, int64(at), []byte{content[at] ^ 1})
		}
	}
	return fs
}

func TestDamagedPagesOfRecentIdsAreMadeAgainFromTheBlockLog(t *testing.T) {
	whole := memdisk.New()
	old := restart(t, whole, false, 0)
	// A few ids lie in the page that names the pages of many.
	var few, many *chain.Tx
	for height := range 100 {
		var txs []*chain.Tx
		for to := range 1 + height%2*30 {
			txs = append(txs, old.payment(to))
		}
		old.blockOf(txs...)
		old.doChores()
		switch height {
		case 50:
			few = txs[0]
		case 51:
			many = txs[0]
		}
	}
	restart(t, whole, true, 100)
	for _, tx := range []*chain.Tx{few, many} {
		fs := spoiled(t, whole, tx.ID[:])
		require.Error(t, state.Caught(func() { _, _ = startSoloist(t, fs, true) }))
		// So that nothing can be rebuilt.
		for _, height := range old.Snapshots.Heights() {
			require.NoError(t, fs.Remove(fmt.Sprintf("state-%012d", height)))
		}
		s, err := startSoloist(t, fs, true, old.records...)
		require.NoError(t, err)
		require.False(t, s.HoldsBlocks())
		require.True(t, s.machine.Saved(tx.ID))
		s.block()
		s.block()
		s.doChores()
		require.NoError(t, s.failure)
		require.NoError(t, restart(t, fs, true, 102).machine.State().Verify())
	}
}

func TestADamagedPageWithTheValidatorSetIsLeftToPeers(t *testing.T) {
	key := ledgertest.SigningKey("v0").Public()
	fs := spoiled(t, pagedDisk(t), key[:])
	require.Error(t, state.Caught(func() { _, _ = startSoloist(t, fs, true) }))
	knownbug.Expect(t, "recent-ids-page-not-mended", func(expected require.TestingT) {
		var s *soloist
		require.NoError(expected, state.Caught(func() { s, _ = startSoloist(t, fs, true) }))
		require.True(expected, s.HoldsBlocks(), "the state has been rebuilt")
	})
}

// At a change of shift the engine interrupts its snapshots, and the node then waits for every chore.
func TestAChangeOfShiftWaitsForNoCheckpoint(t *testing.T) {
	fs := pagedDisk(t)
	s := restart(t, fs, true, 10)
	s.block()
	s.block()
	require.NotEmpty(t, s.savings)
	flushes := fs.Flushes()
	s.Snapshots.Interrupt()
	s.doChores()
	require.NoError(t, s.failure)
	knownbug.Expect(t, "takeover-waits-for-checkpoint", func(t require.TestingT) { require.Equal(t, flushes, fs.Flushes()) })
}
