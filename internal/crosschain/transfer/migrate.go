package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// unproven has the consumers that started on the first rules, and have not shown the provider that they have
// left them. Such a ledger may never read its queue, so the provider returns what is sent to it.
var unproven = app.NewMap[chain.LedgerID, struct{}]("first-rules")

// MoveToFairRules starts the provider's records of version 3.
func MoveToFairRules(c *app.Context) {
	for currency, l := range links.All(c) {
		if l.Sent > l.Confirmed {
			queuedEarlier.Set(c, currency, l.Sent)
		}
	}
	for _, r := range ledgers.Consumers(c) {
		genesis, err := ledgers.Genesis(&c.View, r.ID)
		if l, _ := links.Get(c, r.ID); err == nil && genesis.Rules < chain.AssetRules && l.Received+l.Confirmed == 0 {
			unproven.Set(c, r.ID, struct{}{})
		}
	}
}

// noteProof takes any batch as the sign, since a node on the first rules proves none. A ledger that started on
// those is the first of its line.
func noteProof(c *app.Context, currency chain.Asset) {
	if unproven.Has(c, currency) {
		unproven.Delete(c, currency)
	}
}
