package payouts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harbor/api"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
)

// ErrOverlap means that a batch was refused, since another with the same ledger, sender, asset and memo has one of its rows.
var ErrOverlap = errors.New("this run could pay some twice")

// groupFile, in a batch's folder, holds Order.group. The batches of earlier releases have none.
const groupFile = "group"

// A deed is an operation, as a map's key.
type deed struct{ kind, body string }

func deedOf(o chain.Operation) deed { return deed{o.Kind, string(o.Body)} }

// dueRows are the rows that a run would sign for, by each operation that pays them.
type dueRows map[deed]*Payment

// CheckOverlap refuses to go on if another batch of this home may have paid a row that is still due. An edit
// of a file makes a new batch, which cannot tell a row that was left in from one that is meant again.
func (b *Batch) CheckOverlap(ctx context.Context, c *client.Client) error {
	due := dueRows{}
	for _, p := range b.due() {
		due[deedOf(app.PayAsset.With(app.AssetPayment{To: p.To, Asset: b.order.Asset, Amount: p.Amount}))] = p
		if b.order.Asset == b.order.Currency {
			due[deedOf(payments.Pay.With(payments.Payment{To: p.To, Amount: p.Amount}))] = p
		}
	}
	entries, err := os.ReadDir(b.folder)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() || entry.Name() == b.Name {
			continue
		}
		if err := b.compareWith(ctx, c, filepath.Join(b.folder, entry.Name()), due); err != nil {
			return err
		}
	}
	return nil
}

func (b *Batch) compareWith(ctx context.Context, c *client.Client, path string, due dueRows) error {
	if _, err := os.Stat(filepath.Join(path, journalFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	group, err := os.ReadFile(filepath.Join(path, groupFile))
	isLabelled := err == nil
	if isLabelled && string(group) != b.order.group() {
		return nil
	}
	r, notes, err := openRecord(ctx, path)
	if err != nil {
		return err
	}
	damage := r.checkWhole()
	if err := r.close(); err != nil {
		return err
	}
	sent := map[int]*chain.Tx{}
	for _, n := range notes {
		switch n.Status {
		case api.StatusSucceeded:
		case api.StatusUnknown:
			tx, err := chain.ParseTx(b.order.Network, n.Signed)
			// All of a batch's transactions agree in these. Another network's has another id.
			if err == nil && (tx.ID != n.ID || tx.Sender != b.order.From || tx.Memo != b.order.Memo) {
				return nil
			}
			sent[n.Payment], damage = tx, errors.Join(damage, err)
		default:
			delete(sent, n.Payment)
		}
	}
	if damage != nil {
		return fmt.Errorf("the record of another batch, in %s, is damaged (%w), so %w; "+
			"check with `harbor events --account` that no row here was paid, and then move that folder away", path, damage, ErrOverlap)
	}
	first, id, err := due.firstPaidBy(sent, func(ledger chain.LedgerID) (bool, error) {
		if isLabelled {
			return true, nil
		}
		return b.hasCurrency(ctx, c, ledger)
	})
	if first == nil {
		return err
	}
	return fmt.Errorf("row %d has the account and the amount of transaction %v, from an earlier batch with the same sender and memo, so %w; "+
		"leave out the rows that were sent before, or give another --memo to pay every row", first.Row, id, ErrOverlap)
}

// firstPaidBy returns the earliest row that one of some transactions pays on a ledger that counts.
func (due dueRows) firstPaidBy(sent map[int]*chain.Tx, counts func(chain.LedgerID) (bool, error)) (first *Payment, id chain.TxID, err error) {
	counted := map[chain.LedgerID]bool{}
	for _, tx := range sent {
		for _, operation := range tx.Operations {
			p := due[deedOf(operation)]
			if p == nil {
				continue
			}
			if _, asked := counted[tx.Ledger]; !asked {
				if counted[tx.Ledger], err = counts(tx.Ledger); err != nil {
					return nil, id, err
				}
			}
			if counted[tx.Ledger] && (first == nil || p.Row < first.Row) {
				first, id = p, tx.ID
			}
		}
	}
	return first, id, nil
}

// hasCurrency reports whether a ledger is the order's, or of its line.
func (b *Batch) hasCurrency(ctx context.Context, c *client.Client, id chain.LedgerID) (bool, error) {
	if id == b.order.Currency {
		return true, nil
	}
	ledger, err := c.LedgerByID(ctx, id)
	if err != nil {
		return false, err
	}
	currency, err := ledger.Currency(ctx)
	return currency == b.order.Currency, err
}
