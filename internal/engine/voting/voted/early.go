package voted

import (
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// An earlyPlace keeps the block of an early prepare. Heights take turns between two, so a block is replaced only once
// its own height is final.
type earlyPlace struct {
	block *chain.Block
	// journal belongs to the flush, and is nil until the first.
	journal *disk.Journal
}

func earlyName(place uint64) string { return fmt.Sprint(FileName, ".early", place) }

func (s *Shelf) recallEarly(names []string) error {
	for _, name := range names {
		for place := range uint64(len(s.early)) {
			if name != earlyName(place) {
				continue
			}
			journal, raws, err := disk.OpenJournal(s.fs, name)
			if s.early[place].journal = journal; err == nil && len(raws) > 0 {
				s.early[place].block = new(chain.Block)
				err = codec.DecodeInto(raws[len(raws)-1], s.early[place].block)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// StageEarly returns the work of storing a block whose parent is undecided.
func (s *Shelf) StageEarly(block *chain.Block) (flush func() error) {
	number := block.Header.Height % 2
	place := &s.early[number]
	place.block = block
	return func() (err error) {
		if place.journal == nil {
			place.journal, _, err = disk.OpenJournal(s.fs, earlyName(number))
		} else if place.journal.Size() > emptyAbove {
			err = place.journal.Reset()
		}
		if err != nil {
			return err
		}
		return place.journal.Append(codec.Encode(block))
	}
}

// Adopt counts the early block of a height among its Blocks, if that rests on the final parent.
func (s *Shelf) Adopt(height uint64, parent chain.Hash) {
	block := s.early[height%2].block
	if block != nil && block.Header.Height == height && block.Header.Parent == parent && s.memory.Position.Height <= height {
		if s.memory.Position.Height < height {
			s.memory = memory{Position: chain.Position{Height: height}}
		}
		s.memory.Blocks = append([]*chain.Block{block}, s.memory.Blocks...)
	}
}
