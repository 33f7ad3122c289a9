// Package signed keeps a home's records of what its validator has signed, one for each ledger, and opens signers on them.
//
// A record is begun only at a moment when nothing can have been signed: as a validator's first key is made, or as it first
// hears of a launch. So a record that is missing has been lost, however empty the rest of the home is.
package signed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// Folder returns where the record of a ledger is. That is not with the keys, which may be on a read-only volume.
func Folder(h home.Home, id chain.LedgerID) string { return h.Path("signed", strconv.Itoa(int(id))) }

// A Signer has its ledger's record to itself until it is closed.
type Signer struct {
	*signer.Signer
	folder *disk.Dir
}

// Open gives config its Disk, and opens the signer. The ledger's node, whose folder is data, must not be running.
func Open(h home.Home, data string, config signer.Config) (*Signer, error) {
	folder, err := openFolder(h, config.Genesis.Ledger)
	if err != nil {
		return nil, err
	}
	opened := &Signer{folder: folder}
	if config.Disk, err = folder, (olderRelease{h, config.Genesis, data, folder}).handOver(); err == nil {
		opened.Signer, err = signer.Open(config)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the signer cannot use %s: %w", Folder(h, config.Genesis.Ledger), err), folder.Close())
	}
	return opened, nil
}

// Close lets another process open the record.
func (s *Signer) Close() error { return errors.Join(s.Signer.Close(), s.folder.Close()) }

// Inspect reads a ledger's record, which a signer may have open. One that cannot be read is as good as lost.
func Inspect(h home.Home, id chain.LedgerID) signer.Status {
	status, err := signer.Inspect(Folder(h, id))
	status.Lost = status.Lost || err != nil
	return status
}

// Begin starts the record of a ledger on which a key has never signed, unless there is one.
func Begin(h home.Home, id chain.LedgerID, key chain.PublicKey) error {
	return change(h, id, func(folder disk.FS) error { return signer.Create(folder, key) })
}

// IsNewLaunch reports whether the validator can have signed nothing on a consumer. The home has then never heard of it,
// and has been the validator's one home since before the launch. A backup from before the launch has not.
func IsNewLaunch(h home.Home, providerData string, genesis *chain.Genesis) bool {
	_, err := os.Lstat(h.GenesisPath(genesis.Ledger))
	providers := Inspect(h, chain.ProviderID)
	recoveredAt := max(providers.RecoveredAt, node.HighestMark(providerData, recoveredPrefix))
	return errors.Is(err, fs.ErrNotExist) && !providers.Lost && recoveredAt < max(genesis.ProviderHeight, 1)
}

// ConfirmMove takes the operator's word that a copied record is the newest, and that the original will never be used again.
func ConfirmMove(h home.Home, id chain.LedgerID) error {
	return change(h, id, func(folder disk.FS) error { return signer.Consent(folder, false) })
}

// Forget lets a validator sign as if it had never done so on a ledger, which may fork it.
func Forget(h home.Home, id chain.LedgerID) error {
	return change(h, id, func(folder disk.FS) error {
		removeMarker(h, id)
		return signer.Forget(folder)
	})
}

func change(h home.Home, id chain.LedgerID, apply func(disk.FS) error) error {
	folder, err := openFolder(h, id)
	if err != nil {
		return err
	}
	return errors.Join(apply(folder), folder.Close())
}

func openFolder(h home.Home, id chain.LedgerID) (*disk.Dir, error) {
	folder, err := disk.OpenDir(Folder(h, id))
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("another process is using %s, so this validator's node of that ledger runs already; stop it first", Folder(h, id))
	}
	return folder, err
}
