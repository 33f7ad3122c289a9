package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/host/console"
)

// deliveryWithin is how long --wait waits. A transfer takes seconds unless a ledger on its way has stopped.
const deliveryWithin = 2 * time.Minute

func (p *program) transferCommand() *cobra.Command {
	return console.Group("transfer", "Send funds to another ledger, and follow them", p.transferSendCommand(), p.transferShowCommand())
}

func assetFlag(command *cobra.Command) *string {
	return command.Flags().String("asset", "", "the currency, by the `name` of the ledger that issued it (default the ledger's own)")
}

// lineOf returns the provider's books of the newest ledger of a name.
func (p *program) lineOf(ctx context.Context, name string) (transfers.Line, error) {
	record, err := p.ledgerRecord(ctx, name)
	if err != nil {
		return transfers.Line{}, err
	}
	return askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: record.ID})
}

// asset returns the currency of the ledger that --asset names. Its number serves once the name has passed to another.
func (p *program) asset(ctx context.Context, name string) (chain.Asset, error) {
	if number, err := strconv.ParseUint(name, 10, 32); err == nil {
		return chain.Asset(number), nil
	}
	line, err := p.lineOf(ctx, name)
	if err != nil {
		err = fmt.Errorf("--asset: %w", err)
	}
	return line.Currency, err
}

func (p *program) transferSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send",
		Short: "Send funds to an account on another ledger",
		Long: `Send funds to an account on another ledger. They leave at once, and are either delivered or
returned, exactly once. The memo travels with them, and may have 64 bytes.`,
		Example: `  harbor transfer send --ledger quill --to-ledger tessel --from alice --to bob --amount 25
  harbor transfer send --ledger tessel --to-ledger quill --asset quill --from bob --to bob --amount 5 --wait`,
	}
	s, ledger, asset := p.sending(command), ledgerFlag(command), assetFlag(command)
	destination := requiredFlag(command, "to-ledger", "the `name` of the ledger to send to")
	to := requiredFlag(command, "to", "the `account` to pay there: a key's name or an address")
	amount := amountFlag(command, "amount", "how much to send")
	wait := command.Flags().Bool("wait", false, "also wait for the delivery, and fail if the transfer is returned")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		ctx, remittance := command.Context(), app.Remittance{Amount: *amount, Memo: s.draft.Memo}
		if remittance.To, err = p.Home.Account(*to); err != nil {
			return err
		}
		if err := p.address(ctx, &remittance, *ledger, *destination, *asset); err != nil {
			return err
		}
		receipt, err := s.submit(ctx, *ledger, app.SendTransfer.With(remittance))
		if receipt == nil {
			return err
		}
		what := fmt.Sprintf("%s from %s to %s on %s", describeFunds(*amount, *asset), s.from, *to, *destination)
		if !*wait {
			return p.printReceipt(receipt, fmt.Sprintf("Sent %s. `harbor transfer show` follows it", what))
		}
		if err := p.awaitDelivery(ctx, receipt); err != nil {
			// A script still needs the receipt, since the funds did leave.
			if p.JSON {
				err = errors.Join(err, p.Print(receipt, nil))
			}
			return err
		}
		return p.printReceipt(receipt, "Delivered "+what)
	}
	return command
}

func describeFunds(amount uint64, asset string) string {
	if asset != "" && chain.CheckName(asset) != nil {
		asset = "of asset " + asset
	}
	return strings.TrimSpace(console.Amount(amount) + " " + asset)
}

// address fills in the ids of a remittance, and refuses one that would only come back.
func (p *program) address(ctx context.Context, r *app.Remittance, from, to, asset string) error {
	if err := r.Check(); err != nil {
		return err
	}
	if from == to {
		return fmt.Errorf("the funds are on %s already; use `harbor pay`", to)
	}
	record, err := p.ledgerRecord(ctx, to)
	switch {
	case err != nil:
		return fmt.Errorf("--to-ledger: %w", err)
	case record.State != provider.StateRunning:
		return fmt.Errorf("%s is %s, so it takes no transfers; `harbor status` lists the ledgers that run", to, record.State)
	}
	if r.Ledger = record.ID; asset == "" {
		asset = from
	}
	r.Asset, err = p.asset(ctx, asset)
	return err
}

func (p *program) awaitDelivery(ctx context.Context, receipt *client.Receipt) error {
	patient, cancel := context.WithTimeout(ctx, deliveryWithin)
	defer cancel()
	reports, err := p.trackTransfers(patient, receipt, transfers.Await)
	switch {
	case err != nil:
		return fmt.Errorf("the transfer was sent, but is not known to have arrived (%w); do not send it again, and see `harbor transfer show %v --ledger %s`", err, receipt.ID, receipt.Ledger)
	case reports[0].Status == transfers.Returned:
		return fmt.Errorf("the transfer was returned (%s): %s", reports[0].Refusal, describeRefusal(reports[0].Refusal))
	}
	return nil
}

// A transferReport is a transfer, with names for its ids, and where it stands.
type transferReport struct {
	transfers.Progress
	ID       chain.TxID    `json:"id"`
	Ledger   string        `json:"ledger"`
	ToLedger string        `json:"to_ledger"`
	Number   uint64        `json:"number"`
	From     chain.Address `json:"from"`
	To       chain.Address `json:"to"`
	Asset    string        `json:"asset"`
	Amount   uint64        `json:"amount"`
	Memo     string        `json:"memo,omitempty"`
}

type tracker func(context.Context, *client.Client, *client.Ledger, chain.Transfer) (transfers.Progress, error)

// trackTransfers reports on each transfer that a transaction started, of which there is at least one.
func (p *program) trackTransfers(ctx context.Context, receipt *client.Receipt, track tracker) (reports []transferReport, _ error) {
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	ledger, err := p.ledger(ctx, receipt.Ledger)
	if err != nil {
		return nil, err
	}
	for _, t := range transfers.SentBy(receipt) {
		progress, err := track(ctx, c, ledger, t)
		if err != nil {
			return nil, err
		}
		reports = append(reports, transferReport{
			progress, receipt.ID, receipt.Ledger, p.lineName(ctx, t.Destination), t.Number, t.From, t.To, p.lineName(ctx, t.Asset), t.Amount, t.Memo,
		})
	}
	if len(reports) == 0 {
		return nil, fmt.Errorf("transaction %v sent nothing to another ledger; see `harbor tx show`", receipt.ID)
	}
	return reports, nil
}

// lineName returns the name that the line of a ledger has now. If that has passed to a ledger of another
// line, which must not pass for it, it returns the number.
func (p *program) lineName(ctx context.Context, id chain.LedgerID) string {
	if line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: id}); err == nil && !line.NameLost {
		return line.Name
	}
	return strconv.FormatUint(uint64(id), 10)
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
	found, err := ledger.Transaction(ctx, id, 0)
	switch {
	case err != nil:
		return nil, err
	case found.Receipt == nil:
		return nil, fmt.Errorf("transaction %v is %s on %s, so no transfer has left; check --ledger, and see `harbor tx show`", id, found.Status, ledgerName)
	case !found.Receipt.Succeeded():
		return nil, explainFailure(found.Receipt)
	}
	return found.Receipt, nil
}

func (r *transferReport) describe(w io.Writer, book addressBook) {
	fmt.Fprintf(w, "%s from %s on %s to %s on %s: %s.\n", describeFunds(r.Amount, r.Asset), book.name(r.From), r.Ledger, book.name(r.To), r.ToLedger,
		strings.ReplaceAll(r.Status, "_", " "))
	if r.Refusal != "" {
		fmt.Fprintf(w, "It was refused (%s): %s.\n", r.Refusal, describeRefusal(r.Refusal))
	}
	if r.Successor {
		fmt.Fprintln(w, "A ledger on its way is retired, so it waits for that ledger's successor.")
	} else if r.WaitingFor != "" {
		fmt.Fprintf(w, "It waits for %s to take it. If that lasts more than seconds, see `harbor status`.\n", r.WaitingFor)
	}
}

func describeRefusal(code string) string {
	switch code {
	case app.FailureCode(transfer.ErrNoSuchLedger):
		return "the destination is not running; see `harbor status`"
	case app.FailureCode(transfer.ErrQueueFull):
		return "too many transfers wait for the destination; try again later"
	case app.FailureCode(transfer.ErrOverdrawn):
		return "the sending ledger does not hold that much by the provider's books; tell its builder"
	case app.FailureCode(app.ErrStateFull):
		return "the destination has no room for a new balance; its validators can raise its state limit"
	}
	return "the destination's application says " + strings.ReplaceAll(code, "_", " ")
}
