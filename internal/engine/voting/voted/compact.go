package voted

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
func (s *Shelf) compact() error {
	if s.journal.Size() <= 2*max(s.compacted, emptyAbove) {
		return nil
	}
	reader, raws, err := disk.OpenJournal(s.fs, FileName)
	if err != nil {
		return err
	}
	records, err := decodeRecords(raws)
	if err = errors.Join(err, reader.Close()); err != nil {
		return err
	}
	// What a crash has left of a draft may not be readable.
	if err := s.removeDraft(); err != nil {
		return err
	}
	draft, err := s.writeDraft(stillNeeded(records))
	if err != nil {
		// The journal is whole, so a copy that does not fit must not stop a vote that does.
		if disk.IsFull(err) {
			s.compacted, err = s.journal.Size(), nil
		}
		return errors.Join(err, s.removeDraft())
	}
	if err := s.fs.Rename(draftName, FileName); err != nil {
		return errors.Join(err, draft.Close())
	}
	old := s.journal
	s.journal, s.compacted = draft, draft.Size()
	return old.Close()
}

func (s *Shelf) writeDraft(raws [][]byte) (*disk.Journal, error) {
	draft, _, err := disk.OpenJournal(s.fs, draftName)
	if err != nil {
		return nil, err
	}
	if err := draft.Append(raws...); err != nil {
		return nil, errors.Join(err, draft.Close())
	}
	return draft, nil
}

func (s *Shelf) removeDraft() error {
	if err := s.fs.Remove(draftName); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// stillNeeded encodes the records of the newest round, and of that height's earlier rounds the newest lock and the
// blocks that are kept.
func stillNeeded(records []record) (raws [][]byte) {
	var memory memory
	lock := -1
	for i := range records {
		if memory.add(&records[i]); records[i].Lock != nil {
			lock = i
		}
	}
	memory.shed()
	for i, r := range records {
		if r.Statement.Position == memory.Position {
			raws = append(raws, codec.Encode(&r))
			continue
		}
		if !slices.Contains(memory.Blocks, r.Block) {
			r.Block = nil
		}
		if r.Opening = nil; r.Statement.Height != memory.Position.Height || r.Block == nil && i != lock {
			continue
		}
		if raws = append(raws, codec.Encode(&r)); memory.spare[r.Block] {
			raws = append(raws, codec.Encode(r.mark()))
		}
	}
	return raws
}
