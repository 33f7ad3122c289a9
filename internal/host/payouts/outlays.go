package payouts

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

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
	Purpose purpose
	ID      chain.TxID
	Ledger  chain.LedgerID
	Height  uint64
}

// outlaysIn returns what an account has paid in one block. A builder's `pay` may move other sums than it is given, as when it
// keeps a commission. So what such a transaction asked for counts too.
func outlaysIn(events []client.Event, account chain.Address, currency chain.Asset) (outlays []outlay) {
	var asked outlay
	for _, e := range events {
		d := e.Deposit
		if d == nil || e.From != account || e.Cause == nil {
			continue
		}
		if wanted, isRow := rowOf(e.Cause); isRow && e.Cause.Sender == account && asked.ID != e.Tx {
			asked = outlay{purposeOf(e.Cause.Memo, currency, wanted), e.Tx, e.Ledger, e.Height}
			outlays = append(outlays, asked)
		}
		if moved := (outlay{purposeOf(d.Memo, d.Asset, row{d.To, d.Amount}), e.Tx, e.Ledger, e.Height}); moved != asked {
			outlays = append(outlays, moved)
		}
	}
	return outlays
}

// rowOf returns the row for which a batch in the ledger's own currency would have sent a transaction.
func rowOf(tx *chain.Tx) (_ row, isRow bool) {
	if len(tx.Operations) != 1 || tx.Operations[0].Kind != payments.Pay.Kind() {
		return row{}, false
	}
	payment, err := codec.Decode[payments.Payment](tx.Operations[0].Body)
	return row{payment.To, payment.Amount}, err == nil
}

// A stretch holds every outlay from the end of the last stretch up to a block.
type stretch struct {
	Outlays []outlay
	Ledger  chain.LedgerID
	Before  uint64
}

// stretchEvery is the most of a search that an interruption loses.
const stretchEvery = 5 * time.Second

// readOutlays returns what the sender has paid on a ledger, and on those that it took over.
func (b *Batch) readOutlays(ctx context.Context, ledger *client.Ledger, search Search, progress func(chain.Time)) ([]outlay, error) {
	r := outlayReader{ledger: ledger, currency: b.order.Currency, progress: progress, filter: client.EventFilter{
		Account: b.order.From, Period: client.Period{Since: search.Since}, TrustIndex: search.TrustIndex,
	}}
	// A currency has the id of the first ledger of its line.
	start := stretch{Ledger: b.order.Currency}
	if search == (Search{}) {
		name := fmt.Sprintf("%x-%d-%x", b.order.Network[:16], b.order.Currency, b.order.From[:])
		return r.readKept(ctx, filepath.Join(filepath.Dir(b.folder), "outlays", name), start)
	}
	if id := ledger.Domain().Ledger; id != start.Ledger {
		genesis, err := ledger.Genesis(ctx)
		if err != nil {
			return nil, err
		}
		if genesis.Time <= search.Since {
			start.Ledger = id
		}
	}
	return r.readOn(ctx, start, func(stretch) error { return nil })
}

type outlayReader struct {
	ledger   *client.Ledger
	currency chain.Asset
	filter   client.EventFilter
	progress func(reached chain.Time)
}

// readKept keeps its stretches in a journal, so that a home reads each block once. Whatever a restore or damage takes
// from that journal is read again, since each record ends where its outlays do.
func (r outlayReader) readKept(ctx context.Context, path string, start stretch) (_ []outlay, err error) {
	dir, err := awaitDir(ctx, path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	journal, records, err := disk.OpenJournal(dir, journalFile)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	known := start
	for _, record := range records {
		next, err := codec.Decode[stretch](record)
		if err != nil {
			return nil, fmt.Errorf("%s cannot be read, and is safe to delete: %w", path, err)
		}
		known = stretch{append(known.Outlays, next.Outlays...), next.Ledger, next.Before}
	}
	keep := func(s stretch) error { return journal.Append(codec.Encode(&s)) }
	outlays, err := r.readOn(ctx, known, keep)
	if !errors.Is(err, client.ErrCursorUndone) {
		return outlays, err
	}
	if err := journal.Reset(); err != nil {
		return nil, err
	}
	return r.readOn(ctx, start, keep)
}

// readOn returns the outlays that are known, and all that were saved after them and before the call.
func (r outlayReader) readOn(ctx context.Context, known stretch, keep func(stretch) error) ([]outlay, error) {
	r.filter.After = client.Cursor{Height: known.Before, Ledger: known.Ledger, OnProvider: known.Ledger == chain.ProviderID}
	kept, keptAt := len(known.Outlays), time.Now()
	keepRest := func() error {
		rest := stretch{known.Outlays[kept:], known.Ledger, known.Before}
		kept, keptAt = len(known.Outlays), time.Now()
		return keep(rest)
	}
	for page, err := range r.ledger.Events(ctx, r.filter) {
		if err != nil {
			return nil, err
		}
		known.Outlays = append(known.Outlays, outlaysIn(page.Events, r.filter.Account, r.currency)...)
		known.Ledger, known.Before = page.Cursor.Ledger, page.Cursor.Height
		if time.Since(keptAt) >= stretchEvery && page.Time != 0 {
			if err := keepRest(); err != nil {
				return nil, err
			}
			r.progress(page.Time)
		}
	}
	return known.Outlays, keepRest()
}
