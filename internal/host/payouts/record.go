package payouts

import (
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
	// lockPoll spaces the tries for a lock that another process holds.
	lockPoll = 100 * time.Millisecond
)

// openRecord returns a batch's record and its notes, once no other process has it open.
func openRecord(ctx context.Context, path string) (_ *record, _ []note, err error) {
	r := &record{sentPath: filepath.Join(path, "sent")}
	for r.dir, err = disk.OpenDir(path); errors.Is(err, disk.ErrLocked); r.dir, err = disk.OpenDir(path) {
		if !sleep.For(ctx, lockPoll) {
			return nil, nil, context.Cause(ctx)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	var texts [][]byte
	if r.journal, texts, err = disk.OpenJournal(r.dir, journalFile); err != nil {
		return nil, nil, errors.Join(err, r.dir.Close())
	}
	notes := make([]note, len(texts))
	for i, text := range texts {
		if err := json.Unmarshal(text, &notes[i]); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("the record of the batch in %s cannot be read: %w", path, err), r.close())
		}
	}
	return r, notes, nil
}

// isInUse reports whether openRecord would have to wait.
func isInUse(path string) bool {
	dir, err := disk.OpenDir(path)
	if err == nil {
		err = dir.Close()
	}
	return errors.Is(err, disk.ErrLocked)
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
	sent, err := home.ReadJSON[int64](r.sentPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && r.journal.Size() < *sent:
		return errors.New("it has lost payments that were sent")
	}
	return err
}

func (n *note) apply(network chain.Hash, payments []Payment) (err error) {
	if n.Payment < 0 || n.Payment >= len(payments) {
		return errors.New("it is of another batch")
	}
	p := &payments[n.Payment]
	if p.Outcome, p.open = n.Outcome, nil; n.Status == api.StatusUnknown {
		if p.open, err = chain.ParseTx(network, n.Signed); err == nil {
			p.ledger = p.open.Ledger
		}
	}
	return err
}

// note flushes how some payments stand.
func (r *record) note(payments []*Payment) error {
	notes := make([][]byte, len(payments))
	for i, p := range payments {
		n := note{Payment: p.place, Outcome: p.Outcome}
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

// noteSending is note for payments whose transactions no node has seen yet.
func (r *record) noteSending(payments []*Payment) error {
	if err := r.note(payments); err != nil {
		return err
	}
	return home.WriteJSON(r.sentPath, r.journal.Size())
}

func (r *record) close() error { return errors.Join(r.journal.Close(), r.dir.Close()) }
