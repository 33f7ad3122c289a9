package stake

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// A Tab remembers what each holder has paid toward one penalty under version 2 of the rules, so that the
// penalty can be raised. A Sweeper credits those payments.
//
// A holder's shortfall is its share of the graver offence, less what it has paid. Those who backed
// only the lesser offence get nothing back, so the shortfalls can add up to more than the rise. The
// rise is then spread over them in proportion, which takes one pass to add them up and one to charge.
type Tab struct {
	Penalty uint64
	// Unrecorded is a collection from before tabs were kept, while its payments are being worked out.
	Unrecorded *unrecorded
	// Survey is the pass that adds up Shortfall, while that is under way.
	Survey *Collection
	// Rise is spread over Shortfall, of which the holders charged so far had Passed. All three are 0
	// if nothing had been paid, and each holder then owes its whole share.
	Rise, Shortfall, Passed uint64
}

// unrecorded repeats a collection without charging anyone, as far as the stake that it had reached.
type unrecorded struct {
	Repeat  Collection
	Reached uint64
}

type paymentKey struct {
	Penalty uint64
	Holder  chain.Address
}

var payments = app.NewMap[paymentKey, uint64]("paid")

// Recall starts a tab late, for a collection whose Height the horizon has not passed.
func (t *Tab) Recall(col *Collection) {
	if col.Burned > 0 {
		t.Unrecorded = &unrecorded{Collection{Fraction: col.Fraction, Height: col.Height}, col.Passed}
	}
}

// Lowest returns the lowest provider height whose stake is still needed to charge that of another.
func (t *Tab) Lowest(height uint64) uint64 {
	if t.Unrecorded != nil {
		return min(height, t.Unrecorded.Repeat.Height)
	}
	return height
}

// Passes returns how many times the holders must still be gone through, at most.
func (t *Tab) Passes() uint64 {
	switch {
	case t.Unrecorded != nil:
		return 3
	case t.Survey != nil:
		return 2
	}
	return 1
}

// Restart aims col at the stake after another provider block. What it has burned still counts.
func (t *Tab) Restart(col *Collection, height uint64) {
	*col = Collection{Fraction: col.Fraction, Height: height, Burned: col.Burned}
	*t = Tab{Penalty: t.Penalty, Unrecorded: t.Unrecorded}
	if col.Burned > 0 {
		t.Survey = &Collection{Fraction: col.Fraction, Height: height}
	}
}

// Reckon goes on working out the payments of an Unrecorded collection. If it does not finish, budget is used up.
func (t *Tab) Reckon(c *app.Context, offender validators.Number, budget *int) (done bool) {
	if old := t.Unrecorded; old != nil {
		if !old.Repeat.walk(c, offender, budget, func(key holdingKey, _ holding, share uint64) {
			if share > 0 && old.Repeat.Passed <= old.Reached {
				payments.Set(c, paymentKey{t.Penalty, key.Holder}, share)
			}
		}) {
			return false
		}
		t.Unrecorded = nil
	}
	return true
}

// prepare goes on with the passes that come before any holder is charged.
func (t *Tab) prepare(c *app.Context, offender validators.Number, burned uint64, budget *int) (ready bool) {
	if !t.Reckon(c, offender, budget) {
		return false
	}
	if t.Survey != nil {
		if !t.Survey.walk(c, offender, budget, func(key holdingKey, _ holding, share uint64) {
			t.Shortfall += share - min(share, t.paid(c, key.Holder))
		}) {
			return false
		}
		t.Rise, t.Survey = min(t.Survey.Fraction.Of(t.Survey.Passed)-burned, t.Shortfall), nil
	}
	return true
}

func (t *Tab) paid(s app.State, holder chain.Address) uint64 {
	amount, _ := payments.Get(s, paymentKey{t.Penalty, holder})
	return amount
}

// collect has charge take what the next holder owes.
func (t *Tab) collect(c *app.Context, holder chain.Address, share uint64, charge func(due uint64) uint64) {
	if share == 0 {
		return
	}
	earlier := t.paid(c, holder)
	due := share - min(share, earlier)
	if t.Shortfall > 0 {
		before := proportion(t.Rise, t.Passed, t.Shortfall)
		t.Passed += due
		due = proportion(t.Rise, t.Passed, t.Shortfall) - before
	}
	if taken := charge(due); taken > 0 {
		payments.Set(c, paymentKey{t.Penalty, holder}, earlier+taken)
	}
}

// ForgetPayments drops what holders paid toward a penalty, and takes one from budget for each.
func ForgetPayments(c *app.Context, penalty uint64, budget *int) (done bool) {
	for key := range payments.Within(c, paymentKey{Penalty: penalty}, 1) {
		if *budget <= 0 {
			return false
		}
		*budget--
		payments.Delete(c, key)
	}
	return true
}
