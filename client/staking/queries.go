package staking

import "harbor/internal/provider"

// The provider's queries, for client.Query. An answer that has a Next is one page, for client.QueryPages.
var (
	// OverviewQuery gives the settings, the horizon and the total stake.
	OverviewQuery = provider.OverviewQuery
	// StakeQuery gives one account's delegations and withdrawals.
	StakeQuery = provider.StakeQuery
	// WithdrawalsQuery lists everyone's withdrawals, and DelegatorsQuery one validator's holders.
	WithdrawalsQuery = provider.WithdrawalsQuery
	DelegatorsQuery  = provider.DelegatorsQuery
	// ValidatorQuery gives one validator with its penalties, and the next two list all of each.
	ValidatorQuery  = provider.ValidatorQuery
	ValidatorsQuery = provider.ValidatorsQuery
	PenaltiesQuery  = provider.PenaltiesQuery
	// LedgerQuery gives one ledger, LedgersQuery all, and GenesisQuery what a consumer started from.
	LedgerQuery  = provider.LedgerQuery
	LedgersQuery = provider.LedgersQuery
	GenesisQuery = provider.GenesisQuery
	// VotesQuery gives the motions under way.
	VotesQuery = provider.VotesQuery
)

// What the queries take.
type (
	StakeRequest       = provider.StakeRequest
	WithdrawalsRequest = provider.WithdrawalsRequest
	DelegatorsRequest  = provider.DelegatorsRequest
	ValidatorName      = provider.ValidatorName
	ValidatorsRequest  = provider.ValidatorsRequest
	PenaltiesRequest   = provider.PenaltiesRequest
	LedgerRequest      = provider.LedgerRequest
	LedgersRequest     = provider.LedgersRequest
)

// What the queries give.
type (
	Overview        = provider.Overview
	AccountStake    = provider.AccountStake
	WithdrawalList  = provider.WithdrawalList
	DelegatorList   = provider.DelegatorList
	ValidatorDetail = provider.ValidatorDetail
	ValidatorList   = provider.ValidatorList
	PenaltyList     = provider.PenaltyList
	Ledger          = provider.Ledger
	LedgerList      = provider.LedgerList
	Votes           = provider.Votes
)

// The parts of those answers.
type (
	Delegation      = provider.Delegation
	Withdrawal      = provider.Withdrawal
	OwnedWithdrawal = provider.OwnedWithdrawal
	Wait            = provider.Wait
	Delegator       = provider.Delegator
	Validator       = provider.Validator
	Penalty         = provider.Penalty
	Deadline        = provider.Deadline
	Tally           = provider.Tally
	Motion          = provider.Motion
	SettingChange   = provider.SettingChange
	TermsChange     = provider.TermsChange
)

// The values of Validator.Status, Ledger.State, Wait.Reason and Penalty.Offence.
const (
	StatusActive  = provider.StatusActive
	StatusStandby = provider.StatusStandby
	StatusJailed  = provider.StatusJailed
	StatusBanned  = provider.StatusBanned
	StatusLeft    = provider.StatusLeft

	StateLaunching = provider.StateLaunching
	StateRunning   = provider.StateRunning
	StateRetiring  = provider.StateRetiring
	StateRetired   = provider.StateRetired

	ReasonUnbonding = provider.ReasonUnbonding
	ReasonConsumers = provider.ReasonConsumers
	ReasonPenalty   = provider.ReasonPenalty
	ReasonQueue     = provider.ReasonQueue

	OffenceDoubleSign = provider.OffenceDoubleSign
	OffenceDowntime   = provider.OffenceDowntime
)
