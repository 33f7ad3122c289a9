package payouts

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

// A note is one record of a batch's journal: either a transaction that is about to be sent for a payment,
// or its proven outcome.
type note struct {
	Payment int         `json:"payment"`
	Signed  chain.Bytes `json:"transaction,omitempty"`
	Outcome
	SavedAt chain.Time `json:"saved_at,omitzero"`
	// IsUndone marks an expiry that is a takeover's doing. A copy of the ledger may still have the payment.
	IsUndone bool `json:"undone,omitempty"`
}

// A record is the durable memory of a batch. Only one process has it open.
type record struct {
	dir     *disk.Dir
	journal *disk.Journal
	// sentPath is a file with the journal's size as transactions were last sent. A journal takes damage
	// for a torn write and drops all that follows, so nothing else would show that it had lost any.
	sentPath string
	// firstExpiry is that of the first transaction that an earlier run noted, or 0.
	firstExpiry chain.Time
}

const (
	journalFile = "journal"
	sentFile    = "sent"
	// lockPoll spaces the tries for a lock that another process holds.
	lockPoll = 100 * time.Millisecond
)

// openRecord returns a batch's record and its notes, once no other process has it open.
func openRecord(ctx context.Context, path string) (_ *record, _ []note, err error) {
	r := &record{sentPath: filepath.Join(path, sentFile)}
	if r.dir, err = awaitDir(ctx, path); err != nil {
		return nil, nil, err
	}
	var texts [][]byte
	if r.journal, texts, err = disk.OpenJournal(r.dir, journalFile); err != nil {
		return nil, nil, errors.Join(err, r.dir.Close())
	}
	notes, err := parseNotes(path, texts)
	if err != nil {
		return nil, nil, errors.Join(err, r.close())
	}
	return r, notes, nil
}

// awaitDir opens a folder, once no other process has it open.
func awaitDir(ctx context.Context, path string) (*disk.Dir, error) {
	for {
		if dir, err := disk.OpenDir(path); !errors.Is(err, disk.ErrLocked) {
			return dir, err
		}
		if !sleep.For(ctx, lockPoll) {
			return nil, context.Cause(ctx)
		}
	}
}

func parseNotes(path string, texts [][]byte) ([]note, error) {
	notes := make([]note, len(texts))
	for i, text := range texts {
		if err := json.Unmarshal(text, &notes[i]); err != nil {
			return nil, fmt.Errorf("the record of the batch in %s cannot be read: %w", path, err)
		}
	}
	return notes, nil
}

// A reading is another batch's notes, and why some may be missing.
type reading struct {
	notes  []note
	damage error
}

// readRecord waits for a batch that is running.
func readRecord(ctx context.Context, path string) (reading, error) {
	r, notes, err := openRecord(ctx, path)
	if err != nil {
		return reading{}, err
	}
	return reading{notes, r.checkWhole()}, r.close()
}

// peekRecord returns what a batch has noted so far, even if it is running.
func peekRecord(path string) (reading, error) {
	// This comes first, since it is written after the journal.
	sent, unsized := readSentSize(filepath.Join(path, sentFile))
	texts, size, err := disk.PeekJournal(filepath.Join(path, journalFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return reading{}, fmt.Errorf("the record of the batch in %s cannot be read: %w", path, err)
	}
	notes, err := parseNotes(path, texts)
	return reading{notes, cmp.Or(unsized, checkSize(size, sent))}, err
}

// resume opens a batch's record, and brings its payments up to what earlier runs have noted.
func resume(ctx context.Context, path string, network chain.Hash, payments []Payment) (*record, error) {
	r, notes, err := openRecord(ctx, path)
	if err != nil {
		return nil, err
	}
	if err := r.checkWhole(); err != nil {
		return nil, errors.Join(fmt.Errorf("the record of this batch in %s is damaged (%w), so this run could pay some twice; "+
			"find what was paid with `harbor events --account`, and pay the other rows from a file of another name, with another --memo", path, err), r.close())
	}
	if i := slices.IndexFunc(notes, func(n note) bool { return n.Signed != nil }); i >= 0 {
		r.firstExpiry = notes[i].ID.Expiry()
	}
	for _, n := range notes {
		if err := n.apply(network, payments); err != nil {
			return nil, errors.Join(fmt.Errorf("the record of this batch in %s cannot be read: %w", path, err), r.close())
		}
	}
	return r, nil
}

func (r *record) checkWhole() error {
	sent, err := readSentSize(r.sentPath)
	return cmp.Or(err, checkSize(r.journal.Size(), sent))
}

// readSentSize takes the larger of the two copies, since either may be lost or old.
func readSentSize(path string) (int64, error) {
	l, _ := readLabel(filepath.Dir(path))
	switch sent, err := home.ReadJSON[int64](path); {
	case errors.Is(err, fs.ErrNotExist):
		return l.sent, nil
	case err != nil:
		return 0, err
	default:
		return max(*sent, l.sent), nil
	}
}

func checkSize(size, sent int64) error {
	if size < sent {
		return errors.New("it has lost payments that were sent")
	}
	return nil
}

func (n *note) apply(network chain.Hash, payments []Payment) (err error) {
	if n.Payment < 0 || n.Payment >= len(payments) {
		return errors.New("it is of another batch")
	}
	p := &payments[n.Payment]
	if p.Outcome, p.savedAt, p.open = n.Outcome, n.SavedAt, nil; n.Status == api.StatusUnknown {
		if p.open, err = chain.ParseTx(network, n.Signed); err == nil {
			p.ledger, p.newest = p.open.Ledger, p.open
		}
	}
	return err
}

// note flushes how some payments stand.
func (r *record) note(payments []*Payment) error { return r.noteAs(payments, false) }

func (r *record) noteAs(payments []*Payment, isUndone bool) error {
	notes := make([][]byte, len(payments))
	for i, p := range payments {
		n := note{Payment: p.place, Outcome: p.Outcome, SavedAt: p.savedAt, IsUndone: isUndone}
		if p.open != nil {
			n.Signed = p.open.Raw
		}
		var err error
		if notes[i], err = json.Marshal(n); err != nil {
			return err
		}
	}
	return r.journal.Append(notes...)
}

func (r *record) close() error { return errors.Join(r.journal.Close(), r.dir.Close()) }
