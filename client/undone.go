package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
	"harbor/client/internal/verify"
	"harbor/internal/crosschain/provider"
)

// StatusUndone is the status of a transaction that succeeded in a block which its ledger's successor lacks.
const StatusUndone = "undone"

// StatusVoid is the status of a transaction for which ErrVoid holds.
const StatusVoid = "void"

// ErrVoid is a proven and final no: validators have ended the ledger, and no block up to that end holds the transaction.
// A block that they gave up may have held it, and no node in reach shows whether one did. It is safe to sign afresh.
var ErrVoid = errors.New("the transaction is void: validators ended its ledger without it, so no receipt of it counts; " +
	"it is safe to send a new one to a successor")

// StatusUnchecked is the status of a transaction that succeeded, while ErrUnchecked holds. It is not final.
const StatusUnchecked = "unchecked"

// ErrUnchecked means that a success is proven to be in its block, but not that the block still counts.
var ErrUnchecked = errors.New("nothing proves yet that no takeover has undone it")

// Undone is a proven and final no: a block is saved on its ledger, but a successor has taken over from
// an earlier one. What it did is not on the successor, where it is safe to sign afresh.
type Undone struct {
	Ledger string
	Height uint64
	// Successor has only its Height, if a vote has given the block up and no successor has launched yet.
	Successor provider.Handover
}

func (u *Undone) Error() string {
	if u.Successor.ID == 0 {
		return fmt.Sprintf("block %d of %s was undone, since validators ended the ledger at block %d; what it paid is still owed on any successor",
			u.Height, u.Ledger, u.Successor.Height)
	}
	return fmt.Sprintf("block %d of %s was undone, since ledger %d took over from block %d; what it paid is still owed there",
		u.Height, u.Ledger, u.Successor.ID, u.Successor.Height)
}

// CheckKept returns nil if the block at a height still counts, *Undone if a takeover has undone it, and otherwise
// ErrUnchecked. A ledger that runs proves this by itself, so it is usable without the provider.
func (l *Ledger) CheckKept(ctx context.Context, height uint64) error {
	fate, err := l.tracker.Fate(ctx)
	return l.keptBy(&fate, err, height)
}

// keptBy is CheckKept by a fate, or by why that is unknown.
func (l *Ledger) keptBy(fate *standing.Fate, unknown error, height uint64) error {
	switch last, hasEnded := fate.Last(); {
	case unknown != nil:
		return fmt.Errorf("block %d is saved, but %w: %w", height, ErrUnchecked, unknown)
	case !hasEnded || height <= last:
		return nil
	case fate.Successor == nil:
		return &Undone{l.String(), height, provider.Handover{Height: last, NoBlocks: last == 0}}
	default:
		return &Undone{l.String(), height, *fate.Successor}
	}
}

// checkSuccess is CheckKept for a receipt, which may be nil. A failure stands wherever its block does.
func (l *Ledger) checkSuccess(ctx context.Context, r *Receipt) error {
	if r == nil || !r.Succeeded() {
		return nil
	}
	return l.CheckKept(ctx, r.Height)
}

// despiteUndone repeats a read that failed because the profile had seen a block which has been undone. The nodes
// that are left may never get that block.
func despiteUndone[T any](ctx context.Context, l *Ledger, read func() (T, error)) (T, error) {
	floor := l.Seen()
	answer, err := read()
	if !nodes.IsUnserved(err) || floor == 0 || l.verifier.IsProvider() {
		return answer, err
	}
	// The provider's record of an end lowers Seen.
	if _, _ = nodes.Briefly(ctx, l.tracker.Glimpse); l.Seen() >= floor {
		return answer, err
	}
	l.remember(Known{Height: l.Seen(), Ended: true})
	return read()
}

// fromKeptBlock gives an answer only from a block that counts. A follower may not have heard of its ledger's end, and
// answer from a later block, or from an earlier one. That takes a question to the provider, but only once the block's lease has ended.
func fromKeptBlock[Value any](ctx context.Context, l *Ledger, query func() (Answer[Value], error)) (Answer[Value], error) {
	answer, err := despiteUndone(ctx, l, query)
	if answer.Height == 0 || l.verifier.IsProvider() || verify.IsLeased(answer) {
		return answer, err
	}
	if verify.PrecedesRetirement(answer) {
		// Only clocks that are all slow can hide an end, so the provider may stay silent.
		_, _ = nodes.Briefly(ctx, l.tracker.Glimpse)
	} else if unknown := l.tracker.FindEnd(ctx); unknown != nil {
		return Answer[Value]{}, fmt.Errorf("the answer is from block %d, which may have been undone: %w", answer.Height, unknown)
	}
	if l.verifier.MissesEnd(answer.Height) {
		return query()
	}
	return answer, err
}
