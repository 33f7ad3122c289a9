package upkeep

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

// A busy soloist makes a block of busyTxs every ten seconds, so its state has the ids of 13, and a waypoint follows every third.
const busyTxs, busyGap = 20, 10*chain.Second - 1

func startBusy(t *testing.T, fs *memdisk.Disk, log ...*blockstore.Record) *soloist {
	s, err := startSoloist(t, fs, false, log...)
	require.NoError(t, err)
	height := s.machine.Head().Height
	s.SnapshotStep, s.WaypointTxs, s.gap, s.records = 25, 3*busyTxs, busyGap, slices.Clone(log[:height])
	return s
}

// busyTo returns the transactions of the last block.
func (s *soloist) busyTo(height uint64) (txs []*chain.Tx) {
	for s.machine.Head().Height < height {
		s.doChores()
		txs = nil
		for i := range busyTxs {
			txs = append(txs, s.payment(int(s.machine.Head().Height)*busyTxs+i))
		}
		s.blockOf(txs...)
		require.EqualValues(s.t, busyTxs, s.machine.Head().Header.TxCount)
	}
	return txs
}

func namesFrom(t *testing.T, fs *memdisk.Disk, prefixes ...string) []string {
	names, err := fs.List()
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// requireSameFuture runs the blocks of a log that a machine has yet to, which checks every root.
func requireSameFuture(t *testing.T, machine *ledger.Machine, log []*blockstore.Record) {
	for _, record := range log[machine.Head().Height:] {
		executed, err := machine.Execute(&chain.Block{Header: record.Header, Body: record.Body})
		require.NoError(t, err)
		machine.Commit(executed)
	}
}

func TestABusyLedgerRestartsFromItsWaypointAndWritesEachIDOnce(t *testing.T) {
	fs := memdisk.New()
	s := startBusy(t, fs)
	for _, height := range []uint64{10, 19, 22, 28, 40, 43} {
		last := s.busyTo(height)
		s.doChores()
		count := s.machine.RecentCount()
		s = startBusy(t, fs, s.records...)
		require.Equal(t, height, s.machine.Head().Height)
		require.Equal(t, count, s.machine.RecentCount())
		require.True(t, s.machine.Saved(last[0].ID))
		require.Len(t, namesFrom(t, fs, "waypoint-"), 1)
	}
	require.Equal(t, []string{"ids-000000000031", "ids-000000000034", "ids-000000000037", "ids-000000000040", "ids-000000000043"}, namesFrom(t, fs, "ids-"))
	file, err := fs.Open("ids-000000000043")
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	require.Less(t, size, int64(5*busyTxs*33), "it has the ids of three blocks, and one block's namesakes")

	for s.machine.Head().Height < 76 {
		s.block()
		s.doChores()
	}
	require.Empty(t, namesFrom(t, fs, "waypoint-", "ids-"), "a calm ledger needs none")
	require.NoError(t, s.failure)
}

func TestABusyLedgerTakesOneSnapshotATurn(t *testing.T) {
	s := startBusy(t, memdisk.New())
	s.SnapshotStep = 0
	for height := uint64(1); height <= turnBlocks; height++ {
		s.txs = txsAtStep
		s.busyTo(height)
	}
	s.doChores()
	require.Equal(t, []uint64{turnBlocks}, s.Snapshots.Heights())
}

func TestAFailureAtAnyStepOfAWaypointCostsAtMostThatOne(t *testing.T) {
	before := memdisk.New()
	s := startBusy(t, before)
	s.busyTo(31)
	s.doChores()
	for steps, reached := 0, uint64(0); reached < 34; steps++ {
		require.Less(t, steps, 100)
		fs := before.Clone()
		writer := startBusy(t, fs, s.records...)
		writer.busyTo(34)
		fs.FailAfter(steps)
		writer.doChores()
		require.NoError(t, writer.failure)
		fs.Crash(rand.New(rand.NewPCG(1, uint64(steps))))

		restarted := startBusy(t, fs, writer.records...)
		reached = restarted.machine.Head().Height
		require.Contains(t, []uint64{31, 34}, reached)
		restarted.busyTo(37)
		restarted.doChores()
		require.EqualValues(t, 37, startBusy(t, fs, restarted.records...).machine.Head().Height, "what was left harms no later waypoint")
	}
}

func TestAWaypointThatIsDamagedOrLacksItsBlockGivesWayToTheSnapshot(t *testing.T) {
	whole := memdisk.New()
	s := startBusy(t, whole)
	s.busyTo(34)
	s.doChores()
	requireSnapshot := func(fs *memdisk.Disk, log []*blockstore.Record) {
		restarted := startBusy(t, fs, log...)
		require.EqualValues(t, 25, restarted.machine.Head().Height)
		require.Empty(t, namesFrom(t, fs, "waypoint-", "ids-"))
		requireSameFuture(t, restarted.machine, s.records)
	}
	requireSnapshot(whole.Clone(), s.records[:33])
	for _, name := range namesFrom(t, whole, "waypoint-", "ids-") {
		for harm := range 4 {
			fs := whole.Clone()
			file, err := fs.Open(name)
			require.NoError(t, err)
			size, err := file.Size()
			require.NoError(t, err)
			switch harm {
			case 0:
				_, err = file.WriteAt([]byte("damage"), size-10)
			case 1:
				_, err = file.WriteAt([]byte("damage"), 0)
			case 2:
				err = file.Truncate(size - 1)
			default:
				fs.Wear(name, 0, size)
			}
			require.NoError(t, err)
			requireSnapshot(fs, s.records)
		}
	}
}
