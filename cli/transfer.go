package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/provider"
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
		return fmt.Errorf("the transfer was returned (%s): %s", reports[0].Refusal, reports[0].describeRefusal())
	}
	return nil
}
