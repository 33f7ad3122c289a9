package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/crosschain/provider"
)

// Retired is why a transaction's fate stays open: its ledger has ended, so no block will come to
// outlive the expiry. The retirement is proven. But the provider has yet to record the ledger's last
// block, or no node gave the blocks up to it, and one of those may hold the transaction.
type Retired struct {
	Ledger string
	// At is a time that no block with transactions is later than.
	At chain.Time
	// Searched is the newest block that the nodes gave. The transaction is proven to be in none up to it.
	Searched uint64
	// Unread is why the blocks could not be searched, if they were not.
	Unread error
	// isLast means that Searched is the last block that counts, so that only the expiry is awaited.
	isLast bool
}

func (r *Retired) Error() string {
	if r.Unread != nil {
		return fmt.Sprintf("%s, and its blocks cannot be searched for the transaction: %v", r.ended(), r.Unread)
	}
	if r.isLast {
		return r.ended() + "; the transaction is in none of its blocks, and counts as expired once its expiry has passed"
	}
	return fmt.Sprintf("%s; the transaction is in no block up to %d, the last that its nodes gave, but the provider has not recorded that block as its last",
		r.ended(), r.Searched)
}

func (r *Retired) Unwrap() error { return r.Unread }

func (r *Retired) ended() string {
	return fmt.Sprintf("%s was retired at %v and will not resume", r.Ledger, r.At)
}

// A retirement is the provider's proof that a ledger has ended, from a block of the time asOf.
type retirement struct {
	Retired
	asOf chain.Time
	// last is the last block that counts, if hasEnded.
	last     uint64
	hasEnded bool
	// isClosed means that a quorum has signed that no block follows last. A vote or a takeover only gives such blocks up.
	isClosed bool
}

// retirement returns nil unless the provider proves one. That decides nothing: it leaves a transaction open.
func (l *Ledger) retirement(ctx context.Context) *retirement {
	if l.domain.Ledger == chain.ProviderID {
		return nil
	}
	answer, _ := l.client.registry.Record(ctx, provider.LedgerRequest{ID: l.domain.Ledger})
	if answer.Value.State != provider.StateRetired {
		return nil
	}
	return &retirement{Retired: Retired{Ledger: l.name, At: answer.Value.Deadline.Time}, asOf: answer.Time}
}

// quickRetirement is retirement for a caller that will ask again, or has another way to go on. It puts the question
// off while blocks seem to come, so that a frozen provider holds up no payment.
func (l *Ledger) quickRetirement(ctx context.Context) *retirement {
	if seen := l.verifier.LastSeen(); seen != nil && l.client.verifier.SeemsRecent(seen.Header.Time) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodes.Brief)
	defer cancel()
	return l.retirement(ctx)
}

// absenceOf returns the final answer for a transaction that was not found, or nil. It must have expired by the provider's
// time as well: an id does not name its ledger, and the right one could still save it.
func (r *retirement) absenceOf(id chain.TxID) error {
	switch {
	case id.Expiry() >= r.asOf:
		return nil
	case ValidFrom(id) > r.At, r.isLast && r.isClosed:
		return ErrExpired
	case r.isLast:
		return ErrVoid
	}
	return nil
}

// settleRetired is settle on a retired ledger. unread is why its blocks cannot be searched, if that is known.
func (l *Ledger) settleRetired(ctx context.Context, r *retirement, ids []chain.TxID, newest *Header, unread error) (map[chain.TxID]verdict, error) {
	// Without the provider's answer the ids only stay open.
	if fate, err := l.tracker.Glimpse(ctx); err == nil {
		r.last, r.hasEnded = fate.Value.Last()
		r.isClosed = fate.Value.End != nil && fate.Value.End.By == provider.EndedByClosings
	}
	if unread == nil && (newest.Header.Height < r.last || r.hasEnded && !r.isClosed) {
		newest, unread = l.verifier.Furthest(ctx)
	}
	var found map[chain.TxID]*Receipt
	if unread == nil {
		found, unread = l.search(ctx, ids, newest)
	}
	// A node may show the header of an undone block, and withhold its results. The blocks that count still decide.
	if unread != nil && newest != nil && r.last > 0 && newest.Header.Height > r.last {
		if newest, unread = l.verifier.Header(ctx, r.last); unread == nil {
			found, unread = l.search(ctx, ids, newest)
		}
	}
	return r.decide(ids, newest, found, unread)
}

// decide settles ids by what a search up to newest found, or without it if it failed with unread. Its
// error is the *Retired for the ids left open.
func (r *retirement) decide(ids []chain.TxID, newest *Header, found map[chain.TxID]*Receipt, unread error) (map[chain.TxID]verdict, error) {
	var searchedTo chain.Time
	if r.Unread = unread; unread == nil {
		r.Searched, searchedTo = newest.Header.Height, newest.Header.Time
	}
	r.isLast = r.hasEnded && r.Searched >= r.last
	settled := map[chain.TxID]verdict{}
	for _, id := range ids {
		if found[id] != nil || id.Expiry() < searchedTo {
			settled[id] = verdictOf(found[id])
		} else if absence := r.absenceOf(id); absence != nil {
			settled[id] = verdict{absence: absence}
		}
	}
	return settled, &r.Retired
}

// blameRetirement corrects an error that would have the user wait for a ledger that has ended. Nodes
// that were halted at the time never hear of the retirement.
func (l *Ledger) blameRetirement(ctx context.Context, err error) error {
	refusal, refused := errors.AsType[*Refusal](err)
	_, unserved := errors.AsType[*NodeError](err)
	if _, named := errors.AsType[*Retired](err); named || !unserved && (!refused || refusal.Code != api.RefusedHalted && refusal.Code != api.RefusedCatchingUp) {
		return err
	}
	r := l.quickRetirement(ctx)
	switch undecided, open := errors.AsType[*Undecided](err); {
	case r == nil:
	case refused && refusal.Code == api.RefusedHalted:
		refusal.Detail = r.ended()
	case refused:
		refusal.Detail = r.ended() + ", and this node cannot tell whether it has the last block"
	case open:
		undecided.Cause = fmt.Errorf("%s: %w", r.ended(), undecided.Cause)
	default:
		return fmt.Errorf("%s: %w", r.ended(), err)
	}
	return err
}
