package chain

import "fmt"

// The kinds of decree. Each is also the kind of the event that records it, whose Subject is the asset.
const (
	DecreeFreeze   = "asset:frozen"
	DecreeUnfreeze = "asset:unfrozen"
	DecreePause    = "asset:paused"
	DecreeResume   = "asset:resumed"
	DecreeAllow    = "asset:allowed"
	DecreeForbid   = "asset:forbidden"
)

// DecreeEcho has no event. From GuardedRules a destination sends it back, which shows that it has dealt with all before it.
const DecreeEcho = "asset:echo"

// A Decree is an issuer's word about its currency, on its way to another ledger. From version 5 of the rules it
// travels as a transfer of nothing, so it needs no queue, proof or relay of its own.
type Decree struct {
	Kind string
	// Account is who is frozen or unfrozen.
	Account Address
	// Number counts the issuer's freezes and pauses, and their ends. It says where to start again if the decree comes back.
	Number uint64
}

// Transfer returns the transfer that carries the decree from a currency's home.
func (d Decree) Transfer(currency Asset, number uint64, destination LedgerID) Transfer {
	return Transfer{Origin: currency, Number: number, Destination: destination, Asset: currency, To: d.Account, Memo: fmt.Sprint(d.Kind, " ", d.Number)}
}

// IsDecree reports whether the transfer carries a decree in place of funds.
func (t *Transfer) IsDecree(rules uint32) bool {
	return t.Amount == 0 && t.Asset == t.Origin && rules >= ProvenRules
}

// Decree returns what such a transfer carries. Only tampered code writes one that cannot be read, and its Kind is then unknown.
func (t *Transfer) Decree() Decree {
	d := Decree{Account: t.To}
	_, _ = fmt.Sscan(t.Memo, &d.Kind, &d.Number)
	return d
}
