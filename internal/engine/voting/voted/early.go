package voted

import (
	"fmt"
	"slices"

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

func (s *Shelf) recallEarly() error {
	names, err := s.fs.List()
	for number := range s.early {
		if name := earlyName(uint64(number)); err == nil && slices.Contains(names, name) {
			err = s.recallPlace(&s.early[number], name)
		}
	}
	return err
}

func (s *Shelf) recallPlace(place *earlyPlace, name string) error {
	journal, raws, err := s.openJournal(name)
	if place.journal = journal; err == nil && len(raws) == 0 {
		raws, err = s.journalsAside(name)
	}
	if err != nil || len(raws) == 0 {
		return err
	}
	place.block = new(chain.Block)
	return codec.DecodeInto(raws[len(raws)-1], place.block)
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
