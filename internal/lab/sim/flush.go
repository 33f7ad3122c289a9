package sim

import "harbor/internal/storage/disk"

// A watchedDisk makes each flush a step of its own: it is checked, and in a run with costs waited for.
type watchedDisk struct {
	disk.FS
	user *process
}

func (d watchedDisk) Label() []byte              { return disk.LabelOf(d.FS) }
func (d watchedDisk) SetLabel(label []byte) bool { return disk.SetLabel(d.FS, label) }

type watchedFile struct {
	disk.File
	user *process
	name string
}

// Open implements disk.FS.
func (d watchedDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, d.user, name}, nil
}

// Stamp serves disk.StampOf.
func (f watchedFile) Stamp() (disk.Stamp, error) { return disk.StampOf(f.File) }

// Sync implements disk.File.
func (f watchedFile) Sync() error {
	p := f.user
	// A signer is opened before its node starts.
	if p.process != p {
		return f.File.Sync()
	}
	// A job runs whole, so no client can look in between. One could on a real node.
	if before := p.shownBeforeJob; before != nil && p.shown() > *before {
		p.world.violate(promiseReceipts, "%v showed block %d to its clients, and only then flushed", p, p.shown())
	}
	if p.flushed = true; p.onFlush != nil {
		p.onFlush(f.name)
	}
	p.chargeFlush()
	return f.File.Sync()
}

// shown is the newest block that the node's clients can see.
func (p *process) shown() uint64 {
	head, version := p.engine.PinHead()
	version.Release()
	return head.Height
}

// watchingFlushes has a job's flushes checked against what the node showed before it.
func (p *process) watchingFlushes(work func()) func() {
	return func() {
		p.shownBeforeJob = new(p.shown())
		work()
		p.shownBeforeJob = nil
	}
}
