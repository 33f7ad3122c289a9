package sim

import (
	"bytes"

	"harbor/internal/engine"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// keepStateInPages has a node treat even its tiny state as a large one, if the plan says so.
func (p *process) keepStateInPages(config *engine.Config) {
	plan := &p.world.plan
	if plan.paging == nil {
		return
	}
	large, first := largestate.Folder{FS: config.Disk, Limits: *plan.paging}, p.ledger.firstState
	if plan.beforePageChange != nil {
		large.FS = tappedDisk{config.Disk, func(change string) { plan.beforePageChange(p.node, change) }}
	}
	config.Large = large
	config.FirstState = func() (*state.Tree, error) { return large.LoadFirst(bytes.NewReader(first), int64(len(first))) }
}

// A tappedDisk announces each change, so that a fault can strike just before it.
type tappedDisk struct {
	disk.FS
	before func(change string)
}

type tappedFile struct {
	disk.File
	before func(change string)
}

// Open implements disk.FS.
func (d tappedDisk) Open(name string) (disk.File, error) {
	d.before("open")
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return tappedFile{file, d.before}, nil
}

// Rename implements disk.FS.
func (d tappedDisk) Rename(from, to string) error {
	d.before("rename")
	return d.FS.Rename(from, to)
}

// Remove implements disk.FS.
func (d tappedDisk) Remove(name string) error {
	d.before("remove")
	return d.FS.Remove(name)
}

// WriteAt implements disk.File.
func (f tappedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.before("write")
	return f.File.WriteAt(data, offset)
}

// Truncate implements disk.File.
func (f tappedFile) Truncate(size int64) error {
	f.before("truncate")
	return f.File.Truncate(size)
}

// Sync implements disk.File.
func (f tappedFile) Sync() error {
	f.before("flush")
	return f.File.Sync()
}
