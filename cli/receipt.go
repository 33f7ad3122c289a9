package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

func (p *program) receiptCommand() *cobra.Command {
	return console.Group("receipt", "Check the proof that a transaction is saved", &cobra.Command{
		Use:   "verify FILE",
		Short: "Check every field of a receipt against its proof",
		Long: `Check every field of a receipt, as a transaction command prints it with --json, from this
home's checkpoint. FILE may be - for standard input. A genuine receipt of a failed
transaction verifies too, so read its status.`,
		Example: `  harbor receipt verify receipt.json
  harbor pay --ledger quill --from alice --to bob --amount 25 --json | harbor receipt verify -`,
		Args: console.Arguments("FILE"),
		RunE: func(command *cobra.Command, args []string) error { return p.verifyReceipt(command.Context(), args[0]) },
	})
}

func (p *program) verifyReceipt(ctx context.Context, path string) error {
	text, err := p.readDocument(path)
	if err != nil {
		return err
	}
	receipt, err := client.ParseReceipt(text)
	if err != nil {
		return fmt.Errorf("%w; a receipt is what a transaction command prints with --json", err)
	}
	c, err := p.Connect()
	if err != nil {
		return err
	}
	err = c.VerifyReceiptAnew(ctx, receipt)
	isUnchecked := errors.Is(err, client.ErrUnchecked)
	if err != nil && !isUnchecked {
		return fmt.Errorf("%w; do not rely on it, and see `harbor tx show`", err)
	}
	return p.Print(struct {
		Valid     bool          `json:"valid"`
		ID        chain.TxID    `json:"id"`
		Status    string        `json:"status"`
		Memo      string        `json:"memo,omitempty"`
		Events    []chain.Event `json:"events"`
		Unchecked bool          `json:"takeover_unchecked,omitempty"`
		reading
	}{true, receipt.ID, receipt.Status, receipt.Memo, receipt.Events, isUnchecked, reading{receipt.Ledger, receipt.Header.Ledger, receipt.Height, receipt.Time}}, func(w io.Writer) {
		fmt.Fprintf(w, "The receipt is valid: transaction %v %s in block %d of %s.\n", receipt.ID, receipt.Status, receipt.Height, receipt.Ledger)
		if isUnchecked {
			fmt.Fprintln(w, "  whether a takeover has undone it could not be checked, since the provider does not answer")
		}
		if receipt.Memo != "" {
			fmt.Fprintf(w, "  memo %q\n", receipt.Memo)
		}
		book := p.addressBook()
		for _, event := range receipt.Events {
			fmt.Fprintln(w, "  "+describeEvent(event, book))
		}
	})
}
