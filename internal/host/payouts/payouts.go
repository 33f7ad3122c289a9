// Package payouts makes many payments exactly once each, however often the process is killed and run again.
//
// Each payment is one transaction, whose bytes are flushed to a journal before any node sees them. A later run sends
// those same bytes, and signs afresh only for a payment whose transaction is proven to have failed or expired.
package payouts

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
)

// MostPayments keeps a batch's journal well within its limit, with room for every payment to be tried several times.
const MostPayments = 250_000

// StatusUnsent is the status of a payment for which nothing has been signed.
const StatusUnsent = "unsent"

// A Payment is one row of a batch.
type Payment struct {
	Row    int           `json:"row"`
	To     chain.Address `json:"to"`
	Amount uint64        `json:"amount"`
	Outcome
	// Refusal is set if nodes have called its open transaction invalid in this run. That proves no outcome.
	Refusal error `json:"-"`

	place int
	// open is its newest transaction, while that has no proven outcome.
	open *chain.Tx
	// ledger is the one that its newest transaction was for.
	ledger chain.LedgerID
	// newest is the last transaction that this home has signed for it.
	newest *chain.Tx
	// savedAt is the time of the block at its Height, or 0 in a note of release 0.4.0.
	savedAt chain.Time
}

// An Outcome is what became of a payment's newest transaction.
type Outcome struct {
	// Status is StatusUnsent, or a transaction's.
	Status  string     `json:"status"`
	ID      chain.TxID `json:"id,omitzero"`
	Height  uint64     `json:"height,omitempty"`
	Failure string     `json:"failure,omitempty"`
}

// IsPaid reports whether the payment is proven to have been made.
func (p *Payment) IsPaid() bool { return p.Status == api.StatusSucceeded }

// MayBePaid reports whether the payment has been made, or could still be without another run.
func (p *Payment) MayBePaid() bool { return p.IsPaid() || p.open != nil }

// isForestalled reports whether another home's transaction for the row came first.
func (p *Payment) isForestalled() bool { return p.Failure == app.FailureCode(app.ErrAlreadyDone) }

// An Order is all that makes a batch the same one. Currency names the ledger, since its successors share that.
type Order struct {
	Network         chain.Hash
	Currency, Asset chain.Asset
	From            chain.Address
	Memo            string
	Payments        []Payment
}

// group is all of an order but its rows. No row is paid by two batches of one group.
func (o *Order) group() string {
	return fmt.Sprintf("%x %d %d %x %q", o.Network[:], o.Currency, o.Asset, o.From[:], o.Memo)
}

// name does not depend on the order of the rows, which a spreadsheet changes at a click. It sorts them.
func (o *Order) name() string {
	slices.SortStableFunc(o.Payments, func(a, b Payment) int {
		return cmp.Or(slices.Compare(a.To[:], b.To[:]), cmp.Compare(a.Amount, b.Amount))
	})
	hash := sha256.New()
	fmt.Fprintln(hash, o.group())
	for _, p := range o.Payments {
		fmt.Fprintf(hash, "%x %d\n", p.To[:], p.Amount)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:16])
}

// A Batch is an order with what is known of each payment.
type Batch struct {
	// Name is that of its folder in the home.
	Name string
	// Payments are in the order of their rows.
	Payments []*Payment
	order    Order
	label    label
	// folder holds all of the home's batches.
	folder string
	// turn is held by one batch of a group at a time, so that each sees all that the others have sent.
	turn   *flock.Flock
	record *record
	// signed has the transactions of this run.
	signed map[chain.TxID]bool
	// meantAgain has the transactions of other batches that an earlier release let this one repeat.
	meantAgain map[chain.TxID]bool
	// unchecked has the ledgers of which this run could not learn what a takeover has undone.
	unchecked []chain.LedgerID
	searched  searched
	// usesWindows means that the signer takes its guards from the batch.
	usesWindows bool
	// lifetime is the longest for which a transaction may then be valid.
	lifetime time.Duration
}

// Open takes up an order where its last run in this home stopped. If another process is paying a batch of
// the same group, it calls waiting, and waits. The caller closes the batch.
func Open(ctx context.Context, h home.Home, order Order, waiting func()) (_ *Batch, err error) {
	order.Payments = slices.Clone(order.Payments)
	b := &Batch{Name: order.name(), order: order, folder: h.Path("batches"), signed: map[chain.TxID]bool{}, meantAgain: map[chain.TxID]bool{}}
	for i := range order.Payments {
		p := &order.Payments[i]
		p.place, p.Status, b.Payments = i, StatusUnsent, append(b.Payments, p)
	}
	slices.SortFunc(b.Payments, func(a, b *Payment) int { return cmp.Compare(a.Row, b.Row) })
	if err := b.awaitTurn(ctx, waiting); err != nil {
		return nil, err
	}
	if err := b.takeUp(ctx); err != nil {
		return nil, errors.Join(err, b.turn.Close())
	}
	return b, nil
}

// takeUp needs the turn, or it could write an old label over that of a run which has sent since.
func (b *Batch) takeUp(ctx context.Context) (err error) {
	b.label, _ = readLabel(b.path())
	b.label.group = b.order.group()
	if err := b.label.write(b.path()); err != nil {
		return err
	}
	if b.record, err = resume(ctx, b.path(), b.order.Network, b.order.Payments); err != nil {
		return err
	}
	// Settle sends what is open, and the run that noted it may have been killed before its mark.
	if b.label.sent > 0 && len(stillOpen(b.Payments)) == 0 {
		return nil
	}
	if err := b.markSent(); err != nil {
		return errors.Join(err, b.record.close())
	}
	return nil
}

func (b *Batch) path() string { return filepath.Join(b.folder, b.Name) }

// markSent stores the journal's size twice, before any node sees the transactions in it.
func (b *Batch) markSent() error {
	size := b.record.journal.Size()
	if size == b.label.sent {
		return nil
	}
	if err := home.WriteJSON(b.record.sentPath, size); err != nil {
		return err
	}
	b.label.sent = size
	return b.label.write(b.path())
}

func (b *Batch) awaitTurn(ctx context.Context, waiting func()) error {
	if err := os.MkdirAll(b.folder, 0o700); err != nil {
		return err
	}
	b.turn = flock.New(filepath.Join(b.folder, fmt.Sprintf("turn-%x", sha256.Sum256([]byte(b.order.group())))))
	locked, err := b.turn.TryLock()
	if err == nil && !locked {
		waiting()
		_, err = b.turn.TryLockContext(ctx, lockPoll)
	}
	return err
}

// Close lets another process take up the batch.
func (b *Batch) Close() error { return errors.Join(b.record.close(), b.turn.Close()) }

// Unpaid returns the payments that are not proven to have been made.
func (b *Batch) Unpaid() []*Payment {
	return slices.DeleteFunc(slices.Clone(b.Payments), (*Payment).IsPaid)
}

// due returns the payments that need a new transaction.
func (b *Batch) due() []*Payment {
	return slices.DeleteFunc(slices.Clone(b.Payments), (*Payment).MayBePaid)
}

func stillOpen(payments []*Payment) []*Payment {
	return slices.DeleteFunc(slices.Clone(payments), func(p *Payment) bool { return p.open == nil })
}

// Settle proves what became of the transactions that an earlier run left open, by sending them again.
func (b *Batch) Settle(ctx context.Context, c *client.Client, ledger *client.Ledger) error {
	b.unchecked = nil
	if err := b.settleTakeovers(ctx, c, ledger.Domain().Ledger); err != nil {
		return errors.Join(err, b.checkKept(ctx, ledger))
	}
	if err := b.reopenVoid(ctx, ledger); err != nil {
		return errors.Join(err, b.checkKept(ctx, ledger))
	}
	open := stillOpen(b.Payments)
	err := b.sendPastRefusals(ctx, ledger, open)
	if err := b.checkKept(ctx, ledger); err != nil {
		return err
	}
	for _, p := range stillOpen(open) {
		if from := client.ValidFrom(p.ID); time.Until(from.Std()) > 0 {
			return fmt.Errorf("row %d was signed by a clock that was ahead, and can neither be saved nor replaced before %v: %w", p.Row, from, err)
		}
	}
	return err
}

const (
	// atOnce is how many payments share a flush of the journal. Even the slowest ledger saves them before they expire.
	atOnce = 8192
	// mostTries bounds how often one run signs for a payment whose transactions expire.
	mostTries = 3
)

// Pay makes each unpaid payment, after Settle, CheckOverlap and CheckLedger have succeeded. One that fails is left for another run. It calls progress after each group.
func (b *Batch) Pay(ctx context.Context, ledger *client.Ledger, sign func(*Payment) (*chain.Tx, error), progress func()) error {
	err := b.payDue(ctx, ledger, sign, progress)
	// The process may have been suspended for as long as a takeover takes.
	return errors.Join(err, b.checkKept(ctx, ledger))
}

func (b *Batch) payDue(ctx context.Context, ledger *client.Ledger, sign func(*Payment) (*chain.Tx, error), progress func()) error {
	for group := range slices.Chunk(b.due(), atOnce) {
		for try := 0; try < mostTries && len(group) > 0; try++ {
			if err := b.enterWindow(ctx, try > 0); err != nil {
				return err
			}
			// The search may have found that another home's transactions have paid some.
			group = slices.DeleteFunc(group, (*Payment).IsPaid)
			if err := b.prepare(group, sign); err != nil {
				return err
			}
			if err := b.sendPastRefusals(ctx, ledger, stillOpen(group)); err != nil {
				return err
			}
			if b.usesWindows && slices.ContainsFunc(group, (*Payment).isForestalled) {
				// The search finds who has paid it.
				if err := b.searchOn(ctx); err != nil {
					return err
				}
			}
			progress()
			group = slices.DeleteFunc(group, func(p *Payment) bool { return p.Status != api.StatusExpired })
		}
	}
	return nil
}

// ErrInvalidRow is what a signer returns for a row that every node would refuse. The row fails with nothing
// signed: a refusal proves no outcome, so its transaction would stay open.
var ErrInvalidRow = errors.New("no ledger would take the payment")

// prepare gives each valid payment a transaction of its own, which may then be sent.
func (b *Batch) prepare(group []*Payment, sign func(*Payment) (*chain.Tx, error)) error {
	for _, p := range group {
		tx, err := sign(p)
		// Rows that are alike may differ only by a random salt, and one receipt would count for both.
		for err == nil && b.signed[tx.ID] {
			tx, err = sign(p)
		}
		if errors.Is(err, ErrInvalidRow) {
			p.Outcome = Outcome{Status: api.StatusFailed, Failure: app.FailureCode(app.ErrInvalid)}
			continue
		} else if err != nil {
			return err
		}
		b.signed[tx.ID] = true
		p.open, p.newest, p.ledger, p.Outcome = tx, tx, tx.Ledger, Outcome{Status: api.StatusUnknown, ID: tx.ID}
	}
	if err := b.record.note(stillOpen(group)); err != nil {
		return err
	}
	return b.markSent()
}

// isUnsaved reports whether an error proves that no block which counts holds a payment, or ever will.
func isUnsaved(err error) bool {
	return errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrVoid)
}

// sendPastRefusals is send, except that a row which the application refuses stays open, and holds up no other.
func (b *Batch) sendPastRefusals(ctx context.Context, ledger *client.Ledger, open []*Payment) error {
	err := b.send(ctx, ledger, open, isUnsaved)
	isHeldUp := func(p *Payment) bool { return p.Refusal == nil }
	if errors.As(err, new(*client.Refusal)) && !slices.ContainsFunc(stillOpen(open), isHeldUp) {
		return nil
	}
	return err
}

// send notes the proven outcomes of some open payments. It fails if any stays open. provesUnpaid tells
// which errors rule a payment out.
func (b *Batch) send(ctx context.Context, ledger *client.Ledger, open []*Payment, provesUnpaid func(error) bool) error {
	if len(open) == 0 {
		return nil
	}
	sender := ledger.NewSender(client.SenderOptions{Persist: true, Unchecked: true})
	defer sender.Close()
	defer context.AfterFunc(ctx, sender.Close)()
	var waiting sync.WaitGroup
	sendings, failures := make([]client.Sending, len(open)), make([]error, len(open))
	for i, p := range open {
		waiting.Add(1)
		sendings[i] = client.Sending{Tx: p.open, Entry: client.AnyNode, Done: func(receipt *client.Receipt, err error) {
			defer waiting.Done()
			p.Refusal = nil
			switch refusal, isRefused := errors.AsType[*client.Refusal](err); {
			case receipt != nil:
				p.open, p.Outcome, p.savedAt = nil, Outcome{receipt.Status, receipt.ID, receipt.Height, receipt.Failure}, receipt.Time
			case provesUnpaid(err):
				p.open, p.Status = nil, api.StatusExpired
			default:
				// Every other refusal is about the sender or the ledger.
				if isRefused && refusal.Code == api.RefusedOperation {
					p.Refusal = refusal
				}
				failures[i] = fmt.Errorf("row %d: %w", p.Row, err)
			}
		}}
	}
	sender.SendAll(sendings)
	waiting.Wait()
	decided := slices.DeleteFunc(slices.Clone(open), func(p *Payment) bool { return p.open != nil })
	return cmp.Or(b.record.note(decided), context.Cause(ctx), cmp.Or(failures...))
}
