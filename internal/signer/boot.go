package signer

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A disk that was rolled back whole looks sound, but its machine has booted since. So an empty file beside the record
// names the last boot in which that was known to be the newest. After any other boot the signer is unsure (S7).
// A record that may have been copied gets the mark of an unknown boot.
const (
	bootPrefix  = "boot-"
	unknownBoot = "unknown"
	// waitingBoot is left by a signer that has started unsure, so that a copy made meanwhile knows of that.
	waitingBoot = "waiting"
	waitingMark = bootPrefix + waitingBoot
)

func isOfAnotherBoot(boot string) func(name string) bool {
	return func(name string) bool { return strings.HasPrefix(name, bootPrefix) && name != bootPrefix+boot }
}

// IsUnsure reports whether S7 applies to the record in a folder, which a signer may have open. What it cannot read, it doubts.
func IsUnsure(folder, boot string) bool {
	found, _, unread := peek(folder)
	names, unlisted := disk.PeekNames(folder)
	if errors.Is(unread, fs.ErrNotExist) { // The record is lost, which is more than unsure.
		return slices.ContainsFunc(names, isOfAnotherBoot(boot))
	}
	return unread != nil || unlisted != nil || found.isUnsure || slices.ContainsFunc(names, isOfAnotherBoot(boot))
}

// NamesNoBoot takes the names in a folder. It reports whether there is a record of which no boot is known, as release 0.4.0 left it.
func NamesNoBoot(names []string) bool {
	return HasRecord(names) && !slices.ContainsFunc(names, isOfAnotherBoot(""))
}

// Doubt makes S7 apply to a record of which nobody knows in which boot it was last written.
func Doubt(folder disk.FS) error { return markBoot(folder, unknownBoot) }

// Vouch says that a record is the newest in this boot. Left to the next signer, that would be missing from a snapshot taken meanwhile.
func Vouch(folder disk.FS, boot string) error { return markBoot(folder, boot) }

// markBoot replaces the marks of all other boots. Given none, it only removes them.
func markBoot(folder disk.FS, boot string) error {
	if boot != "" {
		if err := leaveMark(folder, bootPrefix+boot); err != nil {
			return err
		}
	}
	return removeMarks(folder, isOfAnotherBoot(boot))
}

func leaveMark(folder disk.FS, name string) error {
	mark, err := folder.Open(name)
	if err == nil {
		_ = mark.Close() // It is empty.
	}
	return err
}

func removeMarks(folder disk.FS, isOutdated func(name string) bool) error {
	names, err := folder.List()
	for _, name := range names {
		if isOutdated(name) {
			err = errors.Join(err, folder.Remove(name))
		}
	}
	return err
}

// checkBoot is S7.
func (s *Signer) checkBoot(found *state) error {
	names, err := s.config.Disk.List()
	if err != nil {
		return err
	}
	found.doubtedThrough = doubtedThrough(names)
	found.isUnsure = found.isUnsure || s.config.Unwatched || slices.ContainsFunc(names, isOfAnotherBoot(s.config.Boot))
	if !found.isUnsure {
		s.noteSure()
		return nil
	}
	if !found.Lost {
		_ = markBoot(s.config.Disk, waitingBoot) // Otherwise the older mark stays.
	}
	if s.config.Genesis.Ledger == chain.ProviderID {
		found.doubtedThrough = untilNextVote
	}
	return nil
}

// noteSure may fail, since a full disk must not stop a vote. The next start tries again.
func (s *Signer) noteSure() { _ = markBoot(s.config.Disk, s.config.Boot) }
