package signer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// onRealDisk returns a signer that has voted, and the path of its record.
func onRealDisk(t *testing.T) (b *bench, record string) {
	path := t.TempDir()
	folder := must(disk.OpenDir(path))
	b = (&bench{t: t}).on(folder, founders)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(b.Close(), folder.Close()))
		folder.SetMemo(nil)
	})
	b.commit(1)
	return b, filepath.Join(path, recordName)
}

// trustsItself restarts the signer, and reports whether it would vouch for another.
func (b *bench) trustsItself() bool {
	b.restart()
	return !b.meets(&Request{Recall: &Recall{}}).Standing.Lost
}

// awaitTick lets the times of files, which move in ticks, get past those of the signer's last write.
func awaitTick() { time.Sleep(30 * time.Millisecond) }

func skipWithoutTimesOfReading(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe")
	require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
	awaitTick()
	must(os.ReadFile(path))
	file := must(disk.Peek(path))
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	if stamp := must(disk.StampOf(file)); !stamp.Read.After(stamp.Modified) {
		t.Skip("this file system keeps no times of reading")
	}
}

func TestTheOriginalOfACopiedRecordIsUnsure(t *testing.T) {
	skipWithoutTimesOfReading(t)
	for _, stops := range []bool{true, false} {
		b, record := onRealDisk(t)
		if stops {
			require.NoError(t, b.Close())
		}
		awaitTick()
		must(Inspect(filepath.Dir(record)))
		require.False(t, IsUnsure(filepath.Dir(record), ""), "a look at the status copies nothing")

		must(os.ReadFile(record))
		require.True(t, IsUnsure(filepath.Dir(record), ""))
		require.False(t, b.trustsItself())
		require.False(t, b.Status().Lost, "a backup makes no copy of the original")
		require.False(t, b.trustsItself(), "a second start does not forget it")
		require.NoError(t, b.Close())
		require.NoError(t, Consent(b.config.Disk, false))
		require.True(t, b.trustsItself())
	}
}

func TestABackupOfARunningSignerLeavesNoDoubt(t *testing.T) {
	b, record := onRealDisk(t)
	awaitTick()
	must(os.ReadFile(record))
	b.commit(2)
	require.True(t, b.trustsItself())
}

func TestALinkedBackupFromBeforeAMoveIsUnsure(t *testing.T) {
	skipWithoutTimesOfReading(t)
	b, record := onRealDisk(t)
	require.NoError(t, b.Close())
	backup := filepath.Join(t.TempDir(), recordName)
	require.NoError(t, os.Link(record, backup))
	awaitTick()
	must(os.ReadFile(record))
	require.NoError(t, errors.Join(os.Remove(record), os.Rename(backup, record)))
	require.False(t, b.trustsItself())
}

// remembering gives a disk in memory the memo of a real folder.
type remembering struct {
	*memdisk.Disk
	machine *disk.Dir
}

func (r remembering) Memo() []byte        { return r.machine.Memo() }
func (r remembering) SetMemo(memo []byte) { r.machine.SetMemo(memo) }

// rollBack has a signer vote, and then puts its file system back as it was before, with every file's identity and times.
func rollBack(t *testing.T, stops bool, meanwhile func(machine *disk.Dir)) *bench {
	machine := must(disk.OpenDir(t.TempDir()))
	t.Cleanup(func() {
		machine.SetMemo(nil)
		require.NoError(t, machine.Close())
	})
	b, folder := newBench(t)
	b.config.Disk = remembering{folder, machine}
	b.restart()
	if machine.Memo() == nil {
		t.Skip("this machine keeps no memos")
	}
	b.commit(1)
	snapshot := folder.Clone()
	b.now = b.now.Add(time.Second)
	if b.commit(2); stops {
		require.NoError(t, b.Close())
	}
	meanwhile(machine)
	b.config.Disk = remembering{snapshot, machine}
	return b
}

func TestAFileSystemThatIsRolledBackWithoutARebootIsACopy(t *testing.T) {
	for _, stops := range []bool{true, false} {
		b := rollBack(t, stops, func(*disk.Dir) {})
		require.True(t, b.restart().Copied)
		require.NoError(t, errors.Join(b.Close(), Consent(b.config.Disk, false)))
		require.True(t, b.trustsItself())
	}
}

func TestAFileSystemThatIsRolledBackUnderANewContainerIsDoubted(t *testing.T) {
	isTrusted := rollBack(t, true, func(machine *disk.Dir) { machine.SetMemo(nil) }).trustsItself()
	knownbug.Expect(t, "old-home-without-reboot-forks", func(t require.TestingT) { require.False(t, isTrusted) })
}

func TestANewModeLongAfterACleanStopIsNoSignOfACopy(t *testing.T) {
	b, record := onRealDisk(t)
	require.NoError(t, b.Close())
	stopped := time.Now().Add(-time.Hour)
	require.NoError(t, errors.Join(os.Chtimes(record, stopped, stopped), os.Chmod(record, 0o640)))
	require.True(t, b.trustsItself())
}

func TestASignersOwnReadingOfItsRecordLeavesNoDoubt(t *testing.T) {
	b, record := onRealDisk(t)
	require.NoError(t, b.Close())
	awaitTick()
	_, _, err := openRecord(b.config.Disk, nil, false)
	require.NoError(t, err)
	require.False(t, IsUnsure(filepath.Dir(record), ""))
}

func TestAnOriginalThatABackupHasOverwrittenIsUnsure(t *testing.T) {
	b, folder := newBench(t)
	b.commit(1)
	require.NoError(t, b.Close())
	backup := folder.Clone()
	b.now = b.now.Add(2 * time.Second)
	folder.Overwrite(backup, false)
	require.False(t, b.trustsItself(), "the write has wiped out any time of reading")
	require.False(t, b.Status().Lost)
}
