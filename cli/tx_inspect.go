package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/app/schema"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/host/console"
	"harbor/internal/node/queryprocess"
)

// An inspection is all that a signed file says.
type inspection struct {
	ID         chain.TxID         `json:"id"`
	Ledger     string             `json:"ledger"`
	LedgerID   chain.LedgerID     `json:"ledger_id"`
	Sender     chain.Address      `json:"sender"`
	Keys       []chain.Address    `json:"signed_by"`
	Payer      *chain.Address     `json:"payer,omitempty"`
	PayerKeys  []chain.Address    `json:"payer_signed_by,omitempty"`
	Proposal   uint64             `json:"proposal,omitempty"`
	ValidFrom  chain.Time         `json:"valid_from"`
	Expiry     chain.Time         `json:"expiry"`
	MaxFee     uint64             `json:"max_fee"`
	After      *chain.TxID        `json:"after,omitempty"`
	Memo       string             `json:"memo,omitempty"`
	Operations []decodedOperation `json:"operations"`
}

// A decodedOperation has no Arguments if its Body could not be read.
type decodedOperation struct {
	operationText
	Body chain.Bytes `json:"body"`
	// Proposed are the operations that a proposal holds.
	Proposed []decodedOperation `json:"proposed,omitempty"`
}

func (o decodedOperation) String() string {
	if o.Arguments == nil {
		return fmt.Sprintf("%s, with the undecoded bytes %x", o.Kind, []byte(o.Body))
	}
	return o.Kind + " " + string(o.Arguments)
}

func (p *program) txInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "Decode a transaction that was signed with --sign-only",
		Long: `Decode a transaction that was signed with --sign-only, and check its signatures. FILE may be - for standard input.
No node is shown the transaction. To see what it would do, run "harbor tx send FILE --dry-run".`,
		Example: "  harbor tx inspect payment.json",
		Args:    console.Arguments("FILE"),
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		file, err := p.openSigned(command.Context(), args[0], "")
		if err != nil {
			return err
		}
		tx := file.tx
		report := inspection{
			ID: tx.ID, Ledger: file.ledger.Name(), LedgerID: tx.Ledger, Sender: tx.Sender,
			Keys: tx.Keys(chain.AsSender), Payer: tx.Payer, PayerKeys: tx.Keys(chain.AsPayer), Proposal: tx.Proposal,
			ValidFrom: client.ValidFrom(tx.ID), Expiry: tx.Guard.Expiry, MaxFee: tx.MaxFee, After: tx.After, Memo: tx.Memo,
			Operations: p.decodeOperations(command.Context(), file.ledger, tx.Operations),
		}
		return p.Print(report, func(w io.Writer) { report.describe(w, p.addressBook()) })
	}
	return command
}

func (r *inspection) describe(w io.Writer, book addressBook) {
	console.Row(w, "Id", r.ID)
	console.Row(w, "Ledger", fmt.Sprintf("%s (id %d)", r.Ledger, r.LedgerID))
	console.Row(w, "Sender", book.name(r.Sender))
	console.Row(w, "Signed by", joinNames(r.Keys, book.name))
	if r.Payer != nil {
		console.Row(w, "Payer", book.name(*r.Payer))
		console.Row(w, "Signed by", cmp.Or(joinNames(r.PayerKeys, book.name), "no key of the payer yet"))
	}
	if r.Proposal != 0 {
		console.Row(w, "Proposal", r.Proposal)
	}
	console.Row(w, "Valid", fmt.Sprintf("from %v to %v", r.ValidFrom, r.Expiry))
	console.Row(w, "Highest fee", console.Amount(r.MaxFee))
	if r.After != nil {
		console.Row(w, "After", r.After)
	}
	if r.Memo != "" {
		console.Row(w, "Memo", r.Memo)
	}
	for _, operation := range r.Operations {
		console.Row(w, "Operation", operation)
		for _, proposed := range operation.Proposed {
			console.Row(w, "Proposed", proposed)
		}
	}
}

// decodeOperations is for somebody who may sign by what it shows. So it takes no single node's word for their forms.
func (p *program) decodeOperations(ctx context.Context, ledger *client.Ledger, operations []chain.Operation) []decodedOperation {
	decode, err := p.decoderOf(ctx, ledger)
	if err != nil {
		fmt.Fprintf(p.Err, "The operations are not decoded: %v.\n", err)
		decode = func(chain.Operation) json.RawMessage { return nil }
	}
	decodeAll := func(operations []chain.Operation) (decoded []decodedOperation) {
		for _, operation := range operations {
			decoded = append(decoded, decodedOperation{operationText: operationText{operation.Kind, decode(operation)}, Body: operation.Body})
		}
		return decoded
	}
	decoded := decodeAll(operations)
	for i, operation := range operations {
		if proposing, err := codec.Decode[app.Proposing](operation.Body); err == nil && operation.Kind == app.Propose.Kind() {
			decoded[i].Proposed = decodeAll(proposing.Intent.Operations)
		}
	}
	return decoded
}

// decoderOf returns a function that gives an operation's arguments, or nil if they are malformed.
func (p *program) decoderOf(ctx context.Context, ledger *client.Ledger) (func(chain.Operation) json.RawMessage, error) {
	described, err := p.describedLedger(ctx, byID(ledger.Domain().Ledger), (*client.Ledger).Describe)
	if client.IsOutage(err) {
		// The profile remembers the name, which is all that a machine without a network has.
		if name, unknown := ledger.Application(ctx); unknown == nil {
			described.code, err = p.application(name)
			fmt.Fprintf(p.Err, "No node confirms that the ledger reads operations as this program's %s does.\n", name)
		}
	}
	marshalers, deadline := queryprocess.NewPool(slog.New(slog.DiscardHandler)), time.Now().Add(client.DefaultPatience)
	return func(operation chain.Operation) json.RawMessage {
		if described.code == nil {
			return decodeDescribed(described.description, operation)
		}
		return marshalers.Arguments(described.code, operation, deadline)
	}, err
}

func decodeDescribed(description *schema.Application, operation chain.Operation) json.RawMessage {
	form, err := description.Operation(operation.Kind)
	if err != nil {
		return nil
	}
	text, _ := form.Arguments.Decode(operation.Body) // The caller shows the bytes instead.
	return text
}
