package provider

import (
	"errors"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// A StakeChange is an amount of the sender's stake with one validator.
type StakeChange struct {
	Validator string `json:"validator" max:"32"`
	Amount    uint64 `json:"amount"`
}

// Check refuses a change that could never succeed.
func (s StakeChange) Check() error {
	if err := chain.CheckName(s.Validator); err != nil {
		return err
	}
	return chain.CheckAmount(s.Amount)
}

// A Redelegation moves the sender's stake from Validator to To.
type Redelegation struct {
	Validator string `json:"validator" max:"32"`
	To        string `json:"to" max:"32"`
	Amount    uint64 `json:"amount"`
}

// Check refuses a redelegation that could never succeed.
func (r Redelegation) Check() error {
	if r.To == r.Validator {
		return errors.New("a redelegation needs two different validators")
	}
	if err := chain.CheckName(r.To); err != nil {
		return err
	}
	return StakeChange{r.Validator, r.Amount}.Check()
}

// Delegate bonds the sender's funds to a validator.
var Delegate = app.NewOperation("delegate", func(c *app.Context, change StakeChange) error {
	to, err := receiver(c, change.Validator)
	if err != nil {
		return err
	}
	return stake.Delegate(c, to, change.Amount)
}).Touching(hintChange).Spending(func(_ *app.View, change StakeChange) uint64 { return change.Amount })

// Undelegate starts a withdrawal, which is paid when the horizon reaches this block.
var Undelegate = app.NewOperation("undelegate", func(c *app.Context, change StakeChange) error {
	from, err := unfrozen(c, change.Validator)
	if err != nil {
		return err
	}
	return keepingOne(c, from, func() error { return stake.Undelegate(c, from, change.Amount) })
}).Vital().Touching(hintChange)

// Redelegate moves stake at once. It stays liable for the validator that it left until the
// horizon reaches this block, and cannot be redelegated again before that.
var Redelegate = app.NewOperation("redelegate", func(c *app.Context, move Redelegation) error {
	from, err := unfrozen(c, move.Validator)
	if err != nil {
		return err
	}
	to, err := receiver(c, move.To)
	if err != nil {
		return err
	}
	return keepingOne(c, from, func() error { return stake.Redelegate(c, from, to, move.Amount) })
}).Touching(func(h *app.Hints, move Redelegation) {
	stake.HintHolding(h, move.Validator)
	stake.HintHolding(h, move.To)
})

func hintChange(h *app.Hints, change StakeChange) { stake.HintHolding(h, change.Validator) }

func unfrozen(c *app.Context, name string) (*validators.Record, error) {
	v, err := validators.Named(c, name)
	if err != nil {
		return nil, err
	}
	return v, penalty.CheckMayLeave(c, v)
}

func receiver(c *app.Context, name string) (*validators.Record, error) {
	v, err := validators.Named(c, name)
	if err != nil {
		return nil, err
	}
	if err := penalty.CheckMayJoin(c, v); err != nil {
		return nil, err
	}
	return v, checkNotGone(v)
}

func checkNotGone(v *validators.Record) error {
	if v.Banned || v.Left {
		return ErrValidatorGone.Because("validator %s is banned or has left", v.Name)
	}
	return nil
}

// keepingOne runs a change that takes something from v, and fails it if the network would then
// have to be run by a validator with nothing at stake.
func keepingOne(c *app.Context, v *validators.Record, change func() error) error {
	needed, staked := v.Seated || v.IsEligible(), v.Stake
	if err := change(); err != nil {
		return err
	}
	// One that is banned or jailed keeps the last seat with any stake, as it would if it were not.
	if c.Rules >= chain.StrictRules && 0 < v.Stake && v.Stake < staked {
		return nil
	}
	if needed && !v.IsEligible() && !validators.AnyEligible(c) {
		return ErrLastValidator.Because("%s is the last validator; it and its stake stay until another is eligible", v.Name)
	}
	return nil
}
