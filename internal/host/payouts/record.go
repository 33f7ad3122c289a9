package payouts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/host/home"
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
}

// openRecord brings payments up to what earlier runs have noted.
func openRecord(path string, network chain.Hash, payments []Payment) (_ *record, err error) {
	r := &record{sentPath: filepath.Join(path, "sent")}
	if r.dir, err = disk.OpenDir(path); errors.Is(err, disk.ErrLocked) {
		return nil, errors.New("another process is paying this batch; wait for it to end")
	} else if err != nil {
		return nil, err
	}
	var notes [][]byte
	if r.journal, notes, err = disk.OpenJournal(r.dir, "journal"); err != nil {
		return nil, errors.Join(err, r.dir.Close())
	}
	if err := r.checkWhole(); err != nil {
		return nil, errors.Join(fmt.Errorf("the record of this batch in %s is damaged (%w), so this run could pay some twice; "+
			"find what was paid with `harbor events --account`, and put the other rows in a file of another name", path, err), r.close())
	}
	for _, text := range notes {
		if err := apply(text, network, payments); err != nil {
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

func apply(text []byte, network chain.Hash, payments []Payment) (err error) {
	var n note
	if err := json.Unmarshal(text, &n); err != nil {
		return err
	}
	if n.Payment < 0 || n.Payment >= len(payments) {
		return errors.New("it is of another batch")
	}
	p := &payments[n.Payment]
	if p.Outcome, p.open = n.Outcome, nil; n.Status == api.StatusUnknown {
		p.open, err = chain.ParseTx(network, n.Signed)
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
