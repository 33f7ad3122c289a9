// Package signed keeps a home's records of what its validator has signed, one for each ledger, and opens signers on them.
//
// A record is begun only at a moment when nothing can have been signed: as a validator's first key is made, or as it first
// runs a new consumer. So a record that is missing has been lost, however empty the rest of the home is.
package signed

import (
	"errors"
	"fmt"
	"strconv"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// Folder returns where the record of a ledger is. That is not with the keys, which may be on a read-only volume.
func Folder(h home.Home, id chain.LedgerID) string { return h.Path("signed", strconv.Itoa(int(id))) }

// A Ledger is one of those that a validator's home runs.
type Ledger struct {
	Home    home.Home
	Genesis *chain.Genesis
	// Data is the folder of its node, and ProviderData that of the provider's.
	Data, ProviderData string
}

// A Signer has its ledger's record to itself until it is closed.
type Signer struct {
	session
	// folder is nil if the record could not be opened.
	folder *disk.Dir
}

type session interface {
	signer.Session
	Status() signer.Status
	Close() error
}

// Open gives config its Disk, Genesis, MadeHere and Boot, and opens the signer. The ledger's node must not be running.
func (l Ledger) Open(config signer.Config) (*Signer, error) {
	opened, err := l.open(config)
	// Only the node can make the room for taking over an older release's votes.
	if disk.IsFull(err) && l.hasOlderVotes() {
		return &Signer{session: signer.Unopened{Keys: config.PublicKeys(), Cause: err}}, nil
	}
	return opened, err
}

func (l Ledger) open(config signer.Config) (*Signer, error) {
	boot, err := presentBoot()
	if err != nil {
		return nil, err
	}
	folder, err := openFolder(l.Home, l.Genesis.Ledger)
	if err != nil {
		return nil, err
	}
	config.Disk, config.Genesis, config.MadeHere, config.Boot = folder, l.Genesis, madeIn(l.Home), boot
	opened := &Signer{folder: folder}
	if err = l.beginIfNew(config); err == nil {
		err = olderRelease{l, folder}.handOver()
	}
	if err == nil {
		config.Unwatched = isUnwatched(Folder(l.Home, l.Genesis.Ledger))
		opened.session, err = signer.Open(config)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the signer cannot use %s: %w", Folder(l.Home, l.Genesis.Ledger), err), folder.Close())
	}
	_ = markRun(folder, presentRun()) // A full disk must not stop a vote. Any older mark then stays.
	return opened, nil
}

// Close lets another process open the record.
func (s *Signer) Close() error {
	if s.folder == nil {
		return nil
	}
	return errors.Join(s.session.Close(), s.folder.Close())
}

// Inspect reads a ledger's record, which a signer may have open. One that cannot be read is as good as lost.
func Inspect(h home.Home, id chain.LedgerID) signer.Status {
	status, err := signer.Inspect(Folder(h, id))
	status.Lost = status.Lost || err != nil
	return status
}

// Begin starts the record of a ledger on which a key has never signed, unless there is one.
func Begin(h home.Home, id chain.LedgerID, key chain.PublicKey) error {
	return change(h, id, func(folder disk.FS) error {
		if names, err := folder.List(); err != nil || signer.HasRecord(names) {
			return err
		}
		return vouchAfter(folder, signer.Create(folder, key))
	})
}

// IsCopy reports whether ConfirmMove would change anything.
func (l Ledger) IsCopy() bool {
	folder := Folder(l.Home, l.Genesis.Ledger)
	boot, err := presentBoot()
	return err != nil || l.IsNoOriginal() || isUnwatched(folder) || signer.IsUnsure(folder, boot)
}

// IsNoOriginal is IsCopy without the doubts that a reboot or a backup leaves.
func (l Ledger) IsNoOriginal() bool {
	return Inspect(l.Home, l.Genesis.Ledger).Copied || l.isOlderCopy()
}

// ConfirmMove is the function of that name, for a home that an older release may have run last.
func (l Ledger) ConfirmMove() error {
	if err := l.takeOver(); err != nil {
		return err
	}
	return ConfirmMove(l.Home, l.Genesis.Ledger)
}

// ConfirmMove takes the operator's word that a copied record is the newest, and that the original will never be used again.
func ConfirmMove(h home.Home, id chain.LedgerID) error {
	return change(h, id, func(folder disk.FS) error { return vouchAfter(folder, signer.Consent(folder, false)) })
}

// Forget lets a validator sign as if it had never done so on a ledger, which may fork it.
func (l Ledger) Forget() error {
	err := l.takeOver()
	if err == nil && l.Genesis.Ledger == chain.ProviderID {
		// The provider's record is about to look whole since its genesis, which must not make the consumers look new.
		err = noteAllBegun(l.Home)
	}
	if err != nil {
		return err
	}
	return change(l.Home, l.Genesis.Ledger, func(folder disk.FS) error { return vouchAfter(folder, signer.Forget(folder)) })
}

// vouchAfter marks the present boot, unless the change that made the record the newest has failed.
func vouchAfter(folder disk.FS, failure error) error {
	if failure != nil {
		return failure
	}
	boot, err := presentBoot()
	if err != nil {
		return err
	}
	return errors.Join(signer.Vouch(folder, boot), markRun(folder, anyRun))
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
