// Package staking lets a Go program delegate stake, run a validator, launch a ledger, and read the provider with verified queries.
//
//	change := staking.StakeChange{Validator: "v1", Amount: 1000}
//	tx, err := c.Provider().Sign(ctx, key, client.Draft{Operations: []chain.Operation{staking.Delegate.With(change)}})
//	receipt, err := c.Provider().Send(ctx, tx)
//	stake, err := client.Query(ctx, c.Provider(), staking.StakeQuery, staking.StakeRequest{Account: key.Address()})
//
// A client verifies a query by running the provider's own code over a proof, so these names stand for
// that code. The rest of it, which founds a network and runs blocks, is not public.
package staking

import (
	"harbor/apps/payments"
	"harbor/internal/crosschain/provider"
)

// Application finds any of the provider's operations and queries by name.
var Application = provider.Application

// Pay is the payment of every ledger, which the provider has too.
var Pay = payments.Pay

// The operations of a delegator.
var (
	// Delegate bonds funds to a validator, whose penalties they then share.
	Delegate = provider.Delegate
	// Undelegate starts a withdrawal. StakeQuery tells why it waits.
	Undelegate = provider.Undelegate
	// Redelegate moves stake to another validator at once.
	Redelegate = provider.Redelegate
	// Claim moves the sender's rewards to its balances on the provider.
	Claim = provider.Claim
)

type (
	// A StakeChange is a validator and an amount, for Delegate and Undelegate.
	StakeChange = provider.StakeChange
	// A Redelegation is the two validators and the amount, for Redelegate.
	Redelegation = provider.Redelegation
	// A RewardClaim is for Claim. The zero value claims everything.
	RewardClaim = provider.RewardClaim
)

// The reasons for which those operations fail, besides those of package app. A receipt shows the
// app.FailureCode of one.
var (
	ErrInsufficientStake = provider.ErrInsufficientStake
	ErrStillMoving       = provider.ErrStillMoving
	ErrTooManyEntries    = provider.ErrTooManyEntries
	ErrUnsettled         = provider.ErrUnsettled
	ErrLastValidator     = provider.ErrLastValidator
	ErrValidatorGone     = provider.ErrValidatorGone
	ErrNoRewards         = provider.ErrNoRewards
)

// The kinds of event about stake. Subject is the validator, and From the holder, except that a payout
// has the holder in To. A charge is a holder's share of a slash.
const (
	EventDelegate       = provider.EventDelegate
	EventUndelegate     = provider.EventUndelegate
	EventRedelegateFrom = provider.EventRedelegateFrom
	EventRedelegateTo   = provider.EventRedelegateTo
	EventPayout         = provider.EventPayout
	EventCharge         = provider.EventCharge
)

// EventClaim is a claim's Amount of one asset, whose id is its Subject, paid to the account in To.
const EventClaim = provider.EventClaim
