package signed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// begunPath is an empty file, which says that a consumer has had a record. It shares the fate of the provider's record.
func begunPath(h home.Home, id chain.LedgerID) string {
	return filepath.Join(Folder(h, chain.ProviderID), fmt.Sprintf("begun-%d", id))
}

// beginIfNew starts the record of a consumer on which the validator can have signed nothing. The home has then never run
// it, and has been the validator's one home since before the launch. A backup from before the launch has not.
func (l Ledger) beginIfNew(config signer.Config) error {
	id := l.Genesis.Ledger
	if id == chain.ProviderID || mayExist(begunPath(l.Home, id)) {
		return nil
	}
	// The provider's signer may not have started yet. Once it has, its record is no longer whole, so this comes first.
	isBrought := config.BringsKeyTo(Folder(l.Home, chain.ProviderID))
	since, isWhole := l.providerWholeSince()
	hasRun := mayExist(markerPath(l.Home, id)) || config.Retired != nil && config.Retired()
	if !isBrought && isWhole && since < max(l.Genesis.ProviderHeight, 1) && !hasRun && len(config.Keys) > 0 {
		if err := l.begin(config); err != nil {
			return err
		}
	}
	return writeEmpty(begunPath(l.Home, id))
}

// begin passes on any doubt of the provider's record, since a disk that was rolled back would not remember the consumer.
func (l Ledger) begin(config signer.Config) error {
	names, err := config.Disk.List()
	if err != nil || signer.HasRecord(names) {
		return err
	}
	// The provider's signer notes its doubt before it marks its run, so they are read the other way round.
	providers := Folder(l.Home, chain.ProviderID)
	if !isUnwatched(providers) && !signer.MayHaveForgottenLaunch(providers, config.Boot, l.Genesis.ProviderHeight) {
		return vouchAfter(config.Disk, signer.Create(config.Disk, config.PublicKeys()...))
	}
	if err := signer.Doubt(config.Disk); err != nil {
		return err
	}
	return signer.Create(config.Disk, config.PublicKeys()...)
}

func noteAllBegun(h home.Home) error {
	ids, err := h.ConsumerIDs()
	for _, id := range ids {
		err = errors.Join(err, writeEmpty(begunPath(h, id)))
	}
	return err
}

// writeEmpty makes an empty file durable, with the folder that it is in.
func writeEmpty(path string) error {
	if exists(path) {
		return nil
	}
	folder := filepath.Dir(path)
	return errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(path, nil, 0o600), disk.SyncDir(folder), disk.SyncDir(filepath.Dir(folder)))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// mayExist is for a file whose absence would let a signer trust more.
func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
