package cli

import (
	"context"
	"fmt"
	"io"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

const dryRunUsage = "show what the transaction would do and cost, and do not send it"

// preview prints what a transaction would do. The command fails unless that would succeed.
func (p *program) preview(ctx context.Context, ledger *client.Ledger, tx *chain.Tx) error {
	preview, err := client.Simulate(ctx, ledger, tx)
	if err != nil {
		return err
	}
	err = p.Print(preview, func(w io.Writer) {
		console.Row(w, "Dry run", fmt.Sprintf("%s, on one node's word at block %d of %s; nothing was sent", preview.Status, preview.Height, ledger.Name()))
		console.Row(w, "Fee", console.Amount(preview.Fee))
		console.Row(w, "Work", fmt.Sprintf("%s of %s", console.Amount(preview.Work), console.Amount(app.TxWork)))
		book := p.addressBook()
		for _, event := range preview.Events {
			console.Row(w, "Event", describeEvent(event, book))
		}
	})
	switch preview.Status {
	case client.WouldFail:
		return fmt.Errorf("the transaction would fail (%s): %s", console.Text(preview.Failure), console.Text(preview.Message))
	case client.WouldBeRefused:
		return fmt.Errorf("the transaction would be refused (%.32s): %s", console.Text(preview.Failure), console.Text(preview.Message))
	}
	return err
}
