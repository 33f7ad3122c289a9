package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"harbor/chain"
)

const keySuffix = ".key"

// KeyPath returns the file that holds the key of a name.
func (h Home) KeyPath(name string) string { return h.Path("keys", name+keySuffix) }

// KeyFile returns the key of a name as it is stored, which needs no passphrase.
func (h Home) KeyFile(name string) (KeyFile, error) {
	if err := chain.CheckName(name); err != nil {
		return KeyFile{}, fmt.Errorf("key %w; `harbor keys list` shows the names", err)
	}
	file, err := readKeyFile(h.KeyPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return file, missingKey{name, h}
	}
	return file, err
}

// Key returns the key of a name, for a program that runs unattended. An encrypted one takes its
// passphrase from the environment.
func (h Home) Key(name string) (chain.PrivateKey, error) {
	file, err := h.KeyFile(name)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	key, err := file.Open(os.Getenv(PassphraseVariable))
	if err != nil {
		return key, fmt.Errorf("the key %q cannot be opened: %w", name, err)
	}
	return key, nil
}

type missingKey struct {
	name string
	home Home
}

func (e missingKey) Error() string {
	if _, err := os.Stat(string(e.home)); err != nil {
		return fmt.Sprintf("there is no key %q, nor any home at %s; pass --home, or start a network with `harbor devnet up`", e.name, e.home)
	}
	return fmt.Sprintf("there is no key %q in %s; see `harbor keys list`, or make it with `harbor keys new %s`", e.name, e.home, e.name)
}

func (missingKey) Unwrap() error { return fs.ErrNotExist }

// AddKey is AddKeyFile without a passphrase.
func (h Home) AddKey(name string, key chain.PrivateKey) error {
	return h.AddKeyFile(name, plainKeyFile(key))
}

// AddKeyFile stores a key under a name. It never replaces a file.
func (h Home) AddKeyFile(name string, file KeyFile) error {
	if err := chain.CheckName(name); err != nil {
		return fmt.Errorf("key %w", err)
	}
	if h.namesAccount(name) {
		return h.CheckNameIsFree(name)
	}
	err := file.create(h.KeyPath(name))
	switch {
	case !errors.Is(err, fs.ErrExist):
		return err
	case h.HasKey(name, file.Public):
		return fmt.Errorf("%s has this key in another form, and was left as it is; to store this one, move that file away first", h.KeyPath(name))
	}
	return fmt.Errorf("a key named %q is already in %s; choose another name", name, h)
}

// HasKey reports whether a name stands for a key, in any form.
func (h Home) HasKey(name string, key chain.PublicKey) bool {
	file, err := h.KeyFile(name)
	return err == nil && file.Public == key
}

// ReplaceKeyFile stores the key of a name in another form.
func (h Home) ReplaceKeyFile(name string, file KeyFile) error {
	old, err := h.KeyFile(name)
	if err != nil {
		return err
	}
	if old.Public != file.Public {
		return fmt.Errorf("%s holds another key, and was left as it is", h.KeyPath(name))
	}
	return file.replace(h.KeyPath(name))
}

// KeyNames lists the keys in order of name.
func (h Home) KeyNames() ([]string, error) {
	entries, err := os.ReadDir(h.Path("keys"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), keySuffix); ok && chain.CheckName(name) == nil {
			names = append(names, name)
		}
	}
	return names, nil
}

// KeyName returns the name of the key that controls an account.
func (h Home) KeyName(account chain.Address) (string, error) {
	names, err := h.KeyNames()
	if err != nil {
		return "", err
	}
	var unread error
	for _, name := range names {
		file, err := h.KeyFile(name)
		if err == nil && file.Public.Address() == account {
			return name, nil
		}
		unread = cmp.Or(unread, err)
	}
	return "", cmp.Or(unread, fmt.Errorf("the key of %v is not in %s", account, h))
}
