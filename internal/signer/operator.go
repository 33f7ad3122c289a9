package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/storage/disk"
)

// Inspect reads the record in a folder, which a signer may have open. Without one it fails with fs.ErrNotExist.
func Inspect(folder string) (Status, error) {
	found, last, err := peek(folder)
	if err != nil {
		return Status{}, err
	}
	found.Lost = found.Lost || last.Keys.Brought
	return found.Status, nil
}

// BringsKeyTo reports whether a signer with this configuration would take the record in a folder for that of other keys.
func (c *Config) BringsKeyTo(folder string) bool {
	_, last, err := peek(folder)
	return err == nil && c.bringsKey(last.Keys)
}

// MayNeed is false if the record in a folder shows that its ledger has done with a key.
func MayNeed(folder string, key chain.PublicKey) bool {
	found, _, err := peek(folder)
	return err != nil || found.trust.set == nil || consensus.Seats(found.trust.set, []chain.PublicKey{key})
}

func peek(folder string) (*state, record, error) {
	_, unmarked := os.Stat(filepath.Join(folder, waitingMark))
	kept := traces{disk.PeekLabel(folder), disk.PeekMemo(folder), disk.PeekBrokenSeal(folder), !errors.Is(unmarked, fs.ErrNotExist)}
	file, err := disk.Peek(filepath.Join(folder, recordName))
	if err != nil {
		return nil, record{}, err
	}
	found, last, err := readRecord(file, kept)
	return found, last, errors.Join(err, file.Close())
}

// HasRecord takes the names in a folder.
func HasRecord(names []string) bool { return slices.Contains(names, recordName) }

// Create leaves the record of keys that have never signed on the ledger, unless there is a record already.
func Create(folder disk.FS, keys ...chain.PublicKey) error {
	if names, err := folder.List(); err != nil || HasRecord(names) {
		return err
	}
	begun := blank()
	begun.keys.Known = keys
	return (&recordFile{fs: folder, now: time.Now}).rest(begun)
}

// Consent takes an operator's word that a copied or unsure record is the newest, and the only one in use. With force it ends
// any other loss too. If that word is wrong, the validator may sign twice.
func Consent(folder disk.FS, force bool) error {
	err := amend(folder, false, func(s *state) {
		if s.Copied || force {
			s.Lost, s.Copied = false, false
		}
	})
	if err != nil {
		return err
	}
	return markBoot(folder, "")
}

// TakeForCopy is the opposite of Consent. It comes before an Import from files that have been copied.
func TakeForCopy(folder disk.FS) error {
	return amend(folder, true, func(s *state) { s.Lost, s.Copied = true, s.Copied || !s.Lost })
}

// Forget leaves the record of a validator that has never signed. One that has signed needs that only if the blocks
// below its position are gone from every node, and it will then sign other blocks in their place.
// A closing stays, since a successor may rest on it.
func Forget(folder disk.FS) error {
	file, found, err := openRecord(folder, nil, false)
	if err != nil {
		// This is also the way out of a record that cannot be read.
		file, found = &recordFile{fs: folder, now: time.Now}, blank()
	}
	forgotten := blank()
	forgotten.Closed, forgotten.RecoveredAt = found.Closed, untilNextVote
	if err := file.rest(forgotten); err != nil {
		return err
	}
	return markBoot(folder, "")
}

// MayAbandon says why Abandon would refuse a height, or is nil.
func (m *Memory) MayAbandon(height uint64) error {
	switch at := m.Position.Height; {
	case height+1 < at, height < at && m.Lock != nil:
		return fmt.Errorf("a quorum has passed block %d, and this validator is at height %d, so only `moved --forget` can give that block up", height, at)
	case height > at+1:
		return fmt.Errorf("this validator is only at height %d, so it is not waiting for block %d", at, height)
	}
	return nil
}

// Abandon takes an operator's word that no node holds the block on which the ledger is locked at a height. It is the one
// exception to S3. Position and votes stay, so nothing is signed twice. But a block that was final may be replaced.
func Abandon(folder disk.FS, height uint64) (refused error) {
	err := amend(folder, false, func(s *state) {
		if refused = s.MayAbandon(height); refused != nil {
			return
		}
		switch s.Position.Height {
		case height + 1:
			s.Abandoned = max(s.Abandoned, height)
			s.forgetParent()
		case height:
			s.Abandoned, s.Lock = height, nil
		default:
			s.Abandoned = height
		}
	})
	return errors.Join(refused, err)
}

// forgetParent lets the node follow another block at the height below, where this signer can never vote again.
func (m *Memory) forgetParent() {
	if m.Parent = (chain.Hash{}); m.Opening != nil && m.Opening.Kind == chain.KindCommit {
		m.Opening = nil
	}
}

// Import takes what a release before 0.4.0 kept with the node. That is believed, but never moves a record back.
func Import(folder disk.FS, past *Memory) error {
	return amend(folder, true, func(s *state) {
		s.Enter(past.Position, past.Opening)
		for _, statement := range past.Statements {
			ofItsKind := func(signed chain.Statement) bool { return signed.Kind == statement.Kind }
			if statement.Position == s.Position && !slices.ContainsFunc(s.Statements, ofItsKind) {
				s.Add(statement, chain.Hash{})
			}
		}
		s.Voted = s.Voted || past.HasVoted(s.Position.Height)
		if lock := past.Lock; lock != nil && lock.Height == s.Position.Height && (s.Lock == nil || lock.Round > s.Lock.Round) {
			s.Lock = lock
		}
		if past.Closed != nil && (s.Closed == nil || past.Closed.Hash != chain.Hash{}) {
			s.Closed = past.Closed
		}
		if past.Lost {
			s.Lost, s.Copied = true, false
		}
	})
}

// amend changes a record that no signer has open.
func amend(folder disk.FS, isNew bool, apply func(*state)) error {
	file, found, err := openRecord(folder, nil, isNew)
	if err != nil {
		return err
	}
	apply(found)
	return file.rest(found)
}
