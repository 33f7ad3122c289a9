package home

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

const keySuffix = ".key"

// KeyPath returns the file that holds the key of a name.
func (h Home) KeyPath(name string) string { return h.Path("keys", name+keySuffix) }

// Key returns the key of a name.
func (h Home) Key(name string) (chain.PrivateKey, error) {
	if err := chain.CheckName(name); err != nil {
		return chain.PrivateKey{}, fmt.Errorf("key %w; `harbor keys list` shows the names", err)
	}
	key, err := ReadKey(h.KeyPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return key, missingKey{name, h}
	}
	return key, err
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

// AddKey stores a key under a name. It never replaces a different key.
func (h Home) AddKey(name string, key chain.PrivateKey) error {
	if err := chain.CheckName(name); err != nil {
		return fmt.Errorf("key %w", err)
	}
	err := WriteKey(h.KeyPath(name), key)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("a key named %q is already in %s; choose another name", name, h)
	}
	return err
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
		key, err := h.Key(name)
		if err == nil && key.Address() == account {
			return name, nil
		}
		unread = cmp.Or(unread, err)
	}
	return "", cmp.Or(unread, fmt.Errorf("the key of %v is not in %s", account, h))
}

// Account resolves a key's name or an address. No name is as long as an address.
func (h Home) Account(text string) (chain.Address, error) {
	if chain.CheckName(text) != nil {
		return chain.ParseAddress(text)
	}
	key, err := h.Key(text)
	if err != nil {
		return chain.Address{}, err
	}
	return key.Address(), nil
}

// ParseKey reads the content of a key file: an Ed25519 seed as 64 hexadecimal digits.
func ParseKey(text []byte) (chain.PrivateKey, error) {
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != 32 {
		// The text may be most of a secret, so the error does not repeat any of it.
		return chain.PrivateKey{}, errors.New("a private key is 64 hexadecimal digits")
	}
	return chain.KeyFromSeed([32]byte(seed)), nil
}

// ReadKey reads a key file, and refuses one that other users can read.
func ReadKey(path string) (chain.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return chain.PrivateKey{}, fmt.Errorf("other users can read the key %s; run `chmod 600` on it", path)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	key, err := ParseKey(text)
	if err != nil {
		return key, fmt.Errorf("%s is damaged (%w); restore it from a backup", path, err)
	}
	return key, nil
}

// WriteKey creates a key file that only its owner can read. If the file holds another key, the
// error is fs.ErrExist.
func WriteKey(path string, key chain.PrivateKey) error {
	if old, err := ReadKey(path); err == nil && old.Public() == key.Public() {
		return nil
	}
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(folder, ".new-*")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(draft, "%x\n", key.Seed())
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		// Unlike a rename, a link fails if the name is taken, even in a race.
		err = os.Link(draft.Name(), path)
	}
	if err = errors.Join(err, os.Remove(draft.Name())); err != nil {
		return err
	}
	return disk.SyncDir(folder)
}
