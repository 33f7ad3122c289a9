package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// remindEvery is how many blocks lie between two reminders.
const remindEvery = 64

// reminder repeats the notice of the launch with the highest id, if that is out of some consumer's first reach. A consumer
// notes no launch from before its own, or from before version 4 of the rules, and no header tells when it has moved to those.
func reminder(c *app.Context) []chain.Notice {
	if c.Rules < chain.StrictRules || c.Height%remindEvery != 0 {
		return nil
	}
	all := ledgers.Consumers(c)
	if len(all) == 0 || all[len(all)-1].ID-all[0].ID <= chain.MaxLedgers {
		return nil
	}
	return []chain.Notice{{Ledger: all[len(all)-1].ID, Kind: chain.NoticeLaunched}}
}
