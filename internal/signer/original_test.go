package signer

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

// trustsItself restarts the signer, and reports whether it would vouch for another.
func (b *bench) trustsItself() bool {
	b.restart()
	return !b.meets(&Request{Recall: &Recall{}}).Standing.Lost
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
