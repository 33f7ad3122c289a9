package supervisor

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
)

// An operator's hold is a file as well, so that it outlasts the supervisor. Work on a disk may need a reboot.
// The file names itself, so that its copy in a backup holds nothing.

func holdsPath(h home.Home) string { return h.Path("run", "held") }

func holdPath(h home.Home, id chain.LedgerID) string {
	return filepath.Join(holdsPath(h), strconv.FormatUint(uint64(id), 10))
}

func (f *fleet) wasHeld(l *ledger) bool {
	path := holdPath(f.Home, l.genesis.Ledger)
	own, err := identityOf(path)
	if err != nil {
		return false
	}
	// A full disk may have left the file empty.
	if named, err := home.ReadJSON[disk.Identity](path); err == nil && *named != own {
		l.log.Info("the node's hold came with a copy of the home, and does not count")
		return false
	}
	return true
}

func identityOf(path string) (disk.Identity, error) {
	file, err := disk.Peek(path)
	if err != nil {
		return disk.Identity{}, err
	}
	stamp, err := disk.StampOf(file)
	return stamp.Identity, cmp.Or(err, file.Close())
}

// nameHold writes in place, since a replacement would be another file.
func nameHold(path string) error {
	own, err := identityOf(path)
	if err != nil {
		return err
	}
	text, err := json.Marshal(own)
	return cmp.Or(err, os.WriteFile(path, text, 0o600))
}

// hold ends a node even if the home cannot be written, which may be the very reason for the order.
func (f *fleet) hold(l *ledger) {
	l.hold()
	path := holdPath(f.Home, l.genesis.Ledger)
	if err := home.WriteFile(path, nil); err != nil {
		l.log.Warn("the node is held only until the supervisor's next start", "cause", err)
		return
	}
	_ = nameHold(path) // An empty file holds the node too.
}

// forgetHolds precedes a release. One of all nodes also covers ledgers whose genesis has yet to be fetched again.
func (f *fleet) forgetHolds(chosen []*ledger) {
	if _, err := os.Stat(holdsPath(f.Home)); err != nil {
		return
	}
	var err error
	if len(chosen) >= len(f.all()) {
		err = cmp.Or(os.RemoveAll(holdsPath(f.Home)), disk.SyncDir(filepath.Dir(holdsPath(f.Home))))
	} else {
		for _, l := range chosen {
			err = cmp.Or(err, os.RemoveAll(holdPath(f.Home, l.genesis.Ledger)))
		}
		err = cmp.Or(err, disk.SyncDir(holdsPath(f.Home)))
	}
	if err != nil {
		f.Log.Warn("nodes may be held again at the supervisor's next start", "cause", err)
	}
}
