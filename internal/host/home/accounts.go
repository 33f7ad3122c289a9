package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harbor/chain"
)

// An account that has no key of its own has its name in a file, which holds its address.
const accountSuffix = ".json"

func (h Home) accountPath(name string) string { return h.Path("accounts", name+accountSuffix) }

// Account resolves an address, or the name of a key or an account. No name is as long as an address.
func (h Home) Account(text string) (none chain.Address, _ error) {
	if chain.CheckName(text) != nil {
		return chain.ParseAddress(text)
	}
	file, err := h.KeyFile(text)
	if err == nil {
		return file.Public.Address(), nil
	}
	if !errors.Is(err, fs.ErrNotExist) || !h.namesAccount(text) {
		return none, err
	}
	account, err := ReadJSON[chain.Address](h.accountPath(text))
	if err != nil {
		return none, err
	}
	return *account, nil
}

func (h Home) namesAccount(name string) bool {
	_, err := os.Stat(h.accountPath(name))
	return err == nil
}

// CheckNameIsFree refuses a name that is malformed, or that a key or an account has.
func (h Home) CheckNameIsFree(name string) error {
	if err := chain.CheckName(name); err != nil {
		return fmt.Errorf("account %w", err)
	}
	if _, err := h.Account(name); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a key or an account named %q is already in %s; choose another name", name, h)
	}
	return nil
}

// NameAccount gives an address a name in this home.
func (h Home) NameAccount(name string, account chain.Address) error {
	if err := h.CheckNameIsFree(name); err != nil {
		return err
	}
	if err := os.MkdirAll(h.Path("accounts"), 0o700); err != nil {
		return err
	}
	return WriteJSON(h.accountPath(name), account)
}

// AccountNames lists those that NameAccount has given.
func (h Home) AccountNames() (names []string) {
	entries, _ := os.ReadDir(h.Path("accounts")) // Most homes have none.
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())))
	}
	return names
}
