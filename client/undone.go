package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
	"harbor/internal/crosschain/provider"
)

// StatusUndone is the status of a transaction that succeeded in a block which its ledger's successor lacks.
const StatusUndone = "undone"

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

// fromKeptBlock repeats a query that was answered from an undone block, as by a follower that has not heard of the
// ledger's end. It is a plain read, so it asks the provider only about an answer that seems old, and goes on without it.
func fromKeptBlock[Value any](ctx context.Context, l *Ledger, query func() (Answer[Value], error)) (Answer[Value], error) {
	answer, err := despiteUndone(ctx, l, query)
	if answer.Height == 0 || l.verifier.IsProvider() || l.client.verifier.SeemsRecent(answer.Time) {
		return answer, err
	}
	if _, _ = nodes.Briefly(ctx, l.tracker.Glimpse); l.verifier.CheckCounts(answer.Height) == nil {
		return answer, err
	}
	return query()
}
