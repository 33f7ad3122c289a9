package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// keptGrace is when the grace ends for a ledger that had launched when a vote shortened launch_grace.
var keptGrace = app.NewMap[chain.LedgerID, chain.Time]("kept-grace")

// GraceEnd returns the time from which absence from the ledger counts as downtime.
func (r *Record) GraceEnd(s app.State, settings *chain.Settings) chain.Time {
	kept, _ := keptGrace.Get(s, r.ID)
	return max(kept, r.Launched.Time.Add(settings.LaunchGrace))
}

func keepGrace(c *app.Context, before, after *chain.Settings) {
	if c.Rules < chain.AssetRules || after.LaunchGrace >= before.LaunchGrace {
		return
	}
	own, _ := records.Get(c, chain.ProviderID)
	for _, r := range append(Consumers(c), &own) {
		keptGrace.Set(c, r.ID, r.GraceEnd(c, before))
	}
}
