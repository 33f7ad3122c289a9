package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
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
// on disk. Ledgers pass from one to the other at different moments, so a node holds both.
func SigningKeys(h home.Home) ([]chain.PrivateKey, error) {
	numbers, err := signingKeyNumbers(h)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("there is no signing key in %s; restore it, or make another with `harbor validator rotate-key`: %w", h.Path("signing"), fs.ErrNotExist)
	}
	slices.Reverse(numbers)
	keys := make([]chain.PrivateKey, min(len(numbers), 2))
	for i := range keys {
		if keys[i], err = home.ReadKey(signingKeyPath(h, numbers[i])); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// AddSigningKey stores a validator's next signing key.
func AddSigningKey(h home.Home, key chain.PrivateKey) error {
	numbers, err := signingKeyNumbers(h)
	if err != nil {
		return err
	}
	return home.WriteKey(signingKeyPath(h, slices.Max(append(numbers, 0))+1), key)
}
