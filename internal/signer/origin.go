package signer

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// An origin is how a record knows that it is a copy. A copy in another file has another identity. One that was put
// over the same file has changed that file long after the record was written.
type origin struct {
	File    disk.Identity
	Written chain.Time
	// AtRest means that this is the file's only record ever, so that a change of its owner or mode means nothing.
	AtRest bool
}

// writeWindow is how long after a record the signer's own writes may change its file. A power cut can keep the time
// of a write and lose its bytes, which must not look like a restore. So a later write goes to a new file.
const writeWindow = 5 * chain.Second

// timeToBegin is how long a write may take to reach the file system, which then stamps the file.
const timeToBegin = chain.Second

func (o origin) allowsWriteAt(now time.Time) bool {
	at := chain.TimeOf(now)
	return at >= o.Written && at.Since(o.Written) <= writeWindow-timeToBegin
}

func (r *record) isCopy(stamp disk.Stamp) bool {
	o := r.Origin
	return stamp.Identity != o.File || (!o.AtRest || o.File.Born == 0) && r.hasChanged(stamp)
}

// hasChanged reports whether anything but the signer has changed the record's file, or its owner, mode or links.
func (r *record) hasChanged(stamp disk.Stamp) bool {
	changed, written := chain.TimeOf(stamp.Changed), r.Origin.Written
	// A write sets both times, where cp -a sets one back. Only the rename after record 0 also parts them.
	return changed > written.Add(writeWindow) || r.Number > 0 && changed > written && stamp.Changed.Sub(stamp.Modified) > time.Millisecond
}

// mayHaveBeenCopied is all that the original of a moved home has to go by. A backup looks the same, so it brings only S7.
// The record's own time of reading is for a copy that leaves the seal out.
func mayHaveBeenCopied(stamp disk.Stamp, t traces) bool {
	return t.hasBrokenSeal || stamp.Read.After(stamp.Modified)
}

// traces are what is kept apart from a record, to judge it by. They are read first, or they could be of a later write.
type traces struct {
	label, memo   []byte
	hasBrokenSeal bool
	// wasUnsure means that a signer has started on the record under S7.
	wasUnsure bool
}

// mayBeOld is S6.
func (r *record) mayBeOld(stamp disk.Stamp, t traces) bool {
	newest, err := codec.Decode[flushed](t.memo)
	switch {
	case err != nil:
	case newest == r.asFlushed() && stamp.Identity == r.Origin.File:
		// No restore can put a memo back, so whatever has changed the file has left the newest record in it.
		return false
	case newest.File != r.Origin.File && newest.Written > r.Origin.Written:
		return true
	}
	return r.isCopy(stamp) || r.isBehind(t.label) || r.isBehind(t.memo)
}

// flushed names the newest write in place, in the folder's label. That is set after the flush and before anything is
// signed. So no power cut leaves a record behind the label, while a plain cp of an older one does, even within writeWindow.
// The folder's memo names every write in the same way, and also outlasts a rollback of the file system.
type flushed struct {
	File    disk.Identity
	Number  uint64
	Written chain.Time
}

func (r *record) asFlushed() flushed { return flushed{r.Origin.File, r.Number, r.Origin.Written} }

func (r *record) isBehind(label []byte) bool {
	newest, err := codec.Decode[flushed](label)
	// Without a time of creation, an earlier file may have had the same identity.
	isOfItsFile := err == nil && newest.File == r.Origin.File && (newest.File.Born != 0 || newest.Written >= r.Origin.Written)
	return isOfItsFile && newest.Number > r.Number
}

// disownLinks makes a copy of the file that is about to be replaced, if a backup has a hard link to that. It would
// otherwise live on with its identity and an old record. This precedes the rename, so a crash between them costs only a wait.
func (f *recordFile) disownLinks(newest record) (err error) {
	if names, err := f.fs.List(); err != nil || newest.Version == 0 || !slices.Contains(names, recordName) {
		return err
	}
	file, err := f.fs.Open(recordName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if stamp, err := disk.StampOf(file); err != nil || stamp.Links <= 1 {
		return err
	}
	newest.Number, newest.Origin.File = newest.Number+1, disk.Identity{}
	return (&recordFile{file: file, last: newest}).flushLast()
}

// A lateWrite is one that the file system has stamped so late that it would be taken for a restore.
type lateWrite struct{ at chain.Time }

func (lateWrite) Error() string { return "the write came late" }

func isLate(err error) bool { return errors.As(err, new(lateWrite)) }

func (f *recordFile) checkOrigin() error {
	stamp, err := disk.StampOf(f.file)
	if err == nil && f.last.isCopy(stamp) {
		return lateWrite{chain.TimeOf(stamp.Changed)}
	}
	return err
}
