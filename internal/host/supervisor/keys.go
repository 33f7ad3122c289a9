package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
)

// Signing keys are numbered files, and each rotation adds one.
func signingKeyPath(h home.Home, number int) string {
	return h.Path("signing", fmt.Sprintf("%d.key", number))
}

func signingKeyNumbers(h home.Home) ([]int, error) {
	entries, err := os.ReadDir(h.Path("signing"))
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

// SigningKeys returns a validator's newest signing key, and then the one before it if that is still
// on disk. Ledgers pass from one to the other at different moments, so a node holds both. A damaged file
// counts as deleted, as an old key that was shredded is.
func SigningKeys(h home.Home) (keys []chain.PrivateKey, _ error) {
	stored, err := readSigningKeys(h)
	for _, k := range stored {
		keys = append(keys, k.key)
	}
	return keys, err
}

// keysRead is how many of the newest keys a node starts with.
const keysRead = 2

// A signingKey is a key with the number of its file.
type signingKey struct {
	number int
	key    chain.PrivateKey
}

func readSigningKeys(h home.Home) ([]signingKey, error) {
	numbers, err := signingKeyNumbers(h)
	if err != nil {
		return nil, err
	}
	var keys []signingKey
	var damage string
	for _, number := range slices.Backward(numbers) {
		switch key, err := home.ReadKey(signingKeyPath(h, number)); {
		case errors.Is(err, home.ErrDamagedKey):
			damage = cmp.Or(damage, fmt.Sprintf(" (%d.key is damaged)", number))
		case err != nil:
			return nil, err
		default:
			if keys = append(keys, signingKey{number, key}); len(keys) == keysRead {
				return keys, nil
			}
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("there is no signing key in %s%s; restore it, or, if every ledger makes blocks without this validator, make another with `harbor validator rotate-key`: %w", h.Path("signing"), damage, fs.ErrNotExist)
	}
	return keys, nil
}

// AddSigningKey stores a validator's next signing key, which must have just been made.
func AddSigningKey(h home.Home, key chain.PrivateKey) error {
	numbers, err := signingKeyNumbers(h)
	if err != nil {
		return err
	}
	if err := signed.NoteNewKey(h, key.Public()); err != nil {
		return err
	}
	return home.WriteKey(signingKeyPath(h, slices.Max(append(numbers, 0))+1), key)
}

// AddFirstSigningKey stores a key that has just been made, in a home that has no other, and begins the provider's record.
func AddFirstSigningKey(h home.Home, key chain.PrivateKey) error {
	if err := AddSigningKey(h, key); err != nil {
		return err
	}
	return signed.Begin(h, chain.ProviderID, key.Public())
}
