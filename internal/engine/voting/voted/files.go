package voted

import (
	"cmp"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

func (s *Shelf) write(batch []staged) error {
	if stored, err := s.writeToLog(batch); stored || err != nil {
		return err
	}
	if batch[0].Statement.Height > s.written && s.journal.Size() > emptyAbove {
		if err := s.journal.Reset(); err != nil {
			return err
		}
		s.compacted = 0
	}
	if err := s.compact(); err != nil {
		return err
	}
	s.written = batch[len(batch)-1].Statement.Height
	return s.journal.Append(encodeRecords(batch)...)
}

// writeToLog offers the log a batch that brings one block, and ends at that block's height.
func (s *Shelf) writeToLog(batch []staged) (stored bool, err error) {
	hasBlock := func(each staged) bool { return each.Block != nil }
	place := slices.IndexFunc(batch, hasBlock)
	if place < 0 || slices.ContainsFunc(batch[place+1:], hasBlock) {
		return false, nil
	}
	// Past KeptRounds the journal must hold the lock, which says what compacting it may drop.
	bearer := batch[place]
	if batch[len(batch)-1].Statement.Round >= KeptRounds || bearer.marked || bearer.draft == nil || !bearer.draft.IsOf(&bearer.Block.Header) || bearer.Statement.Height != batch[len(batch)-1].Statement.Height {
		return false, nil
	}
	noted := slices.Clone(batch)
	noted[place].Block = nil
	return s.log.Stage(bearer.draft, codec.Encode(new(encodeRecords(noted))))
}

func encodeRecords(batch []staged) [][]byte {
	records := make([][]byte, 0, len(batch))
	for i := range batch {
		if records = append(records, codec.Encode(&batch[i].record)); batch[i].marked {
			records = append(records, codec.Encode(batch[i].mark()))
		}
	}
	return records
}

// recall joins the journal's records with those of the log's newest candidate.
func (s *Shelf) recall(name string, journaled [][]byte) error {
	records, err := decodeRecords(journaled)
	if err != nil {
		return fmt.Errorf("file %q %w", name, err)
	}
	if len(records) > 0 {
		s.written = records[len(records)-1].Statement.Height
	}
	noted, err := s.readLog()
	if err != nil {
		return err
	}
	records = append(records, noted...)
	salvaged, err := s.readAside()
	if err != nil {
		return err
	}
	records = append(salvaged, records...)
	slices.SortStableFunc(records, func(a, b record) int {
		return cmp.Or(cmp.Compare(a.Statement.Height, b.Statement.Height), cmp.Compare(a.Statement.Round, b.Statement.Round))
	})
	for i := range records {
		s.memory.add(&records[i])
	}
	s.memory.shed()
	return nil
}

func (s *Shelf) readLog() (noted []record, _ error) {
	block, note, err := s.log.Staged()
	if block == nil {
		return nil, err
	}
	return decodeNote(block, note)
}

// readAside returns what can be read of the files that were set aside for a bad sector.
func (s *Shelf) readAside() (records []record, _ error) {
	raws, err := s.journalsAside(FileName)
	if err != nil {
		return nil, err
	}
	if records, err = decodeRecords(raws); err != nil {
		return nil, fmt.Errorf("a file that was set aside %w", err)
	}
	_, candidates := s.log.Salvage()
	for _, candidate := range candidates {
		ofCandidate, err := decodeNote(candidate.Block, candidate.Note)
		if err != nil {
			return nil, err
		}
		records = append(records, ofCandidate...)
	}
	return records, nil
}

// journalsAside returns what can be read of the journals that had a name.
func (s *Shelf) journalsAside(name string) (raws [][]byte, _ error) {
	salvage, _ := s.log.Salvage()
	files, err := salvage.Files()
	if err != nil {
		return nil, err
	}
	for _, aside := range slices.DeleteFunc(files, func(aside disk.Aside) bool { return aside.Was != name }) {
		read, err := aside.Journal()
		if err != nil {
			return nil, err
		}
		raws = append(raws, read...)
	}
	return raws, nil
}

func decodeNote(block *chain.Block, note []byte) (noted []record, _ error) {
	raws, err := codec.DecodeShared[[][]byte](note)
	if err == nil {
		noted, err = decodeRecords(raws)
	}
	if err != nil || len(noted) == 0 {
		return nil, fmt.Errorf("the vote for block %d in the block log %w", block.Header.Height, errVersion)
	}
	noted[len(noted)-1].Block = block
	return noted, nil
}

var errVersion = fmt.Errorf("is not in format version %d", formatVersion)

func decodeRecords(raws [][]byte) ([]record, error) {
	records := make([]record, len(raws))
	for i, raw := range raws {
		if codec.DecodeInto(raw, &records[i]) != nil || records[i].Version != formatVersion {
			return nil, errVersion
		}
	}
	return records, nil
}
