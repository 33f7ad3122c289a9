package client

import (
	"strconv"

	"harbor/chain"
)

// A Deposit is all that the holder of an account must know of funds that came into it, from this
// ledger or from another. Each rise of a balance has exactly one, except for the fees that a ledger collects.
type Deposit struct {
	// Ledger is where To now holds the funds.
	Ledger chain.LedgerID `json:"ledger_id"`
	Asset  chain.Asset    `json:"asset_id"`
	Amount uint64         `json:"amount"`
	To     chain.Address  `json:"to"`
	// From is who sent them, and FromLedger where. A line of successors goes by its first ledger's id here,
	// which is also where a refund should be sent.
	From       chain.Address  `json:"from"`
	FromLedger chain.LedgerID `json:"from_ledger_id"`
	Memo       string         `json:"memo"`
	// Returned means that these are the account's own funds, back from a transfer that was refused.
	Returned bool   `json:"returned"`
	Refusal  string `json:"refusal,omitempty"`
	// Transfer is the number of a transfer between ledgers, which with FromLedger identifies it.
	Transfer uint64 `json:"transfer,omitempty"`
}

// depositOf returns the deposit that an event makes, if any. Following holds the later events of its
// result, and currency is the ledger's own.
func depositOf(e *Event, following []chain.Event, currency chain.Asset) *Deposit {
	d := &Deposit{Ledger: e.Ledger, Asset: currency, Amount: e.Amount, To: e.To, From: e.From, FromLedger: currency, Memo: e.Memo}
	switch {
	case e.To == e.From || e.To == chain.Abroad || e.Amount == 0:
		return nil
	case e.Kind == chain.EventAssetMoved:
		// Only the bank writes this kind.
		asset, _ := strconv.ParseUint(e.Subject, 10, 32)
		d.Asset = chain.Asset(asset)
	case e.Kind != chain.EventTransfer:
		return nil
	}
	if e.From == chain.Abroad && len(following) > 0 {
		if t, described := chain.TransferAt(following, 0); described {
			d.From, d.FromLedger, d.Memo, d.Transfer = t.From, t.Origin, t.Memo, t.Number
			d.Returned, d.Refusal = following[0].Kind == chain.EventReturned, t.Refusal
		}
	}
	return d
}
