// Package firststate makes and checks the state that a consumer ledger starts from.
//
// A first state is a snapshot that holds balances and an application's data, and nothing else,
// except that a successor's also has its predecessor's dealings with other ledgers.
// Anyone may propose one, so a validator checks it with Verify before it approves the launch.
package firststate

import (
	"fmt"
	"io"
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// MaxBytes bounds a first state's file that a stranger may bring, since every validator must fetch it and hold
// it in memory. A successor's may be larger: validators hold that state already, and each compares with its own.
// Only tests change it.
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
	draft := tree.Draft()
	defer draft.Discard()
	for _, add := range prepare {
		if err := add(draft); err != nil {
			return nil, err
		}
	}
	for _, grant := range grants {
		if err := grant.check(); err != nil {
			return nil, err
		}
		if err := app.Fund(draft, grant.Account, grant.Amount); err != nil {
			return nil, err
		}
	}
	draft.Commit()
	return tree, nil
}

// Inherit is a prepare for Build that copies the balances and the application's data of a
// consumer's state, and leaves behind what tied it to its validators and its transactions.
func Inherit(predecessor app.Reader) func(app.Store) error {
	return copyOf(predecessor, func([]byte) bool { return false })
}

// Export is Inherit from a ledger's own state, and names the line that a successor may take over. Even a
// ledger that has never dealt with another, or is on the first rules, may have transfers waiting for it.
func Export(state app.Reader, id chain.LedgerID) func(app.Store) error {
	return func(store app.Store) error {
		err := Inherit(state)(store)
		app.TakeOver(store, id)
		return err
	}
}

// Copy is Inherit for a ledger with a currency of its own, which holds nothing of other ledgers.
func Copy(original app.Reader) func(app.Store) error { return copyOf(original, app.IsInheritance) }

func copyOf(original app.Reader, isLeftOut func(key []byte) bool) func(app.Store) error {
	return func(store app.Store) error {
		for _, namespace := range []string{app.Namespace, app.BankNamespace} {
			for key, value := range entries(original, namespace) {
				if !isLeftOut(key) {
					store.Set(key, value, nil)
				}
			}
		}
		return nil
	}
}

// Write writes a first state's file and returns its root, by which a launch names it.
func Write(w io.Writer, tree *state.Tree) (chain.Hash, error) {
	version := tree.Pin()
	defer version.Release()
	return version.Root(), snapshot.Write(w, version, nil)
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
	return opened.Load()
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
	if uint64(size) > MaxBytes && succession == (chain.Succession{}) {
		return nil, succession, fmt.Errorf("the first state has %d MiB, over the limit of %d", size>>20, MaxBytes>>20)
	}
	return opened, succession, nil
}

func entries(reader app.Reader, prefix string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		within, from := []byte(prefix), []byte(prefix)
		for {
			key, value, found := reader.Seek(within, from)
			if !found || !yield(key, value) {
				return
			}
			from = append(append(from[:0], key...), 0)
		}
	}
}
