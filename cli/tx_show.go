package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
	"harbor/internal/node/queryprocess"
)

// A txReport is where a transaction stands and, once it is saved, what it said and did.
type txReport struct {
	ID         chain.TxID      `json:"id"`
	Ledger     string          `json:"ledger"`
	LedgerID   chain.LedgerID  `json:"ledger_id"`
	Status     string          `json:"status"`
	Expiry     chain.Time      `json:"expiry"`
	Height     uint64          `json:"height,omitempty"`
	Failure    string          `json:"failure,omitempty"`
	Sender     chain.Address   `json:"sender,omitzero"`
	Payer      *chain.Address  `json:"payer,omitempty"`
	Proposal   uint64          `json:"proposal,omitempty"`
	Memo       string          `json:"memo,omitempty"`
	Operations []operationText `json:"operations,omitempty"`
	Receipt    *client.Receipt `json:"receipt,omitempty"`
	// RetiredAt is set if the status is unknown because the ledger has ended. The transaction is then
	// in no block up to AbsentThrough.
	RetiredAt     chain.Time `json:"retired_at,omitzero"`
	AbsentThrough uint64     `json:"absent_through,omitempty"`
	// UndoneBy is the successor that lacks its block.
	UndoneBy chain.LedgerID `json:"undone_by,omitempty"`
	// Unchecked are the other ledgers that could not say whether they hold it.
	Unchecked []chain.LedgerID `json:"unchecked_ledger_ids,omitempty"`
}

type operationText struct {
	Kind      string          `json:"kind"`
	Arguments json.RawMessage `json:"arguments"`
}

func (p *program) txShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show ID",
		Short: "Show whether a transaction succeeded, failed, is pending or has expired",
		Long: `Show where a transaction stands. Succeeded, failed and expired are proven and final.
Undone means that a successor took over from an earlier block, and lacks what it did.
Void means that validators ended the ledger without it, and no node shows whether a block that they gave up held it.
Unchecked means that it succeeded, but the ledger has stopped and the provider cannot be asked about that.
After pending or unknown it may still be saved, so do not sign it afresh yet.
On a retired ledger, unknown comes at once, with the last block that is proven not to hold it.`,
		Example: "  harbor tx show $ID --ledger quill",
		Args:    console.Arguments("ID"),
	}
	name := ledgerFlag(command)
	wait := command.Flags().Duration("wait", 0, "how long to wait for a final status, at most 30s")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		id, err := api.ParseTxID(args[0])
		if err != nil {
			return fmt.Errorf("%w; copy the id from a receipt", err)
		}
		ledger, err := p.ledger(ctx, *name)
		if err != nil {
			return err
		}
		found, err := p.transaction(ctx, ledger, id, max(*wait, 0))
		if err != nil {
			return err
		}
		report := txReport{ID: id, Ledger: ledger.Name(), LedgerID: ledger.Domain().Ledger, Status: found.Status, Expiry: id.Expiry(), Receipt: found.Receipt, Unchecked: found.unchecked}
		if len(found.unchecked) > 0 {
			// A script's log should show this too.
			fmt.Fprintf(p.Err, "The transaction is not on %v, but %s.\n", ledger, found.caveat())
		}
		if found.Retired != nil {
			report.RetiredAt, report.AbsentThrough = found.Retired.At, found.Retired.Searched
		}
		if found.Undone != nil {
			report.UndoneBy = found.Undone.Successor.ID
			fmt.Fprintf(p.Err, "The transaction is saved, but %v.\n", found.Undone)
		}
		if found.Status == client.StatusUnchecked {
			fmt.Fprintf(p.Err, "The transaction is saved, but %v. Ask again once the provider answers, and do not sign it afresh.\n", client.ErrUnchecked)
		}
		if found.Receipt != nil {
			report.Height, report.Failure = found.Receipt.Height, found.Receipt.Failure
			report.Sender, report.Payer, report.Proposal, report.Memo = found.Tx.Sender, found.Tx.Payer, found.Tx.Proposal, found.Tx.Memo
			report.Operations = p.showOperations(ctx, ledger, found.Tx.Operations, found.Receipt.Time)
		}
		return p.Print(report, func(w io.Writer) { report.describe(w, p.addressBook()) })
	}
	return command
}

// showOperations decodes the arguments of operations, and warns of those that the application fails on.
func (p *program) showOperations(ctx context.Context, ledger *client.Ledger, operations []chain.Operation, savedAt chain.Time) (texts []operationText) {
	// Without the application's code the arguments are null, rather than a node's word.
	application, _ := p.applicationOf(ctx, ledger, (*client.Ledger).DescribeUnverified)
	// The sender chose what a builder's marshalers are given, and they may recurse or loop on it.
	marshalers, deadline := queryprocess.NewPool(slog.New(slog.DiscardHandler)), time.Now().Add(client.DefaultPatience)
	for _, operation := range operations {
		text := operationText{Kind: operation.Kind}
		if application != nil && application.Operation(operation.Kind) != nil {
			if isSame, _ := ledger.StillReads(ctx, operation.Kind, savedAt); !isSame {
				fmt.Fprintf(p.Err, "The arguments of %q are left out, since an earlier version of the application may have run it.\n", operation.Kind)
			} else if text.Arguments = marshalers.Arguments(application, operation, deadline); text.Arguments == nil {
				fmt.Fprintf(p.Err, "The arguments of %q are left out, since the application's code failed on them or did not show them within %v.\n", operation.Kind, client.DefaultPatience)
			}
		}
		texts = append(texts, text)
	}
	return texts
}

func (r *txReport) describe(w io.Writer, book addressBook) {
	console.Row(w, "Status", r.Status)
	if r.Receipt == nil {
		console.Row(w, "Ledger", r.Ledger+"; if it was signed for another, ask that one")
		console.Row(w, "Expiry", r.Expiry)
		if r.RetiredAt != 0 {
			console.Row(w, "Retired", fmt.Sprintf("%v, so no block will decide it", r.RetiredAt))
			console.Row(w, "Searched", fmt.Sprintf("it is in no block up to %d, the last that the nodes gave; too few validators have signed that none followed", r.AbsentThrough))
			console.Row(w, "Next step", retiredAdvice+", such as one exported at that height")
		}
		return
	}
	if r.Failure != "" {
		console.Row(w, "Failure", r.Failure)
	}
	if r.Failure == app.FailureCode(app.ErrAlreadyDone) {
		console.Row(w, "Next step", "none, since "+failureAdvice[app.ErrAlreadyDone])
	}
	console.Row(w, "Block", fmt.Sprintf("%d of %s, at %v", r.Height, r.Ledger, r.Receipt.Time))
	console.Row(w, "Sender", book.name(r.Sender))
	if r.Payer != nil {
		console.Row(w, "Payer", book.name(*r.Payer))
	}
	if r.Proposal != 0 {
		console.Row(w, "Proposal", r.Proposal)
	}
	if r.Memo != "" {
		console.Row(w, "Memo", r.Memo)
	}
	for _, operation := range r.Operations {
		console.Row(w, "Operation", operation.Kind+" "+string(operation.Arguments))
	}
	for _, event := range r.Receipt.Events {
		console.Row(w, "Event", describeEvent(event, book))
	}
}
