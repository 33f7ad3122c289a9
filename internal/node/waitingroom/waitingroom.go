// Package waitingroom bounds the disk that the first states of unapproved launches take.
//
// Anyone may propose a launch, and its first state must lie somewhere until validators have looked at
// it. Every node ranks the waiting launches alike, from the provider's records: the largest deposit
// first, and then the smallest file. In that order they share SharedBytes, and one that is too large
// for that has a place of its own. A launch leaves the waiting room, and its file is kept whatever its
// size, once this validator or over a third of the power has approved it. Only then may it be over
// firststate.MaxBytes.
package waitingroom

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/storage/disk"
)

const (
	// SharedBytes holds the first state of a million accounts.
	SharedBytes = 32 << 20
	// A file of smallBytes always has a place, so no deposit can keep an ordinary launch out. The 64
	// launches that may wait make 16 MiB of those.
	smallBytes = 256 << 10
	// ledgersBytes is the free disk that is left to the running ledgers.
	ledgersBytes = 512 << 20
	// abandonedAfter is how long a part of a file may stand still before a crash is taken to have left it.
	abandonedAfter = 3 * time.Minute
)

// LastStateExtension follows the root in the name of a retired ledger's last state. The provider's nodes serve
// such a file like a first state, and it needs no place.
const LastStateExtension = ".last"

// A Place is a first state's claim on the disk.
type Place struct {
	// Bytes is the largest file that may be brought in.
	Bytes int64
	// Large marks the one place beyond the shared ones. Only a node that is handed the file fills it.
	Large bool
	// Approved means that the file is kept even if its launch gave a false size.
	Approved bool
}

// A Room is the places in a folder of first states, by root.
type Room struct {
	folder string
	Places map[chain.Hash]Place
}

// Open gives out the places in a folder. ledgers are all that the provider lists, and self is the
// validator whose folder it is, if any.
func Open(folder string, ledgers []provider.Ledger, self string) *Room {
	return assign(folder, ledgers, self, disk.FreeBytes(folder))
}

func assign(folder string, ledgers []provider.Ledger, self string, free int64) *Room {
	r := &Room{folder: folder, Places: map[chain.Hash]Place{}}
	var waiting []provider.Ledger
	for _, l := range ledgers {
		switch {
		case l.State == provider.StateRetired:
			r.give(l.FirstState, Place{Approved: true})
		case IsBacked(&l, self):
			r.give(l.FirstState, Place{Bytes: int64(l.FirstStateBytes), Approved: true})
		case l.FirstStateBytes <= firststate.MaxBytes:
			waiting = append(waiting, l)
		}
	}
	slices.SortStableFunc(waiting, func(a, b provider.Ledger) int {
		return cmp.Or(cmp.Compare(b.Deposit, a.Deposit), cmp.Compare(a.FirstStateBytes, b.FirstStateBytes))
	})
	spare, shared, largeTaken := free-ledgersBytes+r.held(waiting), int64(SharedBytes), false
	for _, l := range waiting {
		place := Place{Bytes: int64(l.FirstStateBytes)}
		switch {
		case place.Bytes <= max(smallBytes, r.Places[l.FirstState].Bytes):
		case place.Bytes <= min(shared, spare):
			shared, spare = shared-place.Bytes, spare-place.Bytes
		case place.Bytes <= spare && !largeTaken:
			place.Large, largeTaken, spare = true, true, spare-place.Bytes
		default:
			continue
		}
		r.give(l.FirstState, place)
	}
	return r
}

// give adds to the claim of a root, which several launches may name.
func (r *Room) give(root chain.Hash, place Place) {
	old := r.Places[root]
	r.Places[root] = Place{Bytes: max(old.Bytes, place.Bytes), Large: old.Large || place.Large, Approved: old.Approved || place.Approved}
}

// held returns the disk that the files of waiting launches take now.
func (r *Room) held(waiting []provider.Ledger) (bytes int64) {
	counted := map[chain.Hash]bool{}
	for _, l := range waiting {
		info, err := os.Stat(filepath.Join(r.folder, l.FirstState.String()))
		if err == nil && !counted[l.FirstState] && !r.Places[l.FirstState].Approved {
			bytes, counted[l.FirstState] = bytes+info.Size(), true
		}
	}
	return bytes
}

// Keep gives a place to a first state that the provider does not list, such as its own.
func (r *Room) Keep(root chain.Hash) { r.give(root, Place{Approved: true}) }

// partName matches the name that a first state has while it is written.
var partName = regexp.MustCompile(`^\.[0-9a-f]{64}[0-9]+$`)

// Sweep deletes the first states that have no place, and the parts that a crash left. It spares those
// written after the ledgers were listed, whose launch the list may lack.
func (r *Room) Sweep(listedAt time.Time) error {
	// A home that has never held a first state has no folder for them.
	entries, _ := os.ReadDir(r.folder)
	var failures []error
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !r.isStray(info, listedAt) {
			continue
		}
		// The node and its supervisor both sweep.
		if err := os.Remove(filepath.Join(r.folder, info.Name())); !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (r *Room) isStray(file fs.FileInfo, listedAt time.Time) bool {
	var root chain.Hash
	if root.UnmarshalText([]byte(file.Name())) != nil {
		return partName.MatchString(file.Name()) && time.Since(file.ModTime()) > abandonedAfter
	}
	place, placed := r.Places[root]
	return (!placed || !place.Approved && file.Size() > place.Bytes) && file.ModTime().Before(listedAt)
}
