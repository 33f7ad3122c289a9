// Package voted keeps the blocks that a validator has voted for until their height ends, since a peer may be locked
// on one that it lacks (rule C6). The votes themselves are the signer's to remember.
//
// A block goes to the block log as a candidate if the log will take it, so that it is written only once. Otherwise it
// goes to a journal. Both hold the records in which releases before 0.4.0 kept their votes too, and Past reads those.
package voted

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

const (
	formatVersion = 1
	// emptyAbove is the size past which the file is emptied when a new height begins. By then the
	// last height's final block is flushed, so nothing in the file is needed.
	emptyAbove = 4 << 20
)

// KeptRounds is how many of a height's rounds have their blocks kept until it ends. Any of those may have a certificate
// whose holders lack the block. A later round's certificate becomes a lock only with its block, which is then kept.
const KeptRounds = 64

// A record holds the vote that brought a block or a late round's lock. Only releases before 0.4.0 set Opening.
type record struct {
	Version       uint8
	Statement     chain.Statement
	Opening, Lock *chain.Certificate
	Block         *chain.Block
}

// mark returns the record that follows r if r's block is spare. It only repeats the statement, so that a program from
// before 0.3.0 reads it and never writes it. That program's peers lock without the block, so its blocks must all stay.
func (r *record) mark() *record { return &record{Version: formatVersion, Statement: r.Statement} }

// A memory is what the records say of their newest height.
type memory struct {
	Position      chain.Position
	Opening, Lock *chain.Certificate
	// Statements are those signed at Position.
	Statements []chain.Statement
	// Blocks are the first KeptRounds that were proposed or prepared at the height, the lock's and the newest, and
	// all that a program from before 0.3.0 has left.
	Blocks []*chain.Block
	// spare are those of Blocks that stay only while they are the lock's or the newest.
	spare map[*chain.Block]bool
}

// A Shelf keeps one node's blocks, in two steps. Stage takes a block. The flush that TakeFlush returns then stores
// it, and may run on another goroutine.
type Shelf struct {
	memory memory
	staged []staged
	early  [2]earlyPlace

	// These belong to the flush. written is the newest height in the journal, and compacted its size
	// when it was last written anew.
	fs        disk.FS
	journal   *disk.Journal
	log       *blockstore.Store
	written   uint64
	compacted int64
}

type staged struct {
	record
	// marked means that the record's mark follows it.
	marked bool
	draft  *blockstore.Draft
}

// Open reads what was kept before.
func Open(fs disk.FS, log *blockstore.Store) (*Shelf, error) { return open(fs, log, FileName) }

func open(fs disk.FS, log *blockstore.Store, name string) (*Shelf, error) {
	s := &Shelf{fs: fs, log: log}
	journal, records, err := s.openJournal(name)
	if err != nil {
		return nil, err
	}
	s.journal = journal
	if err := errors.Join(s.recall(name, records), s.recallEarly()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// openJournal starts a new file in place of one that has a bad sector.
func (s *Shelf) openJournal(name string) (*disk.Journal, [][]byte, error) {
	journal, records, err := disk.OpenJournal(s.fs, name)
	if err == nil {
		return journal, records, nil
	}
	salvage, _ := s.log.Salvage()
	if err := salvage.SetAside(name, err); err != nil {
		return nil, nil, err
	}
	return disk.OpenJournal(s.fs, name)
}

func (m *memory) add(r *record) {
	if r.Statement.Height != m.Position.Height {
		*m = memory{}
	}
	if r.Statement.Position != m.Position {
		m.Position, m.Statements = r.Statement.Position, nil
	}
	if slices.Contains(m.Statements, r.Statement) && *r == *r.mark() && len(m.Blocks) > 0 {
		if m.spare == nil {
			m.spare = map[*chain.Block]bool{}
		}
		m.spare[m.Blocks[len(m.Blocks)-1]] = true
		return
	}
	m.Statements = append(m.Statements, r.Statement)
	if r.Opening != nil {
		m.Opening = r.Opening
	}
	// The two files do not say which of one round's records came first.
	if r.Lock != nil && (m.Lock == nil || r.Lock.Round >= m.Lock.Round) {
		m.Lock = r.Lock
	}
	if r.Block != nil {
		m.Blocks = append(m.Blocks, r.Block)
	}
}

// shed drops the blocks that nobody can count on this validator for.
func (m *memory) shed() {
	if len(m.spare) == 0 {
		return
	}
	newest := m.Blocks[len(m.Blocks)-1]
	m.Blocks = slices.DeleteFunc(slices.Clone(m.Blocks), func(block *chain.Block) bool {
		drops := m.spare[block] && block != newest && !isLocked(block, m.Lock)
		if drops {
			delete(m.spare, block)
		}
		return drops
	})
}

func isLocked(block *chain.Block, lock *chain.Certificate) bool {
	return lock != nil && lock.Block == block.Header.Hash()
}

// Blocks returns those of a height that have been flushed or staged.
func (s *Shelf) Blocks(height uint64) []*chain.Block {
	if s.memory.Position.Height != height {
		return nil
	}
	return s.memory.Blocks
}

// Stage puts a vote's block in the next flush, unless it is kept already. That is the block which is proposed or
// prepared, or else that of a lock past KeptRounds. draft is the block as the log would store it, if this node has run it.
func (s *Shelf) Stage(vote chain.Statement, lock *chain.Certificate, block *chain.Block, draft *blockstore.Draft) {
	// A node that has lost the newest blocks of its log may vote below what it keeps. That height is decided.
	if block == nil || vote.Height < s.memory.Position.Height {
		return
	}
	if held := s.memory.Lock; lock != nil && held != nil && lock.Statement == held.Statement {
		lock = nil
	}
	if slices.ContainsFunc(s.Blocks(vote.Height), func(b *chain.Block) bool { return b.Header == block.Header }) {
		if block = nil; lock == nil || lock.Round < KeptRounds {
			return
		}
	}
	next := staged{record: record{Version: formatVersion, Statement: vote, Lock: lock, Block: block}, draft: draft}
	s.memory.add(&next.record)
	if next.marked = block != nil && len(s.memory.Blocks) > KeptRounds; next.marked {
		s.memory.add(next.mark())
	}
	s.memory.shed()
	s.staged = append(s.staged, next)
}

// TakeFlush returns the work of writing all that is staged, or nil if nothing is. Each flush must succeed before the next is run.
func (s *Shelf) TakeFlush() (flush func() error) {
	batch := s.staged
	if s.staged = nil; len(batch) == 0 {
		return nil
	}
	return func() error {
		if err := s.write(batch); err != nil {
			return fmt.Errorf("saving a vote's block: %w", err)
		}
		return nil
	}
}

// Close closes the file.
func (s *Shelf) Close() error {
	err := s.journal.Close()
	for _, place := range s.early {
		if place.journal != nil {
			err = errors.Join(err, place.journal.Close())
		}
	}
	return err
}
