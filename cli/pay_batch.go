package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"harbor/api"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/genesis/grants"
	"harbor/internal/host/console"
	"harbor/internal/host/payouts"
)

// A batchRun is one run of `pay --batch`.
type batchRun struct {
	*sending
	path, asset string
	search      payouts.Search
	key         signedSender
	ledger      *client.Ledger
	pay         func(to chain.Address, amount uint64) chain.Operation
	order       payouts.Order
	batch       *payouts.Batch
	markers     []string
	// pointRow is the first row whose amount has a decimal mark, or 0.
	pointRow int
	// holds keep other runs from the markers.
	holds []*flock.Flock
}

type batchReport struct {
	Ledger   string         `json:"ledger"`
	LedgerID chain.LedgerID `json:"ledger_id"`
	// Paid counts the rows that are, of which PaidBefore were known to be as this run began. Amount is their sum.
	Rows       int                `json:"rows"`
	Paid       int                `json:"paid"`
	PaidBefore int                `json:"paid_before"`
	Amount     uint64             `json:"amount"`
	Payments   []*payouts.Payment `json:"payments"`
}

func (s *sending) payBatch(ctx context.Context, path, ledger, asset string, search payouts.Search) (err error) {
	r := &batchRun{sending: s, path: path, asset: asset, search: search}
	if err := r.prepare(ctx, ledger); err != nil {
		return err
	}
	waiting := func() {
		s.p.Progress("Waiting for another process, which is paying a batch with the same sender and memo.")
	}
	if r.batch, err = payouts.Open(ctx, s.p.Home, r.order, waiting); err != nil {
		return err
	}
	// The markers are let go first, for a run that waits for the batch.
	defer func() { err = errors.Join(err, r.releaseMarkers(), r.batch.Close()) }()
	c, err := s.p.Connect()
	if err != nil {
		return err
	}
	if r.markers, err = r.findMarkers(ctx, c); err != nil {
		return err
	}
	if err := r.markUnfinished(); err != nil {
		return err
	}
	wasPaid := slices.DeleteFunc(slices.Clone(r.batch.Payments), func(p *payouts.Payment) bool { return !p.IsPaid() })
	// A takeover may have undone some.
	err = errors.Join(r.batch.Settle(ctx, c, r.ledger), r.markUnfinished())
	isNotKept := func(p *payouts.Payment) bool { return !r.batch.IsKept(p) }
	wasPaid = slices.DeleteFunc(wasPaid, isNotKept)
	if err == nil {
		err = r.payRest(ctx, c)
	} else if len(wasPaid) == len(r.batch.Payments) {
		return err
	}
	report := r.report(len(slices.DeleteFunc(wasPaid, isNotKept)))
	if report.Paid == report.Rows || !slices.ContainsFunc(r.batch.Payments, (*payouts.Payment).MayBePaid) {
		err = errors.Join(err, r.removeMarkers())
	}
	if report.Paid < report.Rows && !errors.Is(err, payouts.ErrOverlap) {
		err = fmt.Errorf("%d of %d rows are known to be paid: %w; run the same file again to pay the rest", report.Paid, report.Rows, r.orFirstFailure(err))
	}
	return errors.Join(err, s.p.Print(report, func(w io.Writer) { r.describe(w, report) }))
}

func (r *batchRun) prepare(ctx context.Context, ledger string) (err error) {
	if r.order.Payments, err = r.readPayments(); err != nil {
		return err
	}
	if r.key, err = r.sending.key(); err != nil {
		return err
	}
	if err := cmp.Or(r.completeDraft(nil), r.nameParties(r.key)); err != nil {
		return err
	}
	if r.ledger, err = r.p.ledger(ctx, ledger); err != nil {
		return err
	}
	// One look-up serves the batch's name, its operations and its funds, so that they cannot differ.
	var named *chain.Asset
	if r.pay, named, err = r.paymentIn(ctx, ledger, r.asset); err != nil {
		return err
	}
	o := &r.order
	o.Network, o.From, o.Memo = r.ledger.Domain().Network, r.key.Address(), r.draft.Memo
	if o.Currency, err = r.ledger.Currency(ctx); err != nil {
		return err
	}
	if o.Asset = o.Currency; named != nil {
		o.Asset = *named
	}
	return r.checkPoint(ctx)
}

// checkPoint asks the ledger that issues the asset, but only if some amount has a decimal mark.
func (r *batchRun) checkPoint(ctx context.Context) error {
	if r.pointRow == 0 {
		return nil
	}
	issuing := r.ledger.Domain().Ledger
	if r.order.Asset != r.order.Currency {
		line, err := ask(ctx, r.p, chain.ProviderName, transfer.LineQuery, transfer.LineRequest{Ledger: r.order.Asset})
		if err != nil {
			return err
		}
		issuing = line.Value.Heir
	}
	currency, err := ask(ctx, r.p, fmt.Sprint(issuing), app.OwnCurrency, struct{}{})
	switch {
	case err != nil:
		return fmt.Errorf("%s: row %d has a decimal mark, and the currency's decimals are unknown, so write digits alone: %w", r.path, r.pointRow, err)
	case currency.Value.Issue != nil && currency.Value.Issue.Decimals > 0:
		return fmt.Errorf("%s: row %d: %w", r.path, r.pointRow, grants.ErrPoint)
	}
	return nil
}

func (r *batchRun) readPayments() ([]payouts.Payment, error) {
	file, err := os.Open(r.path)
	if err != nil {
		return nil, fmt.Errorf("--batch: %w", err)
	}
	// A key's name may repeat in every row, and each look-up reads a file.
	resolved := map[string]chain.Address{}
	rows, err := grants.ReadRows(file, func(text string) (account chain.Address, err error) {
		if account = resolved[text]; account.IsZero() {
			account, err = r.p.Home.Account(text)
			resolved[text] = account
		}
		return account, err
	})
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", r.path, err)
	}
	if len(rows) > payouts.MostPayments {
		return nil, fmt.Errorf("%s has %d rows, over the limit of %d; split it", r.path, len(rows), payouts.MostPayments)
	}
	payments := make([]payouts.Payment, len(rows))
	for i, row := range rows {
		if row.Amount == 0 {
			return nil, fmt.Errorf("%s: row %d: the amount is 0; remove that row", r.path, row.Number)
		}
		if other := slices.IndexFunc(row.Memos, func(memo string) bool { return memo != r.draft.Memo }); other >= 0 {
			return nil, fmt.Errorf("%s: row %d has the memo %s, but every payment of a batch has that of --memo, which guards against paying it twice; "+
				"remove that column, or pay the rows of each memo from a file of their own with --memo", r.path, row.Number, chain.Quote(row.Memos[other], 40))
		}
		if row.HasPoint {
			r.pointRow = cmp.Or(r.pointRow, row.Number)
		}
		payments[i] = payouts.Payment{Row: row.Number, To: row.Account, Amount: row.Amount}
	}
	return payments, nil
}

func (r *batchRun) payRest(ctx context.Context, c *client.Client) error {
	if len(r.batch.Unpaid()) == 0 {
		return nil
	}
	if err := r.batch.CheckOverlap(ctx, c, r.ledger); err != nil {
		return err
	}
	if err := r.batch.CheckLedger(ctx, r.ledger, r.search, func(reached chain.Time) {
		r.p.Progress("No row may be paid twice, so %v is being searched for earlier payments, now up to %v. --search-since shortens that.", r.ledger, reached)
	}); err != nil {
		return err
	}
	// The search may have found that another home's transactions have paid the last rows.
	unpaid := r.batch.Unpaid()
	if len(unpaid) == 0 {
		return nil
	}
	status, err := r.ledger.PricedStatus(ctx)
	if err != nil {
		return err
	}
	if err := r.chooseOperation(ctx); err != nil {
		return err
	}
	if err := payouts.CheckClock(status, time.Now().Add(r.draft.Lifetime)); err != nil {
		return err
	}
	if !r.command.Flags().Changed("max-fee") {
		r.draft.MaxFee = status.MaxFee([]chain.Operation{r.pay(chain.Address{}, chain.MaxAmount)})
	}
	if err := r.checkFunds(ctx, unpaid, status.Terms.Fee); err != nil {
		return err
	}
	if err := r.checkBans(ctx); err != nil {
		return err
	}
	checked := r.operationOfRows(ctx)
	guardOf := r.batch.UseWindows(r.draft.Lifetime)
	if r.draft.Lifetime < client.DefaultLifetime {
		r.p.Progress("A batch's transactions expire at a whole minute, so with this --expires-in they are signed only in the last %v of each.", r.draft.Lifetime)
	}
	return r.batch.Pay(ctx, r.ledger, func(payment *payouts.Payment) (*chain.Tx, error) {
		pay := r.pay(payment.To, payment.Amount)
		if _, err := checked.Decode(pay.Body); err != nil {
			r.p.Progress("Row %d is not sent: %v.", payment.Row, err)
			return nil, payouts.ErrInvalidRow
		}
		guard := guardOf(payment)
		r.draft.Operations, r.draft.Expiry, r.draft.Salt = []chain.Operation{pay}, guard.Expiry, &guard.Salt
		return client.SignWith(ctx, r.ledger.Domain(), r.key.keys[0], r.draft)
	}, func() {
		if report := r.report(0); report.Paid < report.Rows {
			r.p.Progress("%s of %s rows are paid.", console.Amount(uint64(report.Paid)), console.Amount(uint64(report.Rows)))
		}
	})
}

// chooseOperation goes by the asset, and not by how the flags spell it, since two homes must sign the same transaction for a row.
// A ledger that has no `pay` leaves them only the other operation.
func (r *batchRun) chooseOperation(ctx context.Context) error {
	if r.order.Asset == r.order.Currency {
		switch err := r.p.checkBuiltIn(ctx, r.ledger, payOwn(chain.Address{}, 1)); {
		case err == nil:
			r.pay = payOwn
			return nil
		case !errors.Is(err, errOtherForm):
			return err
		}
	}
	return r.p.checkBuiltIn(ctx, r.ledger, r.pay(chain.Address{}, 1))
}

// operationOfRows returns the ledger's own code for a row's operation, or else the built-in one. A builder's may refuse more.
func (r *batchRun) operationOfRows(ctx context.Context) app.AnyOperation {
	kind := r.pay(chain.Address{}, 1).Kind
	if own, _ := r.p.applicationOf(ctx, r.ledger, (*client.Ledger).DescribeUnverified); own != nil && own.Operation(kind) != nil {
		return own.Operation(kind)
	}
	return payments.Application.Operation(kind)
}

// checkFunds refuses to begin what the sender cannot finish.
func (r *batchRun) checkFunds(ctx context.Context, unpaid []*payouts.Payment, fee uint64) error {
	if r.draft.MaxFee < fee {
		return fmt.Errorf("the ledger's fee is %d, so raise --max-fee", fee)
	}
	type purse struct {
		name    string
		account chain.Address
		asset   chain.Asset
	}
	rows, fees := purse{r.from, r.order.From, r.order.Asset}, purse{cmp.Or(r.payer, r.from), cmp.Or(r.draft.Payer, r.order.From), r.order.Currency}
	credit, err := client.Query(ctx, r.ledger, app.FeeCredit, app.BalanceRequest{Account: fees.account})
	if err != nil {
		return err
	}
	allFees := min(fee, chain.MaxAmount/uint64(len(unpaid))+1) * uint64(len(unpaid))
	needed := map[purse]uint64{fees: allFees - min(allFees, credit.Value)}
	for _, payment := range unpaid {
		needed[rows] += payment.Amount
	}
	for _, p := range slices.Compact([]purse{rows, fees}) {
		var name string
		if p.asset != r.order.Currency {
			name = r.asset
		}
		held, err := transfers.Balance(ctx, r.ledger, p.account, p.asset)
		if err != nil {
			return err
		}
		if held.Value < needed[p] {
			return fmt.Errorf("the unpaid rows need %s with their fees, and %s holds %s, so fund it first",
				describeFunds(needed[p], name), p.name, console.Amount(held.Value))
		}
	}
	return nil
}

// checkBans refuses to spend a fee on every row of a batch that the issuer would fail whole.
func (r *batchRun) checkBans(ctx context.Context) error {
	if r.order.Asset == chain.ProviderID {
		return nil
	}
	bans, err := client.Query(ctx, r.ledger, app.Bans, app.Ban{Asset: r.order.Asset, Account: r.order.From})
	switch {
	case err != nil:
		return err
	case bans.Value.Paused:
		return errors.New("the issuer has paused the currency")
	case slices.Contains(bans.Value.Frozen, r.order.From):
		return fmt.Errorf("the issuer has frozen %s", r.from)
	}
	return nil
}

func (r *batchRun) orFirstFailure(err error) error {
	if err != nil {
		return err
	}
	first := r.batch.Unpaid()[0]
	if first.Refusal != nil {
		return fmt.Errorf("row %d: %w", first.Row, first.Refusal)
	}
	return fmt.Errorf("row %d has %s", first.Row, describeOutcome(first.Outcome))
}

func describeOutcome(o payouts.Outcome) string {
	if o.Status == api.StatusFailed {
		return fmt.Sprintf("failed (%s)", o.Failure)
	}
	return o.Status
}

func (r *batchRun) report(paidBefore int) batchReport {
	report := batchReport{Ledger: r.ledger.Name(), LedgerID: r.ledger.Domain().Ledger, Rows: len(r.batch.Payments), PaidBefore: paidBefore, Payments: r.batch.Outcomes()}
	for _, payment := range report.Payments {
		if payment.IsPaid() {
			report.Paid, report.Amount = report.Paid+1, report.Amount+payment.Amount
		}
	}
	return report
}

func (r *batchRun) describe(w io.Writer, report batchReport) {
	if report.PaidBefore == report.Rows {
		fmt.Fprintf(w, "Every row of %s was paid before, so nothing was paid now. To make the same payments once more, give another --memo.\n", r.path)
		return
	}
	fmt.Fprintf(w, "%s of %s rows are paid and verified: %s from %s on %s.\n",
		console.Amount(uint64(report.Paid)), console.Amount(uint64(report.Rows)), describeFunds(report.Amount, r.asset), r.from, report.Ledger)
	for _, payment := range r.batch.Unpaid() {
		if payment.Status == api.StatusFailed || payment.Status == api.StatusExpired {
			fmt.Fprintf(w, "Row %d has %s.\n", payment.Row, describeOutcome(payment.Outcome))
		}
	}
}
