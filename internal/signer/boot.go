package signer

import (
	"errors"
	"os"
	"slices"
	"strings"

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

// IsUnsure reports whether S7 applies to the record in a folder, which a signer may have open.
func IsUnsure(folder, boot string) bool {
	if found, _, err := peek(folder); err == nil && found.isUnsure {
		return true
	}
	entries, _ := os.ReadDir(folder) // Without a folder the record is lost, which is more than unsure.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return isOfAnotherBoot(boot)(entry.Name()) })
}

// Doubt makes S7 apply to a record of which nobody knows in which boot it was last written.
func Doubt(folder disk.FS) error { return markBoot(folder, unknownBoot) }

// Vouch says that a record is the newest in this boot. Left to the next signer, that would be missing from a snapshot taken meanwhile.
func Vouch(folder disk.FS, boot string) error { return markBoot(folder, boot) }

// markBoot replaces the marks of all other boots. Given none, it leaves the next signer to mark its own.
func markBoot(folder disk.FS, boot string) error {
	if boot != "" {
		mark, err := folder.Open(bootPrefix + boot)
		if err != nil {
			return err
		}
		_ = mark.Close() // It is empty.
	}
	names, err := folder.List()
	for _, name := range names {
		if isOfAnotherBoot(boot)(name) {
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
	if found.isUnsure = found.isUnsure || slices.ContainsFunc(names, isOfAnotherBoot(s.config.Boot)); !found.isUnsure {
		s.noteSure()
	} else if !found.Lost {
		_ = markBoot(s.config.Disk, waitingBoot) // Otherwise the older mark stays.
	}
	return nil
}

// noteSure may fail, since a full disk must not stop a vote. The next start tries again.
func (s *Signer) noteSure() { _ = markBoot(s.config.Disk, s.config.Boot) }
