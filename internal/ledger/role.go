package ledger

import (
	"errors"

	"harbor/app"
	"harbor/chain"
)

// ErrRedundant marks a delivery that would change nothing, such as a repeated packet or evidence
// of an offence already punished. Relays cause these all the time and nobody is at fault.
var ErrRedundant = errors.New("already applied")

// ConsumerNamespace holds the consumer's half of cross-chain validation, apart from its application.
const ConsumerNamespace = "c/"

// A Role is what makes a ledger the provider or a consumer. It keeps everything in the state: a
// block that it runs may be thrown away, and calls that take a View run on any goroutine.
type Role interface {
	// Namespace is where the role's state lives. The provider is its own application, so it shares
	// app.Namespace with its operations and queries.
	Namespace() string
	// Start adds the role's records to the first state, at height 0.
	Start(c *app.Context, genesis *chain.Genesis) (Outcome, error)
	// Begin runs first in every full block.
	Begin(b *Block)
	// Deliver checks and applies a packet or evidence, before the block's transactions. It makes
	// its cheap checks first, and returns ErrRedundant before it checks any signature. On an error
	// its writes are undone, a leader leaves the delivery out, and a block that holds it is invalid.
	Deliver(b *Block, delivery *chain.Delivery) error
	// End runs last in every full block.
	End(b *Block) Outcome
	// Entry returns the entry of this ledger's log (updates, or the outbox) that follows the first
	// `after` entries, and the end of the log before it.
	Entry(v *app.View, after uint64) (entry []byte, before chain.LogEnd, found bool)
	// Inbox tells a relay how far this ledger has read another's log. It is false if this ledger
	// takes nothing from that one.
	Inbox(v *app.View, from chain.LedgerID) (Inbox, bool)
	// NarrowProof returns of a packet's proof of transfers only what Deliver would read.
	NarrowProof(v *app.View, header *chain.Header, proof []byte) []byte
}

// A Block is what a role sees of the block that is being run.
type Block struct {
	// Context is unmetered and confined to the role's namespace. It has the time, and the turn as its height.
	*app.Context
	// Number is the block's own height.
	Number uint64
	// Previous is the outcome of the parent, or of Start. Its NextSigners sign this block.
	Previous *Outcome
	// Attendance is who signed the last full block. It is nil in the first block.
	Attendance *Attendance
	// Arriving is where Deliver leaves the transfers that End is to take.
	Arriving []chain.Transfer
	// Freed counts the ledger's own transfers that the block has confirmed.
	Freed int
	// ArrivingFrom is the time of the provider's block that proves them, and ArrivingDating is the provider's in that block.
	ArrivingFrom   chain.Time
	ArrivingDating *app.Dating
	// Taken is where Deliver leaves what the provider had taken at TakenAsOf, for End to settle what is withheld.
	Taken     *app.Intake
	TakenAsOf chain.Time

	execution *execution
}

// Attendance is the verified record of who signed a block.
type Attendance struct {
	// Height is the block's turn. The certificate has its own height.
	Height         uint64
	Time           chain.Time
	ProviderHeight uint64
	Signers        *chain.Set
	Certificate    *chain.Certificate
	// Recorder is the leader of the block that holds the record. It may have left signatures out.
	Recorder string
}

// An Outcome is what a block fixes for the next one.
type Outcome struct {
	// NextSigners is the stake after provider block NextProviderHeight. A role returns the same
	// pointer as before when the set has not changed.
	NextSigners        *chain.Set
	NextProviderHeight uint64
	// StateTerms are zero under the first rules.
	StateTerms chain.StateTerms
	// BlockGap is zero unless the ledger makes quick blocks.
	BlockGap chain.Duration
	Standing
}

// Standing is the part of an Outcome that the ledger stores as it is.
type Standing struct {
	// MaturedThrough and Log go in the header.
	MaturedThrough uint64
	Log            chain.LogEnd
	// LeaseEnd is the latest time that the next block may have and still hold transactions. Past
	// it, the only valid block is a hand-over, which holds a packet. The provider's is EndOfTime.
	LeaseEnd chain.Time
	// Retiring means that the ledger has applied its notice. Past RetireAt no block is valid at all.
	Retiring bool
	RetireAt chain.Time
	Settings chain.Settings
	Terms    chain.Terms
}

// An Inbox is where a ledger stands in the log of another.
type Inbox struct {
	// Height and Time are those of the newest header applied, and Log the entries consumed.
	Height uint64
	Time   chain.Time
	Log    chain.LogEnd
	// MaturedThrough is the acknowledgement that the provider has taken from that consumer.
	MaturedThrough uint64
	// Trusted is the set that a consumer will check the next packet against. The provider has none.
	Trusted *chain.Set
}
