package rewards

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// A commission is DefaultCommission until its operator sets another, and rises by at most RisePerDay at
// the end of each day from then.
const (
	DefaultCommission = 10 * chain.Percent
	RisePerDay        = chain.Percent
)

// A Commission was From at the time Since, when its operator asked for Target.
type Commission struct {
	From, Target chain.Fraction
	Since        chain.Time
}

var commissions = app.NewMap[validators.Number, Commission]("commission")

// CommissionOf returns a validator's commission.
func CommissionOf(s app.State, validator validators.Number) Commission {
	if commission, set := commissions.Get(s, validator); set {
		return commission
	}
	return Commission{From: DefaultCommission, Target: DefaultCommission}
}

// SetCommission lowers a commission from this block on, or starts to raise it.
func SetCommission(c *app.Context, v *validators.Record, target chain.Fraction) {
	// Asking again for the same rate must not restart the day.
	if old := CommissionOf(c, v.Number); old.Target != target {
		commissions.Set(c, v.Number, Commission{old.At(c.Time), target, c.Time})
		nextReview.Set(c, 0)
	}
	c.Emit(chain.Event{Kind: EventCommission, From: c.Sender, Amount: uint64(target), Subject: v.Name})
}

// At returns the rate at a time.
func (m Commission) At(now chain.Time) chain.Fraction {
	return chain.Fraction(min(uint64(m.Target), uint64(m.From)+uint64(m.days(now))*uint64(RisePerDay)))
}

// NextRise returns when the rate next rises, or chain.EndOfTime.
func (m Commission) NextRise(now chain.Time) chain.Time {
	if m.At(now) == m.Target {
		return chain.EndOfTime
	}
	return m.Since.Add((m.days(now) + 1) * chain.Day)
}

func (m Commission) days(now chain.Time) chain.Duration { return now.Since(m.Since) / chain.Day }
