package signer

import (
	"errors"
	"os"
	"slices"

	"harbor/codec"
	"harbor/internal/storage/disk"
)

// draftName is where the journal is written anew. Until it is renamed, nothing reads it.
const draftName = FileName + ".new"

// compact keeps a height that goes through rounds from filling the journal, which is otherwise emptied only
// at a new height. It waits for the file to double, so the copying costs no more than the writing did.
func (s *Signer) compact() error {
	if s.journal.Size() <= 2*max(s.compacted, emptyAbove) {
		return nil
	}
	records, err := readJournal(s.fs, FileName)
	if err != nil {
		return err
	}
	draft, err := replaceJournal(s.fs, stillNeeded(records))
	if err != nil {
		return err
	}
	old := s.journal
	s.journal, s.compacted = draft, draft.Size()
	return old.Close()
}

// Rejoin adds to the journal the records of an earlier one, which has been under another name since, and deletes that.
// The call comes before Open.
func Rejoin(fs disk.FS, name string) error {
	earlier, earlierErr := readJournal(fs, name)
	later, laterErr := readJournal(fs, FileName)
	if err := errors.Join(earlierErr, laterErr); err != nil {
		return err
	}
	var raws [][]byte
	for _, r := range inOrder(append(earlier, later...)) {
		raws = append(raws, codec.Encode(&r))
	}
	joined, err := replaceJournal(fs, raws)
	if err != nil {
		return err
	}
	return errors.Join(joined.Close(), fs.Remove(name))
}

func readJournal(fs disk.FS, name string) ([]record, error) {
	journal, raws, err := disk.OpenJournal(fs, name)
	if err != nil {
		return nil, err
	}
	records, err := decodeRecords(raws)
	return records, errors.Join(err, journal.Close())
}

func replaceJournal(fs disk.FS, raws [][]byte) (*disk.Journal, error) {
	// What a crash has left of a draft may not be readable.
	if err := fs.Remove(draftName); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	draft, _, err := disk.OpenJournal(fs, draftName)
	if err != nil {
		return nil, err
	}
	if err = draft.Append(raws...); err == nil {
		err = fs.Rename(draftName, FileName)
	}
	if err != nil {
		return nil, errors.Join(err, draft.Close())
	}
	return draft, nil
}

// stillNeeded encodes the records of the newest round, and of that height's earlier rounds the newest lock and the
// blocks that the signer keeps.
func stillNeeded(records []record) (raws [][]byte) {
	var memory Memory
	lock := -1
	for i := range records {
		if memory.add(&records[i]); records[i].Lock != nil {
			lock = i
		}
	}
	memory.shed()
	for i, r := range records {
		if r.Statement.Position != memory.Position {
			if r.Opening = nil; r.Statement.Height != memory.Position.Height || !slices.Contains(memory.Blocks, r.Block) && i != lock {
				continue
			}
		}
		raws = append(raws, codec.Encode(&r))
	}
	return raws
}
