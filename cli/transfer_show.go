package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/host/console"
)

// A transferReport is a transfer, with names for its ids, and where it stands.
type transferReport struct {
	transfers.Progress
	ID         chain.TxID     `json:"id"`
	Ledger     string         `json:"ledger"`
	LedgerID   chain.LedgerID `json:"ledger_id"`
	ToLedger   string         `json:"to_ledger"`
	ToLedgerID chain.LedgerID `json:"to_ledger_id"`
	Number     uint64         `json:"number"`
	From       chain.Address  `json:"from"`
	To         chain.Address  `json:"to"`
	Asset      string         `json:"asset"`
	AssetID    chain.Asset    `json:"asset_id"`
	Amount     uint64         `json:"amount"`
	Memo       string         `json:"memo,omitempty"`
	origin     chain.Asset
}

type tracker func(context.Context, *client.Client, *client.Ledger, chain.Transfer) (transfers.Progress, error)

// trackTransfers reports on each transfer that a transaction started, of which there is at least one.
func (p *program) trackTransfers(ctx context.Context, receipt *client.Receipt, track tracker) (reports []transferReport, _ error) {
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	ledger, err := c.LedgerByID(ctx, receipt.Header.Ledger)
	if err != nil {
		return nil, err
	}
	for _, t := range transfers.SentBy(receipt) {
		progress, err := track(ctx, c, ledger, t)
		if errors.Is(err, transfers.ErrNeverLeft) {
			return nil, fmt.Errorf("%w; send it again from the successor, which `harbor consumer show %d` names", err, receipt.Header.Ledger)
		} else if err != nil {
			return nil, err
		}
		reports = append(reports, transferReport{
			Progress: progress, ID: receipt.ID, Ledger: receipt.Ledger, LedgerID: receipt.Header.Ledger,
			ToLedger: p.lineName(ctx, t.Destination), ToLedgerID: t.Destination, Number: t.Number, From: t.From, To: t.To,
			Asset: p.lineName(ctx, t.Asset), AssetID: t.Asset, Amount: t.Amount, Memo: t.Memo, origin: t.Origin,
		})
	}
	if len(reports) == 0 {
		return nil, fmt.Errorf("transaction %v sent nothing to another ledger; see `harbor tx show`", receipt.ID)
	}
	return reports, nil
}

func (p *program) transferShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show ID",
		Short:   "Show whether a transfer is in flight, delivered or returned",
		Long:    "Show where a transfer stands, given the id and the ledger of the transaction that sent it.\nDelivered and returned are proven and final.",
		Example: "  harbor transfer show $ID --ledger quill",
		Args:    console.Arguments("ID"),
	}
	name := ledgerFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		receipt, err := p.receiptOf(ctx, *name, args[0])
		if err != nil {
			return err
		}
		reports, err := p.trackTransfers(ctx, receipt, transfers.Track)
		if err != nil {
			return err
		}
		return p.Print(struct {
			transferReport
			// Others are those after the first, if the transaction sent several.
			Others []transferReport `json:"others,omitempty"`
		}{reports[0], reports[1:]}, func(w io.Writer) {
			for _, report := range reports {
				report.describe(w, p.addressBook())
			}
		})
	}
	return command
}

func (p *program) receiptOf(ctx context.Context, ledgerName, idText string) (*client.Receipt, error) {
	id, err := api.ParseTxID(idText)
	if err != nil {
		return nil, fmt.Errorf("%w; copy the id from a receipt", err)
	}
	ledger, err := p.ledger(ctx, ledgerName)
	if err != nil {
		return nil, err
	}
	found, err := p.transaction(ctx, ledger, id, 0)
	switch {
	case err != nil:
		return nil, err
	case len(found.unchecked) > 0:
		return nil, fmt.Errorf("transaction %v is %s on %v, but %s", id, found.Status, ledger, found.caveat())
	case found.Status == api.StatusExpired:
		return nil, fmt.Errorf("transaction %v has expired on %v, so no transfer has left it; check --ledger", id, ledger)
	case found.Status == client.StatusVoid:
		return nil, fmt.Errorf("no transfer has left %v with transaction %v: %w", ledger, id, client.ErrVoid)
	case found.Receipt == nil:
		return nil, fmt.Errorf("transaction %v is %s on %v, which is not final, so do not send the funds afresh; check --ledger, and see `harbor tx show`", id, found.Status, ledger)
	case found.Undone != nil:
		return nil, fmt.Errorf("%w: %w; send it again from the successor, which `harbor consumer show %d` names", transfers.ErrNeverLeft, found.Undone, ledger.Domain().Ledger)
	case !found.Receipt.Succeeded():
		return nil, explainFailure(found.Receipt)
	}
	return found.Receipt, nil
}

func (r *transferReport) describe(w io.Writer, book addressBook) {
	fmt.Fprintf(w, "%s from %s on %s to %s on %s: %s.\n", describeFunds(r.Amount, r.Asset), book.name(r.From), r.Ledger, book.name(r.To), r.ToLedger,
		strings.ReplaceAll(r.Status, "_", " "))
	if r.Refusal != "" {
		fmt.Fprintf(w, "It was refused (%s): %s.\n", r.Refusal, r.describeRefusal())
	}
	if r.Status == transfers.Unknown {
		fmt.Fprintf(w, "No node of %s says whether it has arrived. Ask again, and do not send the funds afresh.\n", r.ToLedger)
		return
	}
	if r.Successor {
		fmt.Fprintln(w, "A ledger on its way is retired, so it waits for that ledger's successor.")
	} else if r.WaitingFor != "" {
		fmt.Fprintf(w, "It waits for %s to take it. If that lasts more than seconds, see `harbor status`.\n", r.WaitingFor)
	}
}

func (r *transferReport) describeRefusal() string {
	if r.Refusal == app.FailureCode(app.ErrTabFull) {
		return fmt.Sprintf("%s has used up its free room for new balances on %s; to buy more, pay %s's own currency to %v there",
			r.Ledger, r.ToLedger, r.ToLedger, chain.TabAccount(r.origin))
	}
	return describeRefusal(r.Refusal)
}

func describeRefusal(code string) string {
	for _, failure := range []*app.Failure{app.ErrNoKey, app.ErrFrozen, app.ErrPaused, app.ErrNotAllowedThere} {
		if code == app.FailureCode(failure) {
			return failureAdvice[failure]
		}
	}
	switch code {
	case app.FailureCode(transfer.ErrNoSuchLedger):
		return "the destination is not running; see `harbor status`"
	case app.FailureCode(transfer.ErrQueueFull):
		return "too many transfers wait for the destination; try again later"
	case app.FailureCode(transfer.ErrOverdrawn):
		return "the sending ledger does not hold that much by the provider's books; tell its builder"
	case app.FailureCode(transfer.ErrFirstRules):
		return "the destination is on the first version of Harbor's rules, which has no transfers; try again once its validators have upgraded"
	case app.FailureCode(app.ErrNumberUsed):
		return "the sending ledger's operators gave up a block that held another transfer with its number; send it again"
	case app.FailureCode(app.ErrCannotFreeze):
		return "the destination is on a version of Harbor's rules that has no freezes, until its validators upgrade"
	case app.FailureCode(app.ErrStateFull):
		return "the destination has no room for a new balance; its validators can raise its state limit"
	}
	return "the destination's application says " + strings.ReplaceAll(code, "_", " ")
}
