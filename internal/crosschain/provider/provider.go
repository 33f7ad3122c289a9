// Package provider is the staking ledger, and the provider's half of cross-chain validation.
//
// Application holds what users send and ask, and Role what the ledger does by itself. A block runs
// in this order:
//
//  1. The parent's attendance is counted, which may prove downtime.
//  2. Packets and evidence are taken. The first proof of an offence bans in this very block.
//  3. Transactions change stake and validators, and bring launches, approvals, votes and closings.
//     Then the provider sends and takes its own transfers.
//  4. Slashes that are due are fixed and collected.
//  5. Motions, ends and launches that have a quorum take effect, and overdue consumers get notice.
//  6. The set is elected, and one update tells all consumers of everything that changed.
//  7. The stake behind that set gets one block's part of the fees.
//  8. The horizon rises, and withdrawals at or below it are paid.
//
// The horizon is the greatest height that is an unbonding period old in time and in blocks, that every
// consumer has matured through, and that is not above the height of a penalty being settled. Stake that
// left at or below it is paid, evidence is in time at or above it, and history below it is dropped.
// Since one number decides all three, no stake is ever both paid and liable.
//
// Each sub-package owns one part of the state: validators, stake, rewards, penalty, ledgers, ending, votes
// and history. This package checks who may do what, and joins them.
package provider

import (
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/rewards"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/crosschain/transfer"
)

const stakingName = "staking"

// Application is the provider's operations and queries.
var Application = &app.Application{
	Name:    stakingName,
	Version: 1,
	Operations: []app.AnyOperation{
		payments.Pay, Delegate, Undelegate, Redelegate, Claim,
		Register, Update, RotateKey, Leave, Unjail, SetCommission,
		Launch, Approve, Vote, Close, VoteEnd, ProposeUpgrade, SetOwner,
	},
	Queries: []app.AnyQuery{
		OverviewQuery, LedgersQuery, LedgerQuery, LedgerDetailQuery, LineageQuery, TipQuery, EndingQuery, GenesisQuery, VotesQuery, ModulesQuery,
		ValidatorsQuery, ValidatorQuery, PenaltiesQuery, LossesQuery, DuplicateQuery,
		StakeQuery, WithdrawalsQuery, DelegatorsQuery,
		transfer.LineQuery, transfer.PassageQuery, transfer.AllowedQuery,
		RewardsQuery, CommissionsQuery,
	},
	OnArrival: receiveFees,
}

// StakePool is the account that holds every unit that is bonded or unbonding, and DepositPool the
// one that holds the deposits of launches.
var (
	StakePool   = stake.Pool
	DepositPool = ledgers.Deposits
)

// The kinds of event about stake. Subject is the validator, and From the holder, except that a
// payout has the holder in To. The funds themselves move in transfer and burn events of StakePool.
const (
	EventDelegate       = stake.EventDelegate
	EventUndelegate     = stake.EventUndelegate
	EventRedelegateFrom = stake.EventRedelegateFrom
	EventRedelegateTo   = stake.EventRedelegateTo
	EventPayout         = stake.EventPayout
	// EventCharge is a holder's share of a slash of its Subject. The events after it say where that
	// was taken: from a bond with their Subject, or from the withdrawal "validator/height".
	EventCharge      = stake.EventCharge
	EventChargedBond = stake.EventChargedBond
	EventChargedExit = stake.EventChargedExit
)

// The kinds of event about a validator, which is their Subject. The first proof of an offence is
// an event whose kind is the offence, followed by a ban or jail unless it was banned already.
const (
	EventRegister  = "register"
	EventUpdate    = "update"
	EventRotateKey = "rotate_key"
	EventLeave     = "leave"
	EventBan       = penalty.EventBan
	EventJail      = penalty.EventJail
	EventSlash     = penalty.EventSlash
	// EventRaise gives a rise in a slash. Under version 2 of the rules, an EventGraver came SlashDelay blocks before.
	EventRaise  = penalty.EventRaise
	EventGraver = penalty.EventGraver
	// EventProven has the Subject "validator/offence/provider height", and EventSweep, which starts the
	// charges for the heights so far, "validator/offence".
	EventProven = penalty.EventProven
	EventSweep  = penalty.EventSweep
)

// The kinds of event about a ledger, whose name is their Subject, and about the network.
const (
	EventLaunched = ledgers.Running
	EventRetiring = ledgers.Retiring
	EventRetired  = ledgers.Retired
	EventEnded    = ledgers.EventEnded
	EventLapsed   = ledgers.EventLapsed
	EventProposed = ledgers.EventProposed
	EventOwner    = ledgers.EventOwner
	EventSettings = "settings"
	// EventEnacted marks a motion that took effect, and EventVoid one that passed but that others had
	// made impossible. Their Subject is the motion's id.
	EventEnacted = "motion_enacted"
	EventVoid    = "motion_void"
	// EventVotesLapsed names a validator that has lost Amount votes, to their age or with its seat.
	EventVotesLapsed = votes.EventLapsed
)

// The kinds of event about rewards.
const (
	// EventFeesShared is what a block shares out, and EventClaim what the account in To has claimed. Their
	// Subject is the asset's id.
	EventFeesShared = rewards.EventShared
	EventClaim      = rewards.EventClaim
	// EventCommission has the rate that the validator in its Subject has asked for, in millionths.
	EventCommission = rewards.EventCommission
)

// CommissionRisePerDay is the most that a validator's commission rises in a day.
const CommissionRisePerDay = rewards.RisePerDay

// The offences.
const (
	OffenceDoubleSign = penalty.DoubleSign
	OffenceDowntime   = penalty.Downtime
)

// SlashDelay is how many blocks after the ban the slash is fixed.
const SlashDelay = penalty.SlashDelay

// The provider's own reasons for a failed transaction.
var (
	ErrLastValidator     = app.NewFailure("last_validator")
	ErrValidatorGone     = app.NewFailure("validator_banned_or_left")
	ErrNotOperator       = app.NewFailure("not_the_operator")
	ErrNoSuchVote        = app.NewFailure("no_such_vote")
	ErrNotSeated         = app.NewFailure("not_in_the_set")
	ErrBadKeyProof       = app.NewFailure("bad_key_proof")
	ErrNameTaken         = validators.ErrNameTaken
	ErrKeyUsed           = validators.ErrKeyUsed
	ErrInsufficientStake = stake.ErrInsufficientStake
	ErrStillMoving       = stake.ErrStillMoving
	ErrTooManyEntries    = stake.ErrTooManyEntries
	ErrNoRewards         = rewards.ErrNothingEarned
	ErrUnsettled         = penalty.ErrUnsettled
	ErrNameInUse         = ledgers.ErrNameInUse
	ErrNoRoom            = ledgers.ErrNoRoom
	ErrLedgerEnded       = ledgers.ErrEnded
	ErrTooManyVotes      = votes.ErrTooMany
)

// ErrTooOld refuses a delivery that needs a set from below the horizon.
var ErrTooOld = history.ErrTooOld

var settingsCell = app.NewCell[chain.Settings]("settings")

func settingsOf(s app.State) *chain.Settings { return new(settingsCell.Get(s)) }
