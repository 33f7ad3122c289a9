package payouts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"harbor/api"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
)

// ErrOverlap means that a batch was refused, since another with the same sender, asset and memo has one of its rows,
// on the same ledger or on one whose balances it may have started with.
var ErrOverlap = errors.New("this run could pay some twice")

type row struct {
	to     chain.Address
	amount uint64
}

// A comparison looks for the rows that a run would sign for among the payments of other batches.
type comparison struct {
	*Batch
	ledger     *client.Ledger
	rows       map[row]*Payment
	origin     *origin
	currencyOf func(chain.LedgerID) (chain.Asset, error)
}

// CheckOverlap refuses to go on if another batch of this home may have paid a row that is still due. An edit
// of a file makes a new batch, which cannot tell a row that was left in from one that is meant again.
func (b *Batch) CheckOverlap(ctx context.Context, c *client.Client, ledger *client.Ledger) error {
	k := comparison{Batch: b, ledger: ledger, rows: map[row]*Payment{}, origin: newOrigin(ctx, c, ledger, b.order.Currency)}
	k.currencyOf = remembering(func(id chain.LedgerID) (chain.Asset, error) {
		if id == b.order.Currency {
			return id, nil
		}
		other, err := c.LedgerByID(ctx, id)
		if err != nil {
			return 0, err
		}
		return other.Currency(ctx)
	})
	for _, p := range b.due() {
		k.rows[row{p.To, p.Amount}] = p
	}
	entries, err := os.ReadDir(b.folder)
	if err != nil {
		return err
	}
	own, err := os.Stat(filepath.Join(b.folder, b.Name))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			continue
		}
		path := filepath.Join(b.folder, entry.Name())
		// A link stands for the folder that it leads to.
		other, err := os.Stat(path)
		if err != nil {
			return fmt.Errorf("what may be the record of another batch cannot be read (%w), so %w; restore it, or remove the link", err, ErrOverlap)
		}
		if !other.IsDir() || os.SameFile(own, other) {
			continue
		}
		if err := k.with(ctx, path); err != nil {
			return err
		}
	}
	return nil
}

func (k *comparison) with(ctx context.Context, path string) error {
	other, hasRecord := readLabel(path)
	if !hasRecord {
		return nil
	}
	currencyOf := k.currencyOf
	currency, isLabelled := other.currency()
	isSource := false
	if isLabelled {
		source := k.order
		source.Currency, source.Asset = currency, currency
		if isSource = k.order.mayCopy(currency) && other.group == source.group(); !isSource && other.group != k.order.group() {
			return nil
		}
		currencyOf = func(chain.LedgerID) (chain.Asset, error) { return currency, nil }
	}
	sent, err := k.readSent(ctx, path, isSource)
	if isSource && errors.Is(err, ErrOverlap) {
		if counts, err := k.origin.launchedAfter(0); !counts {
			return err
		}
	}
	if err != nil {
		return err
	}
	var first *Payment
	var paidBy *chain.Tx
	var paidIn chain.Asset
	var caution string
	for _, payment := range sent {
		tx := payment.Tx
		// An earlier release let this batch begin after that payment, so its row is meant again.
		if k.label.isUnchecked && other.isUnchecked && tx.ID.Expiry() < k.record.firstExpiry {
			k.meantAgain[tx.ID] = true
			continue
		}
		p, currency, err := k.rowPaidBy(payment, currencyOf)
		if err != nil {
			return err
		}
		switch {
		case p == nil:
			continue
		case payment.isUndone:
			caution = cmp.Or(caution, "a takeover has undone some of that batch, so see from the balances which rows this ledger started with; after that, ")
		// A takeover may have undone what a predecessor paid.
		case payment.height == 0 || currency == k.order.Currency && tx.Ledger != k.ledger.Domain().Ledger:
			caution = "run that batch's file again first, since not all that it sent is known to be paid; after that, "
		}
		if first == nil || p.Row < first.Row {
			first, paidBy, paidIn = p, tx, currency
		}
	}
	if first == nil {
		return nil
	}
	var where string
	if paidIn != k.order.Currency {
		where = fmt.Sprintf(" on ledger %d, of which this one may be a copy", paidBy.Ledger)
	}
	return fmt.Errorf("row %d has the account and the amount of transaction %v, from an earlier batch with the same sender and memo%s, so %w; %s%s",
		first.Row, paidBy.ID, where, ErrOverlap, caution, k.advice())
}

func (b *Batch) advice() string {
	if slices.ContainsFunc(b.Payments, (*Payment).MayBePaid) {
		return "this file is partly paid, so do not run it with another --memo; copy only the rows that are still owed, " +
			"of those that --json does not give as succeeded, to a file of another name, and pay that with another --memo"
	}
	return "leave out the rows that were sent before, or give another --memo to pay every row"
}

// A sentTx is a transaction of another batch, with its height if it is known to be saved.
type sentTx struct {
	*chain.Tx
	height uint64
	// isUndone means that only a copy of its ledger can have it.
	isUndone bool
}

// readSent returns the transactions by which another batch may have paid, if it has this one's network, sender and memo.
// It does not wait for a batch on a ledger of which this may be a copy, since no copy has what is paid from now on.
func (b *Batch) readSent(ctx context.Context, path string, isSource bool) (undone []sentTx, err error) {
	var other reading
	if isSource {
		other, err = peekRecord(path)
	} else {
		other, err = readRecord(ctx, path)
	}
	if err != nil {
		return nil, err
	}
	sent, newest, damage := map[int]sentTx{}, map[int]*chain.Tx{}, other.damage
	for _, n := range other.notes {
		switch n.Status {
		case api.StatusSucceeded:
			// The row's own transaction may have failed, and another home's have paid it.
			if tx, noted := newest[n.Payment]; noted {
				sent[n.Payment] = sentTx{Tx: tx, height: n.Height}
			}
		case api.StatusUnknown:
			tx, err := chain.ParseTx(b.order.Network, n.Signed)
			// All of a batch's transactions agree in these. Another network's has another id.
			if err == nil && (tx.ID != n.ID || tx.Sender != b.order.From || tx.Memo != b.order.Memo) {
				return nil, nil
			}
			sent[n.Payment], newest[n.Payment], damage = sentTx{Tx: tx}, tx, errors.Join(damage, err)
		default:
			if payment, noted := sent[n.Payment]; noted && n.IsUndone {
				undone = append(undone, sentTx{payment.Tx, payment.height, true})
			}
			delete(sent, n.Payment)
		}
	}
	if damage != nil {
		return nil, fmt.Errorf("the record of another batch, in %s, is damaged (%w), so %w; "+
			"check with `harbor events --account` that no row here was paid, and then move that folder away", path, damage, ErrOverlap)
	}
	return slices.AppendSeq(undone, maps.Values(sent)), nil
}

// rowPaidBy returns the due row that a batch's transaction pays, or nil, and the currency of the transaction's ledger.
func (k *comparison) rowPaidBy(tx sentTx, currencyOf func(chain.LedgerID) (chain.Asset, error)) (*Payment, chain.Asset, error) {
	paid, named, err := paymentOf(tx.Operations[0])
	p := k.rows[paid]
	if err != nil || p == nil {
		return nil, 0, err
	}
	// The operation alone rules out most other assets, and then no ledger is asked.
	if named == nil && k.order.Asset != k.order.Currency || named != nil && *named != k.order.Asset && !k.order.mayCopy(*named) {
		return nil, 0, nil
	}
	currency, err := currencyOf(tx.Ledger)
	if err != nil {
		return nil, 0, err
	}
	asset := currency
	if named != nil {
		asset = *named
	}
	counts := currency == k.order.Currency && asset == k.order.Asset && !tx.isUndone
	if asset == currency && k.order.mayCopy(currency) {
		counts, err = k.origin.mayInclude(tx)
	}
	if !counts {
		return nil, 0, err
	}
	return p, currency, nil
}

// paymentOf reads either operation that a batch signs. The asset is nil if the operation means the ledger's own.
func paymentOf(o chain.Operation) (row, *chain.Asset, error) {
	if o.Kind == payments.Pay.Kind() {
		p, err := codec.Decode[payments.Payment](o.Body)
		return row{p.To, p.Amount}, nil, err
	}
	p, err := codec.Decode[app.AssetPayment](o.Body)
	return row{p.To, p.Amount}, &p.Asset, err
}
