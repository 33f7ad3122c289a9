package signerhost

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
)

// CheckVacant refuses a home that holds a signer or a validator already.
func CheckVacant(h home.Home) error {
	for _, path := range []string{ConfigPath(h), h.Path("validator.toml"), signingkeys.Folder(h), h.Path("signed")} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s exists already; a signer needs a home of its own, so pass another --home", path)
		}
	}
	return nil
}

// Create gives a vacant home a key that has just been made.
func Create(h home.Home, key chain.PrivateKey, passphrase string) error {
	if err := signingkeys.AddSealed(h, key, passphrase); err != nil {
		return err
	}
	return signed.Begin(h, chain.ProviderID, key.Public())
}

// Import gives a vacant home the keys of a folder, which are the newest first. It also copies the records in signed/
// beside that folder, and reports whether there were any. They know that they are copies.
func Import(h home.Home, folder string, keys []chain.PrivateKey, passphrase string) (hasRecords bool, _ error) {
	for _, key := range slices.Backward(keys) {
		if err := signingkeys.Bring(h, key, passphrase); err != nil {
			return false, err
		}
	}
	records := filepath.Join(folder, "..", "signed")
	if _, err := os.Stat(records); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, errors.Join(os.CopyFS(h.Path("signed"), os.DirFS(records)), os.Chmod(h.Path("signed"), 0o700))
}

// Recorded returns the ledgers that have a record, in order of id. Of one that was imported, only the id may be known yet.
func Recorded(h home.Home) (ledgers []*chain.Genesis, _ error) {
	entries, err := os.ReadDir(h.Path("signed"))
	for _, entry := range entries {
		if id, bad := strconv.ParseUint(entry.Name(), 10, 32); bad == nil {
			genesis, unknown := h.Genesis(chain.LedgerID(id))
			if unknown != nil {
				genesis = &chain.Genesis{Domain: chain.Domain{Ledger: chain.LedgerID(id)}, Name: "ledger " + entry.Name()}
			}
			ledgers = append(ledgers, genesis)
		}
	}
	slices.SortFunc(ledgers, func(a, b *chain.Genesis) int { return cmp.Compare(a.Ledger, b.Ledger) })
	return ledgers, err
}
