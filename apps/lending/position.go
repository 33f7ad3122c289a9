package lending

import (
	"math"
	"math/bits"

	"harbor/app"
	"harbor/chain"
)

const year = 365 * chain.Day

// A position is what the state holds for one account.
type position struct {
	Deposit   uint64
	Principal uint64
	// Interest is what had accrued and was unpaid at Since.
	Interest uint64
	Since    chain.Time
}

var (
	positions = app.NewMap[chain.Address, position]("l")
	// stoodStill is how long the issuer had kept a borrower from paying, in all, by its position's Since.
	stoodStill = app.NewMap[chain.Address, app.Stillness]("stood-still")
	// withheld is the interest that waits in the pool because the treasury was frozen.
	withheld = app.NewCell[uint64]("withheld")
)

// read returns a position with the time left out in which the issuer kept its borrower from paying.
func read(v *app.View, address chain.Address) account {
	a := account{address: address, terms: termsOf(v)}
	a.position, _ = positions.Get(v, address)
	if a.isFrozen, a.standstill = app.Standstill(v, address); a.standstill.Total > 0 {
		before, _ := stoodStill.Get(v, address)
		a.Since = a.Since.Add(a.standstill.Since(before))
	}
	return a
}

func (p *position) debt() uint64 { return p.Principal + p.Interest }

// accrue adds the interest up to now and returns it. It rounds up, or frequent small changes
// would avoid it. It stops when the debt reaches the deposit, since nothing more could be collected.
func (p *position) accrue(rate chain.Fraction, now chain.Time) (added uint64) {
	elapsed := now.Since(p.Since)
	p.Since = now
	if rate == 0 || p.Principal == 0 {
		return 0
	}
	added = min(p.Deposit-p.debt(), interestOn(p.Principal, rate, elapsed))
	p.Interest += added
	return added
}

// interestOn returns principal × rate × elapsed for a year, rounded up, or the largest number if it is more.
func interestOn(principal uint64, rate chain.Fraction, elapsed chain.Duration) uint64 {
	const divisor = uint64(chain.Whole) * uint64(year)
	// The product has at most 53 + 20 + 48 bits.
	high, low := bits.Mul64(principal, uint64(rate))
	carried, low := bits.Mul64(low, uint64(elapsed))
	low, carry := bits.Add64(low, divisor-1, 0)
	if high = high*uint64(elapsed) + carried + carry; high >= divisor {
		return math.MaxUint64
	}
	owed, _ := bits.Div64(high, low, divisor)
	return owed
}

// An account is a position that an operation is changing, with its interest brought up to date.
type account struct {
	position
	address    chain.Address
	terms      Terms
	isFrozen   bool
	standstill app.Stillness
}

func open(c *app.Context, address chain.Address) account {
	a := read(&c.View, address)
	releaseWithheld(c, a.terms.Treasury)
	if added := a.accrue(a.terms.Rate, c.Time); added > 0 {
		c.Emit(chain.Event{Kind: EventInterest, From: address, Amount: added})
	}
	return a
}

func (a *account) isPastLimit() bool { return a.debt() > a.terms.Limit.Of(a.Deposit) }

// collect takes up to most from the sender toward the debt, interest first, and returns what it took.
func (a *account) collect(c *app.Context, most uint64) (paid uint64, err error) {
	paid = min(most, a.debt())
	interest := min(paid, a.Interest)
	a.Interest -= interest
	a.Principal -= paid - interest
	if err := payInterest(c, a.terms.Treasury, interest); err != nil {
		return 0, err
	}
	return paid, c.Transfer(c.Sender, Pool, paid-interest)
}

// payInterest lets no freeze of the treasury keep a borrower from repaying.
func payInterest(c *app.Context, treasury chain.Address, interest uint64) error {
	if c.Rules < chain.GuardedRules {
		return c.Transfer(c.Sender, treasury, interest)
	}
	if isFrozen, _ := app.Standstill(&c.View, treasury); isFrozen {
		withheld.Set(c, withheld.Get(c)+interest)
		return c.Transfer(c.Sender, Pool, interest)
	}
	return c.Transfer(c.Sender, treasury, interest)
}

// releaseWithheld pays the treasury what has waited, unless that is still refused.
func releaseWithheld(c *app.Context, treasury chain.Address) {
	if c.Rules < chain.GuardedRules {
		return
	}
	if waiting := withheld.Get(c); waiting > 0 && c.Transfer(Pool, treasury, waiting) == nil {
		withheld.Set(c, 0)
	}
}

// save stores the position, in as few bytes as it needs, and records the change as an event.
func (a *account) save(c *app.Context, kind string, amount uint64, liquidator chain.Address) {
	if a.Principal == 0 {
		a.Since = 0
	}
	if a.standstill.Total > 0 && a.Principal > 0 {
		stoodStill.Set(c, a.address, a.standstill)
	} else if a.standstill.Total > 0 {
		stoodStill.Delete(c, a.address)
	}
	if a.position == (position{}) {
		positions.Delete(c, a.address)
	} else {
		positions.Set(c, a.address, a.position)
	}
	c.Emit(chain.Event{Kind: kind, From: a.address, To: liquidator, Amount: amount})
}
