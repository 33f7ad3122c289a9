package memdisk

import (
	"sync/atomic"
	"time"

	"harbor/internal/storage/disk"
)

// inodes numbers the files of all disks, so that a copy's differs. The high bit gives every number the same
// encoded length, so a run does not depend on how many files the process has made before.
var inodes atomic.Uint64

func (d *Disk) newContent(data pages) *content {
	now := d.now()
	identity := disk.Identity{Inode: inodes.Add(1) | 1<<63, Born: uint64(max(now.UnixNano(), 1))}
	return &content{data: data, stamp: disk.Stamp{Identity: identity, Modified: now, Changed: now}}
}

// SetClock gives the time of later changes. Without it, time stands still.
func (d *Disk) SetClock(now func() time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.now = now
}

// Overwrite copies a backup's files over those of the same names, as cp does. With keepsTimes it is cp -a.
func (d *Disk) Overwrite(backup *Disk, keepsTimes bool) {
	backup.mutex.Lock()
	defer backup.mutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if keepsTimes {
		d.label = backup.label
	}
	for name, old := range backup.files {
		restored := d.newContent(old.data.clone())
		if replaced := d.files[name]; replaced != nil {
			restored.stamp.Identity = replaced.stamp.Identity
		}
		if keepsTimes {
			restored.stamp.Modified = old.stamp.Modified
		}
		d.files[name] = restored
	}
}

// Label returns what SetLabel was last given. A crash keeps it.
func (d *Disk) Label() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.label
}

// SetLabel replaces the folder's label.
func (d *Disk) SetLabel(label []byte) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.label = label
	return true
}

func (f *file) Stamp() (stamp disk.Stamp, err error) {
	err = f.use(func() error {
		stamp = f.content.stamp
		return nil
	})
	return stamp, err
}

// touch is not undone by a crash, since a file's times may reach the disk before its bytes.
func (f *file) touch() {
	now := f.disk.now()
	f.content.stamp.Modified, f.content.stamp.Changed = now, now
}
