package cli

import (
	"context"
	"fmt"
	"io"

	"harbor/api"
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
	return p.printPreview(ledger, preview)
}

// previewFile is preview for a transaction that is to be sent as it is. A node takes the consent of a payer that
// has not signed for granted, as it must for a draft.
func (p *program) previewFile(ctx context.Context, ledger *client.Ledger, tx *chain.Tx) error {
	preview, err := client.Simulate(ctx, ledger, tx)
	if err != nil {
		return err
	}
	if tx.Payer != nil && len(tx.Keys(chain.AsPayer)) == 0 && preview.Status != client.WouldBeRefused {
		preview = &client.Preview{
			Status: client.WouldBeRefused, Failure: api.RefusedUnauthorized, Events: []chain.Event{}, Height: preview.Height,
			Message: fmt.Sprintf("no key of its payer, %v, has signed; see `harbor tx sign`", *tx.Payer),
		}
	}
	return p.printPreview(ledger, preview)
}

func (p *program) printPreview(ledger *client.Ledger, preview *client.Preview) error {
	err := p.Print(preview, func(w io.Writer) {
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
