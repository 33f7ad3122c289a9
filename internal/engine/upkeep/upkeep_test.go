package upkeep

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine/catchup"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

// A folder is that of a node with 40 blocks, ten seconds apart, and snapshots of the 20th and the 40th.
type folder struct {
	*memdisk.Disk
	t      *testing.T
	ledger *ledgertest.Ledger
}

const older, newer = "state-000000000020", "state-000000000040"

// newFolder leaves out the blocks for which lacks is true.
func newFolder(t *testing.T, lacks func(height uint64) bool) folder {
	settings := ledgertest.Settings()
	settings.BlockInterval = 10 * chain.Second
	settings.TrustPeriod, settings.MaturityPeriod, settings.UnbondingPeriod = 5*chain.Minute, 10*chain.Minute, 20*chain.Minute
	settings.RetireAfter = chain.Never
	n := ledgertest.New(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(4, 1000)})
	f := folder{memdisk.New(), t, n.Provider}
	k := f.keeper(f)
	for n.Provider.Head().Height < 40 {
		n.Step()
		block := n.Provider.Last()
		record := &blockstore.Record{CertifiedHeader: block.CertifiedHeader, Body: block.Body.Encode(), Signers: block.Signers}
		for i := range block.Results {
			record.Results = append(record.Results, codec.Encode(&block.Results[i]))
		}
		if !lacks(block.Header.Height) {
			require.NoError(t, k.Blocks.Append(record))
		}
		if block.Header.Height%20 == 0 {
			version := n.Provider.Machine().Pin()
			require.NoError(t, k.Snapshots.Write(&block.CertifiedHeader, version, func() {}))
			version.Release()
		}
	}
	return f
}

func none(uint64) bool { return false }

func (f folder) keeper(fs disk.FS) *Keeper {
	blocks, err := blockstore.Open(fs, blockstore.Options{SegmentBlocks: 4})
	require.NoError(f.t, err)
	snapshots, err := catchup.OpenSnapshots(fs)
	require.NoError(f.t, err)
	return &Keeper{Genesis: f.ledger.Genesis, Blocks: blocks, Snapshots: snapshots, KeepBlocks: 2, Log: slog.New(slog.DiscardHandler)}
}

func (f folder) load(fs disk.FS) (height uint64, err error) {
	machine, _, err := f.keeper(fs).Load(f.ledger.Rules(), func() (*state.Tree, error) { return f.ledger.FirstState(), nil })
	if err != nil {
		return 0, err
	}
	return machine.Head().Height, nil
}

func (f folder) names() []string {
	names, err := f.List()
	require.NoError(f.t, err)
	return names
}

func (f folder) overwrite(name string, offset int64, data []byte) {
	file, err := f.Open(name)
	require.NoError(f.t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(f.t, err)
}

func TestASnapshotOfALaterFormatStopsTheNodeAndNothingIsDeleted(t *testing.T) {
	f := newFolder(t, none)
	head := []byte("harbor snapshot\n\x02")
	f.overwrite(newer, 0, append(head, disk.Checksum(head, 0)...))
	before := f.names()
	_, err := f.load(f)
	require.ErrorContains(t, err, "format version 2")
	require.Equal(t, before, f.names())
}

func TestAStateUnderLaterRulesStopsTheNodeAndNothingIsDeleted(t *testing.T) {
	f := newFolder(t, none)
	tree := f.ledger.FirstState()
	draft := tree.Draft()
	app.SetRules(draft, chain.NewestRules+1)
	draft.Commit()
	later := f.ledger.Last().CertifiedHeader
	later.Header.State = tree.Root()
	require.NoError(t, f.keeper(f).Snapshots.Write(&later, tree.Pin(), func() {}))
	before := f.names()
	_, err := f.load(f)
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
	require.Equal(t, before, f.names())
}

func TestADamagedSnapshotIsDeletedAndTheOlderOneUsed(t *testing.T) {
	f := newFolder(t, none)
	f.overwrite(newer, 40, []byte("damage"))
	height, err := f.load(f)
	require.NoError(t, err)
	require.EqualValues(t, 20, height)
	require.NotContains(t, f.names(), newer)
}

// On an unreadable disk every read of a snapshot fails.
type unreadable struct{ disk.FS }

type unreadableFile struct{ disk.File }

func (u unreadable) Open(name string) (disk.File, error) {
	file, err := u.FS.Open(name)
	if name == older || name == newer {
		file = unreadableFile{file}
	}
	return file, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestSnapshotsOutlastAReadThatFails(t *testing.T) {
	f := newFolder(t, none)
	height, err := f.load(unreadable{f})
	require.NoError(t, err)
	require.Zero(t, height)
	height, err = f.load(f)
	require.NoError(t, err)
	require.EqualValues(t, 40, height)
}

func TestOldBlocksBelowAGapArePrunedOnAFullDisk(t *testing.T) {
	for name, c := range map[string]struct{ gapFrom, gapTo, floor uint64 }{
		"no gap":                          {floor: 16},
		"a gap between the snapshots":     {gapFrom: 25, gapTo: 37, floor: 16},
		"a gap among the old blocks":      {gapFrom: 5, gapTo: 10, floor: 16},
		"a gap that may hold recent ones": {gapFrom: 11, gapTo: 37, floor: 11},
	} {
		f := newFolder(t, func(height uint64) bool { return c.gapFrom <= height && height <= c.gapTo })
		f.SetCapacity(f.Used())
		_, err := f.load(f)
		require.NoError(t, err, name)
		require.NotContains(t, f.names(), "blocks-000000000001-000000000004.sealed", name)
		blocks := f.keeper(f).Blocks
		_, err = blocks.Record(c.floor - 1)
		require.ErrorIs(t, err, blockstore.ErrAbsent, name)
		require.Contains(t, f.names(), fmt.Sprintf("blocks-pruned-below-%012d", c.floor), name)
	}
}
