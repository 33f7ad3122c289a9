package staking

import (
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
)

// The provider's queries, for client.Query. An answer that has a Next is one page, for client.QueryPages.
var (
	// OverviewQuery gives the settings, the horizon and the total stake.
	OverviewQuery = provider.OverviewQuery
	// StakeQuery gives one account's delegations and withdrawals.
	StakeQuery = provider.StakeQuery
	// RewardsQuery gives what an account can claim, and CommissionsQuery what each validator keeps.
	RewardsQuery     = provider.RewardsQuery
	CommissionsQuery = provider.CommissionsQuery
	// WithdrawalsQuery lists everyone's withdrawals, and DelegatorsQuery one validator's holders.
	WithdrawalsQuery = provider.WithdrawalsQuery
	DelegatorsQuery  = provider.DelegatorsQuery
	// ValidatorQuery gives one validator with its penalties, and the next two list all of each.
	ValidatorQuery  = provider.ValidatorQuery
	ValidatorsQuery = provider.ValidatorsQuery
	PenaltiesQuery  = provider.PenaltiesQuery
	// LossesQuery gives what one account has lost to penalties.
	LossesQuery = provider.LossesQuery
	// DuplicateQuery tells whether a penalty already answers a double-sign.
	DuplicateQuery = provider.DuplicateQuery
	// LedgerQuery gives one ledger, LedgersQuery all, and GenesisQuery what a consumer started from.
	LedgerQuery  = provider.LedgerQuery
	LedgersQuery = provider.LedgersQuery
	GenesisQuery = provider.GenesisQuery
	// LedgerDetailQuery is LedgerQuery with the limit and the price of the ledger's state.
	LedgerDetailQuery = provider.LedgerDetailQuery
	// LineageQuery says whom a ledger succeeded, and who succeeded it.
	LineageQuery = provider.LineageQuery
	// TipQuery gives the newest header that the provider has read of a consumer.
	TipQuery = provider.TipQuery
	// EndingQuery gives the closings and the votes on a retired ledger's last block.
	EndingQuery = provider.EndingQuery
	// VotesQuery gives the motions under way.
	VotesQuery = provider.VotesQuery
	// LineQuery gives the books of a ledger's transfers, and PassageQuery those of one. Package transfers reads both for you.
	LineQuery    = transfer.LineQuery
	PassageQuery = transfer.PassageQuery
	// AllowedQuery gives the ledgers to which the provider lets an issued currency go.
	AllowedQuery = transfer.AllowedQuery
)

// What the queries take.
type (
	// A StakeRequest names an Account.
	StakeRequest = provider.StakeRequest
	// A WithdrawalsRequest is empty for the first page.
	WithdrawalsRequest = provider.WithdrawalsRequest
	// A DelegatorsRequest names a Validator.
	DelegatorsRequest = provider.DelegatorsRequest
	// A ValidatorName is the request of ValidatorQuery.
	ValidatorName = provider.ValidatorName
	// A ValidatorsRequest is empty for the first page.
	ValidatorsRequest = provider.ValidatorsRequest
	// A PenaltiesRequest is empty for the first page.
	PenaltiesRequest = provider.PenaltiesRequest
	// An Accusation is the request of DuplicateQuery.
	Accusation = provider.Accusation
	// A LossesRequest names an Account.
	LossesRequest = provider.LossesRequest
	// A LedgerRequest names a ledger by its Name or its ID.
	LedgerRequest = provider.LedgerRequest
	// A LedgersRequest is empty for the first page.
	LedgersRequest = provider.LedgersRequest
	// A LineRequest names a Ledger.
	LineRequest = transfer.LineRequest
	// A PassageRequest names a transfer and its Destination.
	PassageRequest = transfer.PassageRequest
)

// What the queries give.
type (
	// An Overview is the network at one height.
	Overview = provider.Overview
	// An AccountStake is a page of one account's Delegations and Withdrawals.
	AccountStake = provider.AccountStake
	// AccountRewards is a page of one account's Rewards.
	AccountRewards = provider.AccountRewards
	// A CommissionList is a page of Commissions.
	CommissionList = provider.CommissionList
	// A WithdrawalList is a page of Withdrawals.
	WithdrawalList = provider.WithdrawalList
	// A LossList is a page of Losses.
	LossList = provider.LossList
	// A DelegatorList is a page of Delegators.
	DelegatorList = provider.DelegatorList
	// A ValidatorDetail is a Validator with its count of Holders and its Penalties.
	ValidatorDetail = provider.ValidatorDetail
	// A ValidatorList is a page of Validators.
	ValidatorList = provider.ValidatorList
	// A PenaltyList is a page of Penalties.
	PenaltyList = provider.PenaltyList
	// A LedgerDetail is a Ledger with its StateTerms.
	LedgerDetail = provider.LedgerDetail
	// A Ledger is the provider's record of one: its State, Terms, approvals and acknowledgement.
	Ledger = provider.Ledger
	// A LedgerList is a page of Ledgers.
	LedgerList = provider.LedgerList
	// A Lineage is a ledger with its Predecessor, its Successor and its Namesakes.
	Lineage = provider.Lineage
	// A Tip is the Height and Hash of a header that can be believed for ever.
	Tip = provider.Tip
	// An End is the Height, Hash and State root of the last block that counts on a retired ledger.
	End = provider.End
	// An Ending is a ledger's End, or the Closers and Votes that have yet to decide it.
	Ending = provider.Ending
	// A Closer is a Key that has closed a ledger at a Height.
	Closer = provider.Closer
	// An EndTally is a block with the Voters who back it as the last.
	EndTally = provider.EndTally
	// Votes are the motions that are Open, and those that have passed and are Scheduled.
	Votes = provider.Votes
	// A Line is the provider's books of a ledger and its successors.
	Line = transfer.Line
	// A Passage is what those books know of one transfer.
	Passage = transfer.Passage
)

// The parts of those answers.
type (
	// A Delegation is an Amount that is bonded to a Validator.
	Delegation = provider.Delegation
	// A Reward is an Amount of an Asset.
	Reward = provider.Reward
	// A Withdrawal is an Amount that left a Validator, and its Wait.
	Withdrawal = provider.Withdrawal
	// An OwnedWithdrawal is a Withdrawal with its Account.
	OwnedWithdrawal = provider.OwnedWithdrawal
	// A Wait is the Reason why a withdrawal is not paid yet, and the Earliest and Latest that it will be.
	Wait = provider.Wait
	// A Delegator is an Account with its bonded Amount, and what is Unbonding.
	Delegator = provider.Delegator
	// A Validator is one that has registered, with its Stake and Status.
	Validator = provider.Validator
	// A Commission is a Rate, and what it is RisingTo.
	Commission = provider.Commission
	// A ValidatorCommission is a Commission with its Validator.
	ValidatorCommission = provider.ValidatorCommission
	// A Penalty is one validator's Offence, and the Amount that it costs.
	Penalty = provider.Penalty
	// A PenaltyStage is a penalty as it stood before further evidence raised it.
	PenaltyStage = provider.PenaltyStage
	// A Loss is the Amount that one account lost to a Penalty.
	Loss = provider.Loss
	// A Deadline is the time and the provider height at which a ledger's state changes.
	Deadline = provider.Deadline
	// A Relative is a ledger's ID, Name and State.
	Relative = provider.Relative
	// A Handover is a Relative with the Height of a takeover.
	Handover = provider.Handover
	// A Tally is a Motion with its Voters and their Power.
	Tally = provider.Tally
	// A Motion retires a consumer, changes settings or changes a ledger's terms.
	Motion = provider.Motion
	// A SettingChange is one setting's new value, in its text form.
	SettingChange = provider.SettingChange
	// A TermsChange is a ledger's new version or fee.
	TermsChange = provider.TermsChange
	// A Link counts the transfers between the provider and a Line.
	Link = transfer.Link
	// A Stock is an Amount of another's Asset that a Line holds.
	Stock = transfer.Stock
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
