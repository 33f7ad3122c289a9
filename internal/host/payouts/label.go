package payouts

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
)

const (
	// groupFile, in a batch's folder, holds Order.group and a checksum. The batches of earlier releases have none until they run again.
	groupFile = "group"
	// uncheckedFile marks a batch that such a release opened, and so did not compare with others.
	uncheckedFile = "unchecked"
	// sentMark begins the group file of a batch that has sent something, so that either other file shows a loss in its journal.
	sentMark = "sent %d "
)

// A label is what a batch's folder says without its journal being read.
type label struct {
	// group is empty if it is not known.
	group       string
	isUnchecked bool
	// sent is the size that sentFile holds too, or 0.
	sent int64
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// readLabel also reports whether the batch has a record, or what is left of one. It looks for that first, since that is
// made after the label.
func readLabel(path string) (_ label, hasRecord bool) {
	hasRecord = exists(filepath.Join(path, journalFile)) || exists(filepath.Join(path, sentFile))
	text, err := os.ReadFile(filepath.Join(path, groupFile))
	group, _, _ := strings.Cut(string(text), "\n")
	if string(text) != withChecksum(group) {
		// A damaged label could pass for another group's. Without one, the journal decides.
		group = ""
	}
	var sent int64
	if _, err := fmt.Sscanf(group, sentMark, &sent); err == nil {
		group = strings.TrimPrefix(group, fmt.Sprintf(sentMark, sent))
	}
	if !hasRecord && sent == 0 {
		return label{}, false
	}
	return label{group, errors.Is(err, fs.ErrNotExist) || exists(filepath.Join(path, uncheckedFile)), sent}, true
}

func (l label) write(path string) error {
	if l.isUnchecked {
		if err := home.WriteFile(filepath.Join(path, uncheckedFile), nil); err != nil {
			return err
		}
	}
	text := l.group
	if l.sent > 0 {
		text = fmt.Sprintf(sentMark, l.sent) + text
	}
	return home.WriteFile(filepath.Join(path, groupFile), []byte(withChecksum(text)))
}

func withChecksum(group string) string {
	return fmt.Sprintf("%s\n%08x", group, crc32.ChecksumIEEE([]byte(group)))
}

// currency returns that of the batch's ledger, if the label gives it.
func (l label) currency() (currency chain.Asset, known bool) {
	var network string
	_, err := fmt.Sscanf(l.group, "%s %d", &network, &currency)
	return currency, err == nil
}
