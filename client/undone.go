package client

import (
	"context"
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// StatusUndone is the status of a transaction that succeeded in a block which its ledger's successor lacks.
const StatusUndone = "undone"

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

// Undone returns nil unless the provider soon proves that a takeover has undone the block at a height.
// A consumer is usable without the provider, so silence is no error.
func (l *Ledger) Undone(ctx context.Context, height uint64) *Undone {
	if l.domain.Ledger == chain.ProviderID || l.isLive() {
		return nil
	}
	if lineage, err := briefly(ctx, l.Lineage); err == nil && lineage.Successor != nil && lineage.Successor.Lacks(height) {
		return &Undone{l.String(), height, *lineage.Successor}
	}
	return nil
}

// undoneSuccess is Undone for a receipt, which may be nil. A failure stands wherever its block does.
func (l *Ledger) undoneSuccess(ctx context.Context, r *Receipt) *Undone {
	if r == nil || !r.Succeeded() {
		return nil
	}
	return l.Undone(ctx, r.Height)
}
