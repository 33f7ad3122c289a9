// Package signer is the only code that signs votes. It enforces rule C6 whatever its caller does:
// no signature before the flush, none at an earlier position or under a lower lock, and never two
// that conflict.
//
// A flush goes to the vote journal, unless it brings a block that the block log will take. Then its
// records go there too, as the candidate's note, so that it is still one flush and the block is written once.
package signer

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

// ErrUnsafe means that a signature would break rule C6.
var ErrUnsafe = errors.New("refused to sign")

const (
	fileName      = "votes"
	formatVersion = 1
	// emptyAbove is the size past which the file is emptied when a new height begins. By then the
	// last height's final block is flushed, so nothing in the file is needed.
	emptyAbove = 4 << 20
)

// KeptRounds is how many of a height's rounds have their blocks kept until it ends. Any of those may have a certificate
// whose holders lack the block. A later round's certificate becomes a lock only with its block, which is then kept.
const KeptRounds = 64

// Grounds are what a signature rests on, and must survive a crash with it.
type Grounds struct {
	// Opening is the skip certificate that opened the round, and Lock the signer's lock.
	Opening, Lock *chain.Certificate
	// Block is the block that is proposed or prepared, or else that of a lock past KeptRounds.
	Block *chain.Block
	// Draft is that block as the log would store it, if this node has run it.
	Draft *blockstore.Draft
}

// A record holds a statement and those of its grounds that no earlier record holds.
type record struct {
	Version       uint8
	Statement     chain.Statement
	Opening, Lock *chain.Certificate
	Block         *chain.Block
}

// mark returns the record that follows r if r's block is spare. It only repeats the statement, so that a program from
// before 0.3.0 reads it and never writes it. That program's peers lock without the block, so its blocks must all stay.
func (r *record) mark() *record { return &record{Version: formatVersion, Statement: r.Statement} }

// Memory is what the signer holds of the newest height at which it signed.
type Memory struct {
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

// A Signer signs for one ledger, in two steps. Stage promises a signature. The flush that TakeFlush
// returns then makes it, and may run on another goroutine.
type Signer struct {
	domain chain.Domain
	keys   []chain.PrivateKey
	memory Memory
	staged []staged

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
	// repeated means that an earlier record holds the statement.
	repeated bool
	// marked means that the record's mark follows it.
	marked bool
	draft  *blockstore.Draft
	seat   int
	key    chain.PrivateKey
}

// Open reads what was signed before. Around a rotation there are two keys.
func Open(fs disk.FS, log *blockstore.Store, domain chain.Domain, keys []chain.PrivateKey) (*Signer, error) {
	journal, records, err := disk.OpenJournal(fs, fileName)
	if err != nil {
		return nil, err
	}
	s := &Signer{domain: domain, keys: keys, fs: fs, journal: journal, log: log}
	if err := s.recall(records); err != nil {
		return nil, errors.Join(err, journal.Close())
	}
	return s, nil
}

func (m *Memory) add(r *record) {
	if r.Statement.Height != m.Position.Height {
		*m = Memory{}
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

// shed drops the blocks that nobody can count on this signer for.
func (m *Memory) shed() {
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

// Memory returns what has been flushed or staged.
func (s *Signer) Memory() Memory { return s.memory }

// Seat returns the index in set of the member that this signer signs for, or −1.
func (s *Signer) Seat(set *chain.Set) int {
	index, _ := s.seat(set)
	return index
}

func (s *Signer) seat(set *chain.Set) (int, chain.PrivateKey) {
	for _, key := range s.keys {
		if index, isMember := set.ByKey(key.Public()); isMember {
			return index, key
		}
	}
	return -1, chain.PrivateKey{}
}

// SignPart signs a leader's word on a part of its block. It binds nobody, and so needs no flush.
func (s *Signer) SignPart(set *chain.Set, word []byte) chain.Signature {
	_, key := s.seat(set)
	return key.Sign(chain.PartDigest(s.domain, word))
}

// Stage puts a statement and its grounds in the next flush. Staging the same again writes nothing.
func (s *Signer) Stage(set *chain.Set, statement chain.Statement, grounds Grounds) error {
	next := staged{record: record{Version: formatVersion, Statement: statement}}
	if next.seat, next.key = s.seat(set); next.seat < 0 {
		return fmt.Errorf("%w: no key of this node is in the set", ErrUnsafe)
	}
	if next.repeated = slices.Contains(s.memory.Statements, statement); !next.repeated {
		if err := s.check(statement, grounds.Lock); err != nil {
			return err
		}
		grounds = s.unwritten(statement.Height, grounds)
		next.Opening, next.Lock, next.Block, next.draft = grounds.Opening, grounds.Lock, grounds.Block, grounds.Draft
		s.memory.add(&next.record)
		if next.marked = next.Block != nil && len(s.memory.Blocks) > KeptRounds; next.marked {
			s.memory.add(next.mark())
		}
		s.memory.shed()
	}
	s.staged = append(s.staged, next)
	return nil
}

func (s *Signer) check(statement chain.Statement, lock *chain.Certificate) error {
	if statement.Before(s.memory.Position) {
		return fmt.Errorf("%w: %v is before the signed position %v", ErrUnsafe, statement.Position, s.memory.Position)
	}
	if held := s.memory.Lock; held != nil && held.Height == statement.Height && (lock == nil || lock.Round < held.Round) {
		return fmt.Errorf("%w: the lock of round %d would be given up", ErrUnsafe, held.Round)
	}
	for _, signed := range s.memory.Statements {
		if signed.Position == statement.Position && signed.Kind == statement.Kind {
			return fmt.Errorf("%w: another %v is already signed at %v", ErrUnsafe, signed.Kind, signed.Position)
		}
	}
	return nil
}

// unwritten returns those of grounds that no record of a height holds yet.
func (s *Signer) unwritten(height uint64, grounds Grounds) Grounds {
	held := &s.memory
	if height != held.Position.Height {
		return grounds
	}
	if grounds.Opening == held.Opening {
		grounds.Opening = nil
	}
	if grounds.Lock == held.Lock {
		grounds.Lock = nil
	}
	if block := grounds.Block; block != nil &&
		slices.ContainsFunc(held.Blocks, func(b *chain.Block) bool { return b.Header == block.Header }) {
		grounds.Block = nil
	}
	return grounds
}

// TakeFlush returns the work of writing all that is staged and only then signing it, in order. It
// returns nil if nothing is staged. Each flush must succeed before the next is run.
func (s *Signer) TakeFlush() (flush func() ([]chain.Vote, error)) {
	batch := s.staged
	if s.staged = nil; len(batch) == 0 {
		return nil
	}
	return func() ([]chain.Vote, error) {
		if err := s.write(batch); err != nil {
			return nil, fmt.Errorf("saving a vote: %w", err)
		}
		votes := make([]chain.Vote, len(batch))
		for i, each := range batch {
			votes[i] = chain.SignVote(s.domain, each.key, each.seat, each.Statement)
		}
		return votes, nil
	}
}

// Close closes the file.
func (s *Signer) Close() error { return s.journal.Close() }
