package signer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

const (
	recordName = "record"
	// draftName is where the file is written anew. Until it is renamed, nothing reads it.
	draftName     = recordName + ".new"
	formatVersion = 1
)

// A record is what one write stores. Writes take turns between two places, so one that is torn leaves the one before.
type record struct {
	Version uint8
	// Number counts the writes to this file, from 0.
	Number uint64
	Origin origin
	Domain chain.Domain
	Keys   keyring
	Status Status
}

// storedTrust is written once, with the file.
type storedTrust struct {
	Height, ProviderHeight uint64
	Set                    []byte
}

// A recordFile stores states. Most writes go in place and cost one flush, which waits for no change to the file system.
type recordFile struct {
	fs     disk.FS
	now    func() time.Time
	domain chain.Domain
	// file is nil until this process has made one. last and trust are what that holds.
	file  disk.File
	last  record
	trust trust
	// lacksLabel means that the folder takes none. Only a new file for each write then tells an older record from the newest.
	lacksLabel bool
	// encoded is reused for each write.
	encoded []byte
}

func blank() *state {
	return &state{Status: Status{Memory: Memory{Position: chain.Position{Height: 1}}}}
}

func openRecord(folder disk.FS, now func() time.Time, isNew bool) (*recordFile, *state, error) {
	if now == nil {
		now = time.Now
	}
	f := &recordFile{fs: folder, now: now}
	names, err := folder.List()
	if err != nil {
		return nil, nil, err
	}
	found := blank()
	if found.Lost = !isNew; !slices.Contains(names, recordName) {
		return f, found, nil
	}
	file, err := folder.Open(recordName)
	if err == nil {
		// Another ledger's signer may look at the record before this one's first write, and must not take this reading for a copy.
		disk.LeaveNoTrace(file)
		found, f.last, err = readRecord(file, traces{disk.LabelOf(folder), disk.MemoOf(folder), disk.HasBrokenSeal(folder), slices.Contains(names, waitingMark)})
		f.domain = f.last.Domain
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("reading the signer's record: %w", err)
	}
	if found.isUnsure && !slices.Contains(names, waitingMark) {
		_ = Doubt(folder) // The next write takes away the signs. On a full disk the doubt lasts only for this start.
	}
	return f, found, nil
}

func readRecord(file disk.File, t traces) (found *state, _ record, _ error) {
	// This comes first, since reading the file changes it.
	stamp, err := disk.StampOf(file)
	if err != nil {
		return nil, record{}, err
	}
	var newest *record
	for _, at := range recordPlaces {
		copies, err := at.read(file)
		if err != nil {
			return nil, record{}, err
		}
		for _, raw := range copies {
			r, err := codec.Decode[record](raw)
			if err != nil || r.Version != formatVersion {
				return nil, record{}, fmt.Errorf("it is not in format version %d; run the version of Harbor that wrote it", formatVersion)
			}
			if newest == nil || r.Number > newest.Number {
				newest = &r
			}
		}
	}
	if found = blank(); newest == nil {
		found.Lost = true
		return found, record{}, nil
	}
	// Each start judges its own keys.
	found.Status, found.keys.Known = newest.Status, newest.Keys.Known
	found.Lost = found.Lost && !newest.Keys.Brought
	if newest.mayBeOld(stamp, t) {
		// An operator's word on this copying says nothing of a doubt that the original was already under.
		found.Lost, found.Copied = true, !found.Lost && !t.wasUnsure
	}
	found.isUnsure = !found.Lost && mayHaveBeenCopied(stamp, t)
	found.trust = readTrust(file)
	return found, *newest, nil
}

// readTrust returns none if both copies are damaged. It can be traced again from the genesis or the checkpoint.
func readTrust(file disk.File) trust {
	copies, _ := trustPlace.read(file)
	for _, raw := range copies {
		if stored, err := codec.Decode[storedTrust](raw); err == nil {
			if set, err := chain.DecodeSet(stored.Set); err == nil {
				return trust{height: stored.Height, providerHeight: stored.ProviderHeight, set: set}
			}
		}
	}
	return trust{}
}

// store makes a state durable.
func (f *recordFile) store(s *state) error {
	if f.file != nil && f.trust.standsFor(s.trust) {
		if f.holds(&s.Status) {
			return nil
		}
		if f.last.Origin.allowsWriteAt(f.now()) && !f.lacksLabel {
			switch err := f.overwrite(s); {
			case isLate(err), err == nil && f.lacksLabel:
			default:
				return f.giveUpOn(err)
			}
		}
	}
	held := f.last
	err := f.renew(s, false)
	if disk.IsFull(err) && held.Version != 0 && f.reuse(held, s) == nil {
		return nil
	}
	if err != nil {
		f.last = held
	}
	return err
}

// holds encodes the two only if they could be the same. Nearly every request adds a vote or moves the position.
func (f *recordFile) holds(s *Status) bool {
	last := &f.last.Status
	return last.Position == s.Position && len(last.Statements) == len(s.Statements) && len(last.Early) == len(s.Early) &&
		bytes.Equal(codec.Encode(last), codec.Encode(s))
}

// reuse stores a state in the old file, whose newest record is held, since a new one that does not fit must not stop a
// vote. The next write tries for a new file again.
func (f *recordFile) reuse(held record, s *state) (err error) {
	if f.file, err = f.fs.Open(recordName); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	// The process that wrote it may have been killed before its flush, and the record before is about to go.
	f.last = held
	stamp, err := disk.StampOf(f.file)
	if err = errors.Join(err, f.removeDraft(), f.flushLast()); err != nil {
		return err
	}
	f.last.Origin, f.last.Domain = origin{File: stamp.Identity}, f.domain
	return f.overwrite(s)
}

func (f *recordFile) removeDraft() error {
	if err := f.fs.Remove(draftName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// rest stores a state in a file that is never written again.
func (f *recordFile) rest(s *state) error { return errors.Join(f.renew(s, true), f.close()) }

func (f *recordFile) overwrite(s *state) error {
	f.last.Keys = s.keys
	f.last.Number, f.last.Status, f.last.Origin.Written = f.last.Number+1, s.Status, chain.TimeOf(f.now())
	if err := f.flushLast(); err != nil {
		return err
	}
	newest := codec.Encode(new(f.last.asFlushed()))
	disk.SetMemo(f.fs, newest)
	f.lacksLabel = !disk.SetLabel(f.fs, newest)
	return f.checkOrigin()
}

func (f *recordFile) flushLast() error {
	disk.Seal(f.fs) // Any copy so far is older than this write.
	f.encoded = codec.Append(f.encoded[:0], &f.last)
	if err := recordPlaces[f.last.Number%2].write(f.file, f.encoded); err != nil {
		return err
	}
	return f.file.Sync()
}

func (f *recordFile) renew(s *state, atRest bool) error {
	err := f.replace(s, origin{Written: chain.TimeOf(f.now()), AtRest: atRest})
	if late, found := errors.AsType[lateWrite](err); found {
		// The disk stalled, or its clock is ahead. A record that is still late is only taken for a copy after a crash.
		err = f.replace(s, origin{Written: late.at.Add(late.at.Since(f.last.Origin.Written)), AtRest: atRest})
	}
	if isLate(err) {
		return nil
	}
	return f.giveUpOn(err)
}

// giveUpOn drops a file whose write has failed, since nobody knows what it then holds. The next start makes a new
// one, which also gets round a sector that has gone bad.
func (f *recordFile) giveUpOn(err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("storing the signer's record: %w; free some space or repair the disk, then start again", err), f.close())
}

func (f *recordFile) replace(s *state, from origin) (err error) {
	// Nothing rests on the old file's handle.
	_ = f.close()
	if err := f.removeDraft(); err != nil {
		return err
	}
	if f.file, err = f.fs.Open(draftName); err != nil {
		return err
	}
	stamp, err := disk.StampOf(f.file)
	if err != nil {
		return err
	}
	from.File = stamp.Identity
	replaced := f.last
	f.last, f.trust = record{Version: formatVersion, Origin: from, Domain: f.domain, Keys: s.keys, Status: s.Status}, s.trust
	if t := s.trust; t.set != nil {
		if err := trustPlace.write(f.file, codec.Encode(&storedTrust{t.height, t.providerHeight, t.set.Encode()})); err != nil {
			return err
		}
	}
	if err := f.flushLast(); err != nil {
		return err
	}
	if err := f.disownLinks(replaced); err != nil {
		return err
	}
	if err := f.fs.Rename(draftName, recordName); err != nil {
		return err
	}
	disk.SetMemo(f.fs, codec.Encode(new(f.last.asFlushed())))
	return f.checkOrigin()
}

func (f *recordFile) close() error {
	file := f.file
	if f.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
