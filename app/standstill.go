package app

import "harbor/chain"

// A stopwatch adds up how long a ban on the ledger's own currency has held. That of a freeze is read on a clock
// which leaves out pauses, so no time counts twice.
type stopwatch struct {
	Total chain.Duration
	// Started is zero unless it runs.
	Started chain.Time
}

// stopwatches are kept from version 6 of the rules.
var stopwatches = NewMap[chain.Address, stopwatch]("stopwatch")

func (s stopwatch) at(now chain.Time) chain.Duration {
	if s.Started == 0 {
		return s.Total
	}
	return s.Total + now.Since(s.Started)
}

// pausedFor returns how long pauses have lasted in all, and the time less that.
func pausedFor(bank *View) (chain.Duration, chain.Time) {
	pauses, _ := stopwatches.Get(bank, everyone)
	total := pauses.at(bank.Time)
	return total, chain.Time(bank.Time.Since(chain.Time(total)))
}

func timeBan(bank *Context, account chain.Address, isBanned bool) {
	if bank.Rules < chain.GuardedRules {
		return
	}
	now := bank.Time
	if account != everyone {
		_, now = pausedFor(&bank.View)
	}
	before, _ := stopwatches.Get(bank, account)
	after := stopwatch{Total: before.at(now)}
	if isBanned {
		after.Started = now
	}
	stopwatches.Set(bank, account, after)
}

// Standstill reports whether an account is frozen in the ledger's own currency, and for how long freezes and pauses have
// kept it from paying in all. An application that sets a deadline for a payment should leave that time out, or the issuer
// can make anyone miss it. It knows nothing before version 6 of Harbor's rules.
func Standstill(v *View, account chain.Address) (isFrozen bool, total chain.Duration) {
	if v.Rules < chain.GuardedRules || !everBanned.Get(v.bank()) {
		return false, 0
	}
	paused, now := pausedFor(v.bank())
	freezes, _ := stopwatches.Get(v.bank(), account)
	return bans.Has(v.bank(), Ban{v.Currency(), account}), paused + freezes.at(now)
}
