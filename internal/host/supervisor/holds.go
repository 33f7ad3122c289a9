package supervisor

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
)

// An operator's hold is an empty file as well, so that it outlasts the supervisor. Work on a disk may need a reboot.

func holdsPath(h home.Home) string { return h.Path("run", "held") }

func holdPath(h home.Home, id chain.LedgerID) string {
	return filepath.Join(holdsPath(h), strconv.FormatUint(uint64(id), 10))
}

func (f *fleet) wasHeld(l *ledger) bool {
	_, err := os.Stat(holdPath(f.Home, l.genesis.Ledger))
	return err == nil
}

// hold ends a node even if the home cannot be written, which may be the very reason for the order.
func (f *fleet) hold(l *ledger) {
	l.hold()
	if err := home.WriteFile(holdPath(f.Home, l.genesis.Ledger), nil); err != nil {
		l.log.Warn("the node is held only until the supervisor's next start", "cause", err)
	}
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
