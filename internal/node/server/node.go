// Package server serves one node's public API: the Connect service of proto/harbor/v1, health and
// metrics. It trusts its node and nobody else, so every request has a bound and a refusal.
package server

import (
	"context"
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
	"harbor/light"
)

// A Status is what the engine says of itself, with how the ledger judges the node's validator.
type Status struct {
	engine.Status
	// Window is what the downtime penalty has counted so far.
	Window attendance.Window
	// WrongKey means that the node lacks the signing key that the ledger has under its validator's name.
	WrongKey bool
	// Closings are this validator's signatures that a retired ledger ends at Height.
	Closings []chain.Closing
}

// ErrUndone means that the node's state is that of a block which a vote or a takeover has given up.
var ErrUndone = errors.New("was undone")

// A Node is what the API needs of a running ledger. Its methods are called from many goroutines.
type Node interface {
	Genesis() *chain.Genesis
	Rules() ledger.Rules
	Blocks() *blockstore.Store
	// Head returns the newest final block, which is flushed and in Blocks. next closes when there
	// is a newer one.
	Head() (head *ledger.Head, next <-chan struct{})
	// AwaitCurrent reports whether the state is recent enough for a call that began now. If the node's proof of that
	// has run out, it waits for its peers' word.
	AwaitCurrent() bool
	// Pin returns the newest state, which the caller releases, or engine.ErrCatchingUp or ErrUndone.
	Pin() (*ledger.Head, *state.Version, error)
	// PinLast is Pin whether or not the node is current. The state is certified, but may be old.
	PinLast() (*ledger.Head, *state.Version)
	// ProveStanding waits for a proof of which block is the newest, as of a nonce. Head is at that block or past it.
	ProveStanding(ctx context.Context, nonce chain.Hash, wait time.Duration) (*light.Proof, error)
	Status() Status
	// CaughtUp is that of Status, for calls that need no more. It seldom takes the engine's time.
	CaughtUp() bool
	// Changed returns a channel that closes when Status().CaughtUp or Stranded may have changed.
	Changed() <-chan struct{}
	// Submit checks transactions, signatures included, and answers for each in order. Unless settle is nil,
	// it is told of each one that this call adds to the pool, as that leaves, whether it was saved.
	Submit(raw [][]byte, backlog bool, settle func(saved bool)) []engine.Admission
	// Pending reports whether the pool holds id. A transaction leaves the pool after its block is
	// in Blocks and before Head announces it, so that a watcher misses none.
	Pending(id chain.TxID) bool
	// Deliver pools a packet or evidence for the leaders. It returns ledger.ErrRedundant if that
	// would change nothing, and engine.ErrCatchingUp if the node cannot tell.
	Deliver(*chain.Delivery) error
	// Evidence returns the double-signs that this node detected lately.
	Evidence() []*chain.Evidence
	// Turn reports whether this node is about to lead, or is halted. changed closes when that
	// changes, and when there is new Evidence.
	Turn() (wanted bool, changed <-chan struct{})
}
