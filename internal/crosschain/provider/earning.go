package provider

import (
	"errors"
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// MaxClaimed bounds the validators that a claim names.
const MaxClaimed = 64

// A RewardClaim asks for what the sender has earned with some Validators, or with all if it names none. Only
// an account that has earned with some hundreds needs to name any.
type RewardClaim struct {
	Validators []string `json:"validators,omitempty" max:"64"`
}

// Check refuses a name that no validator could have.
func (r RewardClaim) Check() error {
	for _, name := range r.Validators {
		if err := chain.CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

// Claim moves the sender's rewards, commission included, to its balances.
var Claim = app.NewOperation("claim", func(c *app.Context, claim RewardClaim) error {
	earnings := rewards.NewEarnings(c, c.Sender)
	if len(claim.Validators) == 0 {
		for source := range sourcesOf(c, c.Sender, 0) {
			if source.earns {
				earnings.Take(c, source.validator, source.Bonded)
			}
		}
	}
	for _, name := range claim.Validators {
		v, err := validators.Named(c, name)
		if err != nil {
			return err
		}
		earnings.Take(c, v.Number, stake.PositionOf(c, v.Number, c.Sender, 0).Bonded)
	}
	return earnings.Pay(c)
}).SinceRules(rewards.Rules).Vital()

// A source is a validator that was looked at for an account's rewards.
type source struct {
	validator validators.Number
	stake.Position
	earns bool
}

// sourcesAtOnce bounds the validators that sourcesOf lists ahead.
const sourcesAtOnce = 1200

// sourcesOf yields, in order and from first on, each validator with which an account may have earned.
func sourcesOf(s app.State, holder chain.Address, first validators.Number) iter.Seq[source] {
	return func(yield func(source) bool) {
		for more := true; more; {
			known := firstOf(rewards.Sources(s, holder, first), sourcesAtOnce)
			all := slices.Concat(known, firstOf(stake.Candidates(s, holder, first), sourcesAtOnce))
			slices.Sort(all)
			all = slices.Compact(all)
			more = len(all) >= sourcesAtOnce
			for _, number := range all[:min(len(all), sourcesAtOnce)] {
				position := stake.PositionOf(s, number, holder, 0)
				_, isKnown := slices.BinarySearch(known, number)
				if first = number + 1; !yield(source{number, position, isKnown || position.Bonded > 0}) {
					return
				}
			}
		}
	}
}

func firstOf[T any](all iter.Seq[T], count int) (first []T) {
	for value := range all {
		if first = append(first, value); len(first) == count {
			break
		}
	}
	return first
}

// A CommissionChange is the part of its stakers' rewards that a validator wants to keep.
type CommissionChange struct {
	Validator string         `json:"validator" max:"32"`
	Rate      chain.Fraction `json:"rate"`
}

// Check refuses a change that could never succeed.
func (m CommissionChange) Check() error {
	if m.Rate > chain.Whole {
		return errors.New("a commission is at most 100%")
	}
	return chain.CheckName(m.Validator)
}

// SetCommission lowers a validator's commission at once, or has it rise by CommissionRisePerDay to the rate.
var SetCommission = app.NewOperation("set-commission", func(c *app.Context, change CommissionChange) error {
	v, err := operated(c, change.Validator)
	if err == nil {
		rewards.SetCommission(c, v, change.Rate)
	}
	return err
}).SinceRules(rewards.Rules).Vital()

// receiveFees has a consumer's fees shared out over about as many blocks as they took to earn, so that there
// is no payout to delegate just before. The memo says when they were sent. After an outage their ages run
// evenly from its length to nothing, so twice the mean age is that length. A user could write any date,
// so from version 3 of the rules what a user sends to the pool is shared out as a payment into it is.
func receiveFees(c *app.Context, t chain.Transfer) error {
	if t.To != chain.FeePool || c.Rules >= chain.FairRules && t.From != chain.FeePool {
		return nil
	}
	settings, period := settingsOf(c), chain.FeeInterval
	if sent := new(chain.Time); sent.UnmarshalText([]byte(t.Memo)) == nil {
		period += min(2*c.Time.Since(*sent), settings.TrustPeriod)
	}
	rewards.Receive(c, t.Asset, t.Amount, period, settings.BlockInterval)
	return nil
}
