// Package firststate makes and checks the state that a consumer ledger starts from.
//
// A first state is a snapshot that holds balances and an application's data, and nothing else,
// except that a successor's also has its predecessor's dealings with other ledgers, and its accounts' keys.
// Anyone may propose one, so a validator checks it with Verify before it approves the launch.
package firststate

import (
	"bytes"
	"encoding/binary"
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
	tree, err := largestate.Scratch(exportable(whole))
	if err != nil {
		return nil, err
	}
	return tree, Extend(tree, nil, func(store app.Store) error {
		app.TakeOver(store, id)
		return nil
	})
}

// Copy is Export for a ledger with a currency of its own. It takes over nothing, holds nothing of other ledgers, and
// they hold nothing of it. It has no account's keys, since nobody compares it with its original.
func Copy(original largestate.Source) (*state.Tree, error) {
	return largestate.Scratch(func(add func(key, value []byte)) error {
		var abroad uint64
		return exportable(original)(func(key, value []byte) {
			switch {
			case string(key) == abroadKey:
				abroad, _ = binary.Uvarint(value)
			case string(key) == supplyKey: // It comes after every balance.
				supply, _ := binary.Uvarint(value)
				add(key, binary.AppendUvarint(nil, supply-abroad))
			case !app.IsInheritance(key) && !app.IsOfKeys(key):
				add(key, value)
			}
		})
	})
}

func exportable(whole largestate.Source) largestate.Source {
	return func(add func(key, value []byte)) error {
		return whole(func(key, value []byte) {
			if bytes.HasPrefix(key, []byte(app.Namespace)) || bytes.HasPrefix(key, []byte(app.BankNamespace)) {
				add(key, value)
			}
		})
	}
}

// MostToOpen returns the highest fee at which a new ledger's shared accounts can be opened. Until then they can pay
// nothing, so a key's own account must. There is no limit unless a shared account has funds.
func MostToOpen(tree *state.Tree) uint64 {
	version := tree.Pin()
	defer version.Release()
	var ofShared, ofKey uint64
	// A view would seek each balance anew, which on a paged state loads a page for each.
	for key, value := range version.Entries {
		rest, isBalance := bytes.CutPrefix(key, []byte(balancePrefix))
		if !isBalance || len(rest) != len(chain.Address{}) {
			continue
		}
		account := chain.Address(rest)
		balance, _ := binary.Uvarint(value)
		if _, isShared := account.Home(); isShared {
			ofShared = max(ofShared, balance)
		} else if !app.IsHarbors(account) {
			ofKey = max(ofKey, balance)
		}
	}
	if ofShared == 0 {
		return chain.MaxAmount
	}
	return ofKey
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
	hasKeys    bool
}

// CheckLaunch refuses the approval of a launch that claims to take over so much. Only a successor's first state is
// compared with a certified one, so in any other the keys of an account would be the launcher's word.
//
// It is no part of Verify, since ledgers that earlier releases approved must still start.
func (s Summary) CheckLaunch(claim chain.Succession) error {
	switch {
	case s.Succession != claim:
		return errors.New("its first state holds other ledgers' funds that its launch does not account for")
	case s.hasKeys && claim == (chain.Succession{}):
		return errors.New("its first state names keys for accounts, with which its launcher could take what is sent to those")
	}
	return nil
}

// Inspect is Verify for one who is to approve the launch.
func Inspect(file io.ReaderAt, size int64) (Summary, error) {
	_, found, err := openVerified(file, size)
	return found, err
}

// Load is Verify, and also builds the state.
func Load(file io.ReaderAt, size int64) (*state.Tree, error) {
	opened, _, err := openVerified(file, size)
	if err != nil {
		return nil, err
	}
	return largestate.Scratch(opened.Verify)
}

func openVerified(file io.ReaderAt, size int64) (*snapshot.File, Summary, error) {
	var books audit
	opened, err := snapshot.Open(file, size)
	if err == nil {
		err = opened.Verify(books.add)
	}
	if err != nil {
		return nil, Summary{}, fmt.Errorf("the first state cannot be read: %w", err)
	}
	succession, err := books.verdict()
	if err != nil {
		return nil, Summary{}, fmt.Errorf("the first state is not valid: %w", err)
	}
	return opened, Summary{opened.Root(), succession, books.hasKeys}, nil
}
