// Package firststate makes and checks the state that a consumer ledger starts from.
//
// A first state is a snapshot that holds balances and an application's data, and nothing else,
// except that a successor's also has its predecessor's dealings with other ledgers.
// Anyone may propose one, so a validator checks it with Verify before it approves the launch.
package firststate

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// MaxBytes bounds a first state's file that a stranger may put on validators' disks. A larger one reaches them only from
// an operator who has approved it. Only tests change it.
var MaxBytes uint64 = 256 << 20

// A Grant is an account's first balance.
type Grant struct {
	Account chain.Address
	Amount  uint64
}

func (g Grant) check() error {
	switch {
	case g.Account.IsZero():
		return app.ErrInvalid.Because("the funds have no recipient")
	case app.IsClosed(g.Account):
		return fmt.Errorf("no key controls %v, so its funds would be lost", g.Account)
	}
	return nil
}

// Build returns a state that holds the grants, and whatever each prepare adds. Grants to one
// account add up.
func Build(grants []Grant, prepare ...func(app.Store) error) (*state.Tree, error) {
	tree := state.New()
	if err := Extend(tree, grants, prepare...); err != nil {
		return nil, err
	}
	return tree, nil
}

// Extend is Build on top of a state. What it adds is held in memory.
func Extend(tree *state.Tree, grants []Grant, prepare ...func(app.Store) error) error {
	draft := tree.Draft()
	defer draft.Discard()
	return draft.Catch(func() error {
		for _, add := range prepare {
			if err := add(draft); err != nil {
				return err
			}
		}
		for _, grant := range grants {
			if err := grant.check(); err != nil {
				return err
			}
			if err := app.Fund(draft, grant.Account, grant.Amount); err != nil {
				return err
			}
		}
		draft.Commit()
		return nil
	})
}

// Export returns the balances and the application's data of a consumer's state, and leaves behind what tied it to its
// validators and its transactions. It names the line that a successor may take over: even a ledger that has never
// dealt with another, or is on the first rules, may have transfers waiting for it.
func Export(whole largestate.Source, id chain.LedgerID) (*state.Tree, error) {
	tree, err := copyOf(whole, func([]byte) bool { return false })
	if err != nil {
		return nil, err
	}
	return tree, Extend(tree, nil, func(store app.Store) error {
		app.TakeOver(store, id)
		return nil
	})
}

// Copy is Export for a ledger with a currency of its own, which takes over nothing and holds nothing of other ledgers.
func Copy(original largestate.Source) (*state.Tree, error) {
	return copyOf(original, app.IsInheritance)
}

func copyOf(original largestate.Source, isLeftOut func(key []byte) bool) (*state.Tree, error) {
	return largestate.Scratch(func(add func(key, value []byte)) error {
		return original(func(key, value []byte) {
			if (bytes.HasPrefix(key, []byte(app.Namespace)) || bytes.HasPrefix(key, []byte(app.BankNamespace))) && !isLeftOut(key) {
				add(key, value)
			}
		})
	})
}

// Write writes a first state's file and returns its root, by which a launch names it.
func Write(w io.Writer, tree *state.Tree) (chain.Hash, error) {
	version := tree.Pin()
	defer version.Release()
	return version.Root(), snapshot.Write(w, version, nil)
}

// Spool returns a first state's file. It has no name, and goes once nothing refers to it.
func Spool(tree *state.Tree) (*io.SectionReader, error) {
	file, err := disk.Nameless("")
	if err != nil {
		return nil, err
	}
	if _, err := Write(file, tree); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	size, err := file.Seek(0, io.SeekCurrent)
	return io.NewSectionReader(file, 0, size), err
}

// Verify checks all of a first state's file that anyone may have made, without holding the state in
// memory. The caller compares the root with the one that it expects.
func Verify(file io.ReaderAt, size int64) (chain.Hash, error) {
	found, err := Inspect(file, size)
	return found.Root, err
}

// A Summary is what a launch must say of its first state.
type Summary struct {
	Root       chain.Hash
	Succession chain.Succession
}

// Inspect is Verify for one who is to approve the launch.
func Inspect(file io.ReaderAt, size int64) (Summary, error) {
	opened, succession, err := openVerified(file, size)
	if err != nil {
		return Summary{}, err
	}
	return Summary{opened.Root(), succession}, nil
}

// Load is Verify, and also builds the state.
func Load(file io.ReaderAt, size int64) (*state.Tree, error) {
	opened, _, err := openVerified(file, size)
	if err != nil {
		return nil, err
	}
	return largestate.Scratch(opened.Verify)
}

func openVerified(file io.ReaderAt, size int64) (_ *snapshot.File, succession chain.Succession, _ error) {
	var books audit
	opened, err := snapshot.Open(file, size)
	if err == nil {
		err = opened.Verify(books.add)
	}
	if err != nil {
		return nil, succession, fmt.Errorf("the first state cannot be read: %w", err)
	}
	if succession, err = books.verdict(); err != nil {
		return nil, succession, fmt.Errorf("the first state is not valid: %w", err)
	}
	return opened, succession, nil
}
