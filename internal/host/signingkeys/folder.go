// Package signingkeys keeps a validator's signing keys, in the folder signing/ of its home or of its remote signer's.
// They are numbered files, and each rotation adds one.
package signingkeys

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
)

// Folder returns where a home's keys are.
func Folder(h home.Home) string { return h.Path("signing") }

// Path returns the file of the key with a number.
func Path(h home.Home, number int) string { return pathIn(Folder(h), number) }

func pathIn(folder string, number int) string {
	return filepath.Join(folder, fmt.Sprintf("%d.key", number))
}

func numbersIn(folder string) ([]int, error) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var numbers []int
	for _, entry := range entries {
		digits, isKey := strings.CutSuffix(entry.Name(), ".key")
		if number, err := strconv.Atoi(digits); isKey && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// keysRead is how many of the newest keys a signer holds.
const keysRead = 2

// A numbered is a key with the number of its file.
type numbered struct {
	number int
	key    chain.PrivateKey
}

// An Opener reads one key's file.
type Opener func(path string) (chain.PrivateKey, error)

// Read returns the newest key, and then the one before it if that is still on disk. Ledgers pass from one to the other
// at different moments, so a signer holds both. A damaged file counts as deleted, as an old key that was shredded is.
func Read(h home.Home) ([]chain.PrivateKey, error) { return ReadWith(Folder(h), home.ReadKey) }

// ReadWith is Read for any folder, whose keys may be encrypted.
func ReadWith(folder string, open Opener) (keys []chain.PrivateKey, _ error) {
	stored, err := readNewest(folder, open)
	for _, k := range stored {
		keys = append(keys, k.key)
	}
	return keys, err
}

func readNewest(folder string, open Opener) ([]numbered, error) {
	numbers, err := numbersIn(folder)
	if err != nil {
		return nil, err
	}
	var keys []numbered
	var damage string
	for _, number := range slices.Backward(numbers) {
		switch key, err := open(pathIn(folder, number)); {
		case errors.Is(err, home.ErrDamagedKey):
			damage = cmp.Or(damage, fmt.Sprintf(" (%d.key is damaged)", number))
		case err != nil:
			return nil, err
		default:
			if keys = append(keys, numbered{number, key}); len(keys) == keysRead {
				return keys, nil
			}
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("there is no signing key in %s%s; restore it, or, if it is lost for good, make another with `harbor validator rotate-key --force`: %w", folder, damage, fs.ErrNotExist)
	}
	return keys, nil
}

// Public returns the public halves of keys.
func Public(keys []chain.PrivateKey) (public []chain.PublicKey) {
	for _, key := range keys {
		public = append(public, key.Public())
	}
	return public
}

// Add stores the next key, which must have just been made.
func Add(h home.Home, key chain.PrivateKey) error { return AddSealed(h, key, "") }

// AddSealed is Add for a key that is encrypted, unless the passphrase is empty.
func AddSealed(h home.Home, key chain.PrivateKey, passphrase string) error {
	if err := signed.NoteNewKey(h, key.Public()); err != nil {
		return err
	}
	return Bring(h, key, passphrase)
}

// Bring is AddSealed for a key that may have signed elsewhere.
func Bring(h home.Home, key chain.PrivateKey, passphrase string) error {
	numbers, err := numbersIn(Folder(h))
	if err != nil {
		return err
	}
	return home.WriteSealedKey(Path(h, slices.Max(append(numbers, 0))+1), key, passphrase)
}

// AddFirst stores a key that has just been made, in a home that has no other, and begins the provider's record.
func AddFirst(h home.Home, key chain.PrivateKey) error {
	if err := Add(h, key); err != nil {
		return err
	}
	return signed.Begin(h, chain.ProviderID, key.Public())
}
