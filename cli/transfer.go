package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	destination := requiredFlag(command, "to-ledger", "the `name` or id of the ledger to send to")
	to := requiredFlag(command, "to", "the `account` to pay there: a key's name or an address")
	amount := amountFlag(command, "amount", "how much to send")
	wait := command.Flags().Bool("wait", false, "also wait for the delivery, and fail if the transfer is returned")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		ctx, remittance := command.Context(), app.Remittance{Amount: *amount, Memo: s.draft.Memo}
		if remittance.To, err = p.Home.Account(*to); err != nil {
			return err
		}
		address := s.address
		if s.signOnly && p.isOffline(ctx) {
			address = s.addressOffline
		}
		if err := address(ctx, &remittance, *ledger, *destination, *asset); err != nil {
			return err
		}
		receipt, err := s.submit(ctx, *ledger, app.SendTransfer.With(remittance))
		if receipt == nil {
			return err
		}
		stall := p.stallOf(ctx, remittance.Ledger)
		what := fmt.Sprintf("%s from %s to %s on %s", describeFunds(*amount, *asset), s.from, *to, *destination)
		switch {
		case stall == "":
		case *wait:
			p.Progress("%s", stall)
		case p.JSON:
			// A receipt has no room for what it cannot prove.
			fmt.Fprintln(p.Err, stall)
		default:
			what += ", but " + strings.TrimSuffix(stall, ".")
		}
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

// address fills in the ids of a remittance, and refuses one that would only come back.
func (s *sending) address(ctx context.Context, r *app.Remittance, from, to, asset string) error {
	if err := r.Check(); err != nil {
		return err
	}
	origin, err := s.p.lineOf(ctx, from)
	if err != nil {
		return err
	}
	line, err := s.p.lineOf(ctx, to)
	switch {
	case err != nil:
		return fmt.Errorf("--to-ledger: %w", err)
	case line.Currency == origin.Currency:
		return fmt.Errorf("the funds are on %s already; use `harbor pay`", line.Name)
	case line.State != provider.StateRunning:
		return fmt.Errorf("%s is %s, so it takes no transfers; `harbor status` lists the ledgers that run", line.Name, line.State)
	case to != line.Name && chain.CheckName(to) == nil:
		// An id, as in a deposit, means the line. A name that is out of date may be a slip.
		return fmt.Errorf("%s is retired, so it takes no transfers; its successor does, with --to-ledger %d", to, line.Heir)
	}
	if r.Ledger, r.Asset = line.Heir, origin.Currency; asset != "" {
		r.Asset, err = s.p.asset(ctx, asset)
	}
	return err
}

func (p *program) isOffline(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, offlineAfter)
	defer cancel()
	_, err := p.ledgerRecord(ctx, chain.ProviderName)
	return err != nil
}

// addressOffline is address without the provider. A transfer to a ledger that has retired since goes to its successor, or comes back.
func (s *sending) addressOffline(ctx context.Context, r *app.Remittance, from, to, asset string) error {
	request, err := provider.ParseLedger(to)
	if err != nil {
		return err
	}
	if request.Name != "" && request.Name != chain.ProviderName {
		c, err := s.p.Connect()
		if err == nil {
			// This proves whose name it is, and the profile learns that.
			_, err = c.Asset(ctx, to)
		}
		if err != nil {
			return s.p.explainUnproven("--to-ledger", to, err)
		}
	}
	destination, currency, isKnown := s.p.remembered(request)
	if !isKnown {
		return fmt.Errorf("no node answers, and this home does not know ledger %s; join again with a fresh file from `harbor network export`", to)
	}
	origin, err := s.p.ledger(ctx, from)
	if err != nil {
		return err
	}
	if r.Asset, err = s.p.asset(ctx, byID(origin.Domain().Ledger)); err != nil {
		return err
	}
	if r.Asset == currency {
		return fmt.Errorf("the funds are on %s already; use `harbor pay`", to)
	}
	if r.Ledger = destination; asset != "" && asset != from {
		if r.Asset, err = s.p.asset(ctx, asset); err != nil {
			return err
		}
	}
	return r.Check()
}

// stallOf says why a transfer to a ledger will wait, or nothing if that ledger is making blocks.
func (p *program) stallOf(ctx context.Context, id chain.LedgerID) string {
	if p.Node != "" {
		return ""
	}
	ledger, err := p.ledger(ctx, byID(id))
	if err != nil {
		return ""
	}
	live := inspect(ctx, ledger)
	if live.State != api.StateStalled && live.State != api.StateHalted {
		return ""
	}
	return fmt.Sprintf("%s has %s, so the transfer waits until it resumes, and cannot be called back. Do not send it again.", live.Name, live.State)
}

func (p *program) awaitDelivery(ctx context.Context, receipt *client.Receipt) error {
	patient, cancel := context.WithTimeout(ctx, deliveryWithin)
	defer cancel()
	reports, err := p.trackTransfers(patient, receipt, transfers.Await)
	switch {
	case errors.Is(err, transfers.ErrNeverLeft):
		return err
	case err != nil:
		return fmt.Errorf("the transfer was sent, but is not known to have arrived (%w); do not send it again, and see `harbor transfer show %v --ledger %d`", err, receipt.ID, receipt.Header.Ledger)
	case reports[0].Status == transfers.Returned:
		return fmt.Errorf("the transfer was returned (%s): %s", reports[0].Refusal, describeRefusal(reports[0].Refusal))
	}
	return nil
}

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
			Asset: p.lineName(ctx, t.Asset), AssetID: t.Asset, Amount: t.Amount, Memo: t.Memo,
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
	case app.FailureCode(app.ErrCannotFreeze):
		return "the destination is on a version of Harbor's rules that has no freezes, until its validators upgrade"
	case app.FailureCode(app.ErrStateFull):
		return "the destination has no room for a new balance; its validators can raise its state limit"
	}
	return "the destination's application says " + strings.ReplaceAll(code, "_", " ")
}
