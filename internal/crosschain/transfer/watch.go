package transfer

import (
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// overdrafts counts, from version 3 of the rules, the transfers of each line that its books did not cover.
var overdrafts = app.NewMap[chain.Asset, uint64]("overdrafts")

func noteOverdraft(c *app.Context, currency chain.Asset) {
	if c.Rules >= chain.FairRules {
		count, _ := overdrafts.Get(c, currency)
		overdrafts.Set(c, currency, count+1)
	}
}

// An Overdraft is a ledger that has sent funds that it does not hold, which only tampered code can do.
type Overdraft struct {
	Ledger    chain.LedgerID
	Name      string
	Transfers uint64
}

// Overdrafts lists those that the provider has met, each under the newest ledger of its line.
func Overdrafts(v *app.View) (all []Overdraft) {
	for currency, count := range overdrafts.All(v) {
		if heir, err := ledgers.Heir(v, currency); err == nil {
			all = append(all, Overdraft{heir.ID, heir.Name, count})
		}
	}
	return all
}

// Links yields the provider's record of each consumer that it secures, by name.
func Links(v *app.View) iter.Seq2[string, Link] {
	return func(yield func(string, Link) bool) {
		for _, r := range ledgers.Consumers(v) {
			if l, _ := links.Get(v, ledgers.CurrencyOf(v, r.ID)); !yield(r.Name, l) {
				return
			}
		}
	}
}
