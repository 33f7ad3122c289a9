package payouts

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// A purpose stands for a payment's memo, asset, account and amount.
type purpose [16]byte

func purposeOf(memo string, asset chain.Asset, paid row) purpose {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %d %x %d", memo, asset, paid.to[:], paid.amount))
	return purpose(hash[:])
}

// An outlay is a payment that a ledger shows the sender to have made.
type outlay struct {
	// Purpose and ID are zero for a movement that no transaction made, which can only settle.
	Purpose purpose
	ID      chain.TxID
	Salt    uint32
	Ledger  chain.LedgerID
	Height  uint64
	Time    chain.Time
	// Books is set for a `pay` that moved no funds, and Settles for a movement that is not itself a payment. Both are the
	// purpose without its memo, since a later transaction settles with a memo of its own.
	Books, Settles purpose
}

// withoutSettlements lets each `pay` that moved no funds absorb one later movement of its amount to its account.
func withoutSettlements(outlays []outlay) (rest []outlay) {
	booked := map[purpose]int{}
	for _, o := range outlays {
		if booked[o.Settles] > 0 {
			booked[o.Settles]--
			continue
		}
		if o.Books != (purpose{}) {
			booked[o.Books]++
		}
		rest = append(rest, o)
	}
	return rest
}

// outlaysIn returns what an account has paid in one block. A builder's `pay` may keep a commission, or move the funds
// later. So it counts as what it asked for, and only other transactions count as what they moved.
func outlaysIn(page client.EventPage, account chain.Address, currency chain.Asset) (outlays []outlay) {
	counted, hasMoved := map[chain.TxID]bool{}, map[chain.TxID]bool{}
	moves := slices.DeleteFunc(slices.Clone(page.Events), func(e client.Event) bool { return e.Deposit == nil || e.From != account })
	for _, e := range moves {
		hasMoved[e.Tx] = true
	}
	for _, tx := range page.Sent {
		for _, asked := range rowsOf(tx) {
			o := outlay{Purpose: purposeOf(tx.Memo, currency, asked), ID: tx.ID, Salt: tx.Guard.Salt, Ledger: tx.Ledger, Height: page.Cursor.Height - 1, Time: page.Time}
			if !hasMoved[tx.ID] {
				o.Books = purposeOf("", currency, asked)
			}
			counted[tx.ID], outlays = true, append(outlays, o)
		}
	}
	for _, e := range moves {
		if counted[e.Tx] {
			continue
		}
		d := e.Deposit
		moved := row{d.To, d.Amount}
		o := outlay{ID: e.Tx, Ledger: e.Ledger, Height: e.Height, Time: page.Time}
		if e.Cause != nil {
			o.Purpose, o.Salt = purposeOf(d.Memo, d.Asset, moved), e.Cause.Guard.Salt
		}
		if e.Cause == nil || !slices.ContainsFunc(e.Cause.Operations, isDirectPayment) {
			o.Settles = purposeOf("", d.Asset, moved)
		}
		outlays = append(outlays, o)
	}
	return outlays
}

// isDirectPayment reports whether an operation moves funds without the application, and so settles nothing that it has booked.
func isDirectPayment(o chain.Operation) bool { return o.Kind == app.PayAsset.Kind() }

// rowsOf returns a row for each operation of a transaction, if all of them are `pay`.
func rowsOf(tx *chain.Tx) (rows []row) {
	for _, operation := range tx.Operations {
		payment, err := codec.Decode[payments.Payment](operation.Body)
		if operation.Kind != payments.Pay.Kind() || err != nil {
			return nil
		}
		rows = append(rows, row{payment.To, payment.Amount})
	}
	return rows
}

// A stretch holds every outlay from the end of the last stretch up to a block.
type stretch struct {
	Outlays []outlay
	Ledger  chain.LedgerID
	Before  uint64
	// Time is that of its last block.
	Time chain.Time
}

// stretchEvery is the most of a search that an interruption loses.
const stretchEvery = 5 * time.Second

// read returns what the sender has paid on a ledger, and on those that it took over.
func (r outlayReader) read(ctx context.Context, b *Batch) (stretch, error) {
	// A currency has the id of the first ledger of its line.
	start := stretch{Ledger: r.currency}
	if r.filter.Since == 0 && !r.filter.TrustIndex {
		name := fmt.Sprintf("%x-%d-%x", b.order.Network[:16], r.currency, b.order.From[:])
		return r.readKept(ctx, filepath.Join(filepath.Dir(b.folder), "outlays", name), start)
	}
	if id := r.ledger.Domain().Ledger; id != start.Ledger {
		genesis, err := r.ledger.Genesis(ctx)
		if err != nil {
			return stretch{}, err
		}
		if genesis.Time <= r.filter.Since {
			start.Ledger = id
		}
	}
	return r.readOn(ctx, start, keepNothing)
}

func keepNothing(stretch) error { return nil }

type outlayReader struct {
	ledger   *client.Ledger
	currency chain.Asset
	filter   client.EventFilter
	progress func(reached chain.Time)
}

// readKept keeps its stretches in a journal, so that a home reads each block once. Whatever a restore or damage takes
// from that journal is read again, since each record ends where its outlays do.
func (r outlayReader) readKept(ctx context.Context, path string, start stretch) (_ stretch, err error) {
	dir, err := awaitDir(ctx, path)
	if err != nil {
		return stretch{}, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	journal, records, err := disk.OpenJournal(dir, journalFile)
	if err != nil {
		return stretch{}, err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	known := start
	for _, record := range records {
		next, err := codec.Decode[stretch](record)
		if err != nil {
			return stretch{}, fmt.Errorf("%s cannot be read, and is safe to delete: %w", path, err)
		}
		known = stretch{append(known.Outlays, next.Outlays...), next.Ledger, next.Before, next.Time}
	}
	keep := func(s stretch) error { return journal.Append(codec.Encode(&s)) }
	if whole, err := r.readOn(ctx, known, keep); !errors.Is(err, client.ErrCursorUndone) {
		return whole, err
	}
	if err := journal.Reset(); err != nil {
		return stretch{}, err
	}
	return r.readOn(ctx, start, keep)
}

// checkStands fails unless a stretch's last block is proven not to have been abandoned. Its replacement would have another time.
func (r outlayReader) checkStands(ctx context.Context, s stretch) error {
	if s.Ledger != r.ledger.Domain().Ledger || s.Before <= 1 {
		return nil
	}
	last, err := r.ledger.Header(ctx, s.Before-1)
	if err == nil && last.Header.Time == s.Time {
		err = checkHeader(ctx, r.ledger, &last.Header)
	}
	if err != nil && !errors.Is(err, errAbandoned) {
		return fmt.Errorf("no node shows whether block %d, at which the last search ended, still stands: %w", s.Before-1, err)
	}
	if err != nil || last.Header.Time != s.Time {
		return fmt.Errorf("block %d was replaced after it was read, so %w; run this again", s.Before-1, client.ErrCursorUndone)
	}
	return nil
}

// readOn returns the outlays that are known, and all that were saved after them and before the call.
func (r outlayReader) readOn(ctx context.Context, known stretch, keep func(stretch) error) (stretch, error) {
	r.filter.After = client.Cursor{Height: known.Before, Ledger: known.Ledger, OnProvider: known.Ledger == chain.ProviderID}
	kept, keptAt := len(known.Outlays), time.Now()
	keepRest := func() error {
		rest := stretch{known.Outlays[kept:], known.Ledger, known.Before, known.Time}
		kept, keptAt = len(known.Outlays), time.Now()
		return keep(rest)
	}
	// This comes after the first page, since Events notices a replacement only from there on.
	checkStart := sync.OnceValue(func() error { return r.checkStands(ctx, known) })
	for page, err := range r.ledger.Events(ctx, r.filter) {
		if err == nil {
			err = checkStart()
		}
		if err != nil {
			return stretch{}, err
		}
		known.Outlays = append(known.Outlays, outlaysIn(page, r.filter.Account, r.currency)...)
		known.Ledger, known.Before, known.Time = page.Cursor.Ledger, page.Cursor.Height, max(known.Time, page.Time)
		if time.Since(keptAt) >= stretchEvery && page.Time != 0 {
			if err := keepRest(); err != nil {
				return stretch{}, err
			}
			r.progress(page.Time)
		}
	}
	if err := checkStart(); err != nil {
		return stretch{}, err
	}
	return known, keepRest()
}
