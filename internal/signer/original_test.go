package signer

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
func rollBack(t *testing.T, stops bool) *bench {
	machine := must(disk.OpenDir(t.TempDir()))
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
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
	b.config.Disk = remembering{snapshot, machine}
	return b
}

func TestAFileSystemThatIsRolledBackWithoutARebootIsACopy(t *testing.T) {
	for _, stops := range []bool{true, false} {
		b := rollBack(t, stops)
		require.True(t, b.restart().Copied)
		require.NoError(t, errors.Join(b.Close(), Consent(b.config.Disk, false)))
		require.True(t, b.trustsItself())
	}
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

// copyUnread copies a folder and leaves its files' times of reading alone, as a reflink or a backup program does.
func copyUnread(t *testing.T, from, to string) {
	for _, entry := range must(os.ReadDir(from)) {
		source, copied := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if entry.Type() == fs.ModeSymlink {
			require.NoError(t, os.Symlink(must(os.Readlink(source)), copied))
			continue
		}
		file := must(disk.Peek(source))
		content := must(io.ReadAll(io.NewSectionReader(file, 0, must(entry.Info()).Size())))
		require.NoError(t, errors.Join(file.Close(), os.WriteFile(copied, content, 0o600)))
	}
}

func TestAnOriginalIsUnsureThoughItsCopyReadNoFile(t *testing.T) {
	skipWithoutTimesOfReading(t)
	for _, stops := range []bool{true, false} {
		b, record := onRealDisk(t)
		copyUnread(t, filepath.Dir(record), t.TempDir())
		if b.commit(2); stops {
			require.NoError(t, b.Close())
		}
		require.False(t, IsUnsure(filepath.Dir(record), ""), "it has signed since that copy")
		copyUnread(t, filepath.Dir(record), t.TempDir())
		require.False(t, b.trustsItself())
		require.False(t, b.Status().Lost)
	}
}

func TestAnOriginalThatABackupHasOverwrittenIsUnsure(t *testing.T) {
	for _, flag := range []string{"-R", "-a"} {
		b, record := onRealDisk(t)
		require.NoError(t, b.Close())
		folder, backup := filepath.Dir(record), t.TempDir()
		awaitTick()
		require.NoError(t, exec.Command("cp", "-a", folder+"/.", backup).Run())
		require.NoError(t, exec.Command("cp", flag, backup+"/.", folder).Run())
		require.False(t, b.trustsItself(), "cp %s has wiped out the record's time of reading", flag)
		require.False(t, b.Status().Lost)
	}
}
