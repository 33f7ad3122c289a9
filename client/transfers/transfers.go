// Package transfers lets a Go program name assets, send funds to another ledger and follow them there.
//
//	asset, err := transfers.Asset(ctx, c, "quill")
//	send := app.SendTransfer.With(app.Remittance{Ledger: tessel.Domain().Ledger, To: bob, Asset: asset, Amount: 25})
//	tx, err := quill.Sign(ctx, key, client.Draft{Operations: []chain.Operation{send}})
//	receipt, err := quill.Send(ctx, tx)
//	progress, err := transfers.Await(ctx, c, quill, transfers.SentBy(receipt)[0])
//
// Every answer is verified, as those of package client are.
package transfers

import (
	"context"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/transfer"
)

// A Line is the provider's books of a ledger and its successors.
type Line = transfer.Line

// LineOf returns the line of the ledger with an id, which may also be an asset.
func LineOf(ctx context.Context, c *client.Client, id chain.LedgerID) (Line, error) {
	answer, err := client.Query(ctx, c.Provider(), transfer.LineQuery, transfer.LineRequest{Ledger: id})
	return answer.Value, err
}

// Asset returns the currency of the newest ledger of a name, even one that is retired.
func Asset(ctx context.Context, c *client.Client, name string) (chain.Asset, error) {
	return c.Asset(ctx, name)
}

// Balance returns what an account holds of any asset on a ledger, the ledger's own included.
func Balance(ctx context.Context, l *client.Ledger, account chain.Address, asset chain.Asset) (client.Answer[uint64], error) {
	page, err := client.Query(ctx, l, app.Assets, app.AssetsRequest{Account: account, From: asset})
	if err == nil && (page.Value.Currency == asset || l.Domain().Ledger == asset) {
		return client.Query(ctx, l, app.Balance, app.BalanceRequest{Account: account})
	}
	answer := client.Answer[uint64]{Height: page.Height, Time: page.Time}
	if held := page.Value.Holdings; len(held) > 0 && held[0].Asset == asset {
		answer.Value = held[0].Amount
	}
	return answer, err
}

// SentBy returns the transfers that a transaction started.
func SentBy(receipt *client.Receipt) (sent []chain.Transfer) {
	for _, event := range receipt.Events {
		if t, described := chain.TransferOf(event); described && event.Kind == chain.EventSent {
			sent = append(sent, t)
		}
	}
	return sent
}
