package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// StatusUndone is the status of a transaction that succeeded in a block which its ledger's successor lacks.
const StatusUndone = "undone"

// StatusUnchecked is the status of a transaction that succeeded, while ErrUnchecked holds. It is not final.
const StatusUnchecked = "unchecked"

// ErrUnchecked means that a success is proven to be in its block, but not that the block still counts.
var ErrUnchecked = errors.New("its ledger shows no recent block by this machine's clock, and only the provider can say whether a takeover has undone it")

// Undone is a proven and final no: a block is saved on its ledger, but a successor has taken over from
// an earlier one. What it did is not on the successor, where it is safe to sign afresh.
type Undone struct {
	Ledger    string
	Height    uint64
	Successor provider.Handover
}

func (u *Undone) Error() string {
	return fmt.Sprintf("block %d of %s was undone, since ledger %d took over from block %d; what it paid is still owed there",
		u.Height, u.Ledger, u.Successor.ID, u.Successor.Height)
}

// CheckKept returns nil if the block at a height still counts, *Undone if a takeover has undone it, and otherwise
// ErrUnchecked. A ledger that runs has no successor, so it is usable without the provider.
func (l *Ledger) CheckKept(ctx context.Context, height uint64) error {
	if l.lookForSuccessor(ctx); !l.mayBeTakenOver(ctx) {
		return nil
	}
	lineage, err := askUnlessItRuns(ctx, l, Lineage{}, l.Lineage)
	switch {
	case err != nil:
		return fmt.Errorf("block %d of %v is saved, but %w: %w", height, l, ErrUnchecked, err)
	case lineage.Successor != nil && lineage.Successor.Lacks(height):
		return &Undone{l.String(), height, *lineage.Successor}
	}
	return nil
}

// lookForSuccessor gives the provider a moment to prove a successor, since to a slow clock a stopped ledger's last block
// can seem recent. Its answer or its silence then stands for as long as a block does, however the wait ended, or a caller
// that always gives up early would never be served. Options.Node forbids the question, and a near deadline has no time for it.
func (l *Ledger) lookForSuccessor(ctx context.Context) {
	if deadline, set := ctx.Deadline(); set && time.Until(deadline) < staleAfter {
		return
	}
	s := l.seen
	s.asking.Lock()
	defer s.asking.Unlock()
	if l.domain.Ledger == chain.ProviderID || l.client.options.Node != "" || s.takenOver.Load() || time.Now().Before(s.askAt) || ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, l.client.successorWithin)
	defer cancel()
	if lineage, err := l.Lineage(ctx); err == nil && lineage.Successor != nil {
		s.takenOver.Store(true)
	}
	s.askAt = time.Now().Add(staleAfter)
}

func (l *Ledger) mayBeTakenOver(ctx context.Context) bool {
	if l.domain.Ledger == chain.ProviderID {
		return false
	}
	runs, _ := l.runs(ctx)
	return !runs
}

// checkSuccess is CheckKept for a receipt, which may be nil. A failure stands wherever its block does.
func (l *Ledger) checkSuccess(ctx context.Context, r *Receipt) error {
	if r == nil || !r.Succeeded() {
		return nil
	}
	return l.CheckKept(ctx, r.Height)
}
