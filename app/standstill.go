package app

import "harbor/chain"

// A stopwatch adds up how long a ban on the ledger's own currency has held. That of a freeze is read on a clock
// which leaves out pauses, so no time counts twice.
type stopwatch struct {
	Total chain.Duration
	// Started is zero unless it runs.
	Started chain.Time
}

var (
	// stopwatches are kept from version 6 of the rules, whose first block on an issuer's ledger was at timedSince.
	stopwatches = NewMap[chain.Address, stopwatch]("stopwatch")
	timedSince  = NewCell[chain.Time]("timed-since")
)

func beginTiming(bank *Context) {
	if timedSince.Get(bank) == 0 {
		timedSince.Set(bank, bank.Time)
	}
}

// stopwatchOf times a ban from before version 6 from the move on.
func stopwatchOf(bank *View, account chain.Address) stopwatch {
	s, found := stopwatches.Get(bank, account)
	if !found && bans.Has(bank, Ban{bank.Currency(), account}) {
		s.Started = timedSince.Get(bank)
	}
	return s
}

func (s stopwatch) at(now chain.Time) chain.Duration {
	if s.Started == 0 {
		return s.Total
	}
	return s.Total + now.Since(s.Started)
}

// pausedFor returns how long pauses have lasted in all, and the time less that.
func pausedFor(bank *View) (chain.Duration, chain.Time) {
	total := stopwatchOf(bank, everyone).at(bank.Time)
	return total, chain.Time(bank.Time.Since(chain.Time(total)))
}

// timeBan comes before the ban itself changes.
func timeBan(bank *Context, account chain.Address, isBanned bool) {
	if bank.Rules < chain.GuardedRules || bans.Has(bank, Ban{bank.Currency(), account}) == isBanned {
		return
	}
	now := bank.Time
	if account != everyone {
		_, now = pausedFor(&bank.View)
	}
	after := stopwatch{Total: stopwatchOf(&bank.View, account).at(now)}
	if isBanned {
		after.Started = now
	}
	stopwatches.Set(bank, account, after)
}

// A Stillness is a reading of how long an issuer has kept an account from paying. Store it whole, to compare with a later one.
type Stillness struct {
	// Currency is that of the ledger which timed it. A copy of a ledger has another, and starts timing afresh.
	Currency chain.Asset
	Total    chain.Duration
}

// Since returns the time that has been added after an earlier reading, which may be zero.
func (s Stillness) Since(earlier Stillness) chain.Duration {
	if earlier.Currency != s.Currency {
		return s.Total
	}
	return s.Total - min(earlier.Total, s.Total)
}

// Standstill reports whether an account is frozen in the ledger's own currency, and for how long freezes and pauses have
// kept it from paying in all. An application that sets a deadline for a payment should leave that time out, or the issuer
// can make anyone miss it. It knows nothing before version 6 of Harbor's rules.
func Standstill(v *View, account chain.Address) (isFrozen bool, _ Stillness) {
	if v.Rules < chain.GuardedRules || !everBanned.Get(v.bank()) {
		return false, Stillness{}
	}
	paused, now := pausedFor(v.bank())
	freezes := stopwatchOf(v.bank(), account)
	return bans.Has(v.bank(), Ban{v.Currency(), account}), Stillness{v.Currency(), paused + freezes.at(now)}
}
