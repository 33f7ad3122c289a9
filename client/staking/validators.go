package staking

import "harbor/internal/crosschain/provider"

// The operations of a validator. All but Register must come from its operator.
var (
	// Register makes a validator, whose operator and first delegator is the sender.
	Register = provider.Register
	// Update changes a validator's addresses, RotateKey its signing key and SetCommission its share of the rewards.
	Update        = provider.Update
	RotateKey     = provider.RotateKey
	SetCommission = provider.SetCommission
	// Leave ends a validator for good, and Unjail brings one back after downtime.
	Leave  = provider.Leave
	Unjail = provider.Unjail
	// Approve backs a launch, and Vote a Motion.
	Approve = provider.Approve
	// Close brings a Closing. A validator's supervisor sends it by itself.
	Close = provider.Close
	// VoteEnd backs a block as a retired ledger's last, for when too few of its validators can close it.
	VoteEnd = provider.VoteEnd
	Vote    = provider.Vote
)

// Launch proposes a ledger. Anyone may send it, and then gives the validators its first state.
var Launch = provider.Launch

// ProveKey makes the SigningKey of a Registration or a KeyRotation.
var ProveKey = provider.ProveKey

// What those operations take. Leave and Unjail take a ValidatorName.
type (
	// A Registration is a validator's Name, SigningKey, addresses and first Stake.
	Registration = provider.Registration
	// A SigningKey is a Key with the Proof that its holder agrees to that use.
	SigningKey = provider.SigningKey
	// Addresses are where peers and clients reach a Validator.
	Addresses = provider.Addresses
	// A KeyRotation is a Validator and its next SigningKey.
	KeyRotation = provider.KeyRotation
	// A CommissionChange is a Validator and its next Rate.
	CommissionChange = provider.CommissionChange
	// A NewLedger is a ledger's Name, Terms and first state.
	NewLedger = provider.NewLedger
	// An Approval is a Validator and the Ledger whose launch it backs.
	Approval = provider.Approval
	// A Ballot is a Validator's vote for a Motion, or the withdrawal of one.
	Ballot = provider.Ballot
	// A Closing is a Key's Signature that a retired Ledger ends with its Last block.
	Closing = provider.Closing
	// A PastSet gives the Signers of a Closing once they have been paid.
	PastSet = provider.PastSet
	// An EndBallot is a Validator's vote for the Last block of a retired Ledger, or the withdrawal of one.
	EndBallot = provider.EndBallot
)

// The reasons for which those operations fail.
var (
	ErrNotOperator  = provider.ErrNotOperator
	ErrNoSuchVote   = provider.ErrNoSuchVote
	ErrNotSeated    = provider.ErrNotSeated
	ErrTooManyVotes = provider.ErrTooManyVotes
	ErrBadKeyProof  = provider.ErrBadKeyProof
	ErrNameTaken    = provider.ErrNameTaken
	ErrKeyUsed      = provider.ErrKeyUsed
	ErrNameInUse    = provider.ErrNameInUse
	ErrLedgerEnded  = provider.ErrLedgerEnded
	ErrNoRoom       = provider.ErrNoRoom
)
