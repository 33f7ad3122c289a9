// Package firststate makes and checks the state that a consumer ledger starts from.
//
// A first state is a snapshot that holds balances and an application's data, and nothing else.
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

// MaxBytes bounds a first state's file, since every validator must fetch it and hold it in memory.
const MaxBytes = 256 << 20

// A Grant is an account's first balance.
type Grant struct {
	Account chain.Address
	Amount  uint64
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
	return func(successor app.Store) error {
		for _, namespace := range []string{app.Namespace, app.BankNamespace} {
			for key, value := range entries(predecessor, namespace) {
				successor.Set(key, value, nil)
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
	opened, err := openVerified(file, size)
	if err != nil {
		return chain.Hash{}, err
	}
	return opened.Root(), nil
}

// Load is Verify, and also builds the state.
func Load(file io.ReaderAt, size int64) (*state.Tree, error) {
	opened, err := openVerified(file, size)
	if err != nil {
		return nil, err
	}
	return opened.Load()
}

func openVerified(file io.ReaderAt, size int64) (*snapshot.File, error) {
	if size > MaxBytes {
		return nil, fmt.Errorf("the first state has %d MiB, over the limit of %d", size>>20, MaxBytes>>20)
	}
	var books audit
	opened, err := snapshot.Open(file, size)
	if err == nil {
		err = opened.Verify(books.add)
	}
	if err != nil {
		return nil, fmt.Errorf("the first state cannot be read: %w", err)
	}
	if err := books.verdict(); err != nil {
		return nil, fmt.Errorf("the first state is not valid: %w", err)
	}
	return opened, nil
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
