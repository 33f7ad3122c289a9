package ledgertest

import (
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// Delegate returns the operation that bonds an amount with a validator.
func Delegate(validator string, amount uint64) chain.Operation {
	return provider.Delegate.With(provider.StakeChange{Validator: validator, Amount: amount})
}

// Undelegate returns the operation that begins to withdraw an amount.
func Undelegate(validator string, amount uint64) chain.Operation {
	return provider.Undelegate.With(provider.StakeChange{Validator: validator, Amount: amount})
}

// Redelegate returns the operation that moves an amount between validators.
func Redelegate(from, to string, amount uint64) chain.Operation {
	return provider.Redelegate.With(provider.Redelegation{Validator: from, To: to, Amount: amount})
}
