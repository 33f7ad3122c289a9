package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// Retired is why a transaction's fate stays open: its ledger has ended, so no block will come to
// outlive the expiry. The retirement is proven. Which block was the last is not, since no quorum
// has closed the ledger and no successor has taken over: a node may lack or hide the one that holds the transaction.
type Retired struct {
	Ledger string
	// At is a time that no block with transactions is later than.
	At chain.Time
	// Searched is the newest block that the nodes gave. The transaction is proven to be in none up to it.
	Searched uint64
	// Unread is why the blocks could not be searched, if they were not.
	Unread error
}

func (r *Retired) Error() string {
	if r.Unread != nil {
		return fmt.Sprintf("%s, and its blocks cannot be searched for the transaction: %v", r.ended(), r.Unread)
	}
	return fmt.Sprintf("%s; the transaction is in no block up to %d, the last that its nodes gave, but too few validators have signed that none followed",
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
	// successor is nil unless one is proven.
	successor *provider.Handover
	// reached is the height of the newest block that the provider has read.
	reached uint64
	// closed means that no block can follow the newest that was searched.
	closed bool
}

// retirement returns nil unless the provider soon proves one. A consumer is usable without the
// provider, so silence is no error.
func (l *Ledger) retirement(ctx context.Context) *retirement {
	if l.domain.Ledger == chain.ProviderID || l.isLive() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	answer, err := Query(ctx, l.client.anyProvider, provider.LedgerQuery, provider.LedgerRequest{ID: l.domain.Ledger})
	if err != nil || answer.Value.State != provider.StateRetired {
		return nil
	}
	return &retirement{Retired: Retired{Ledger: l.name, At: answer.Value.Deadline.Time}, asOf: answer.Time, reached: answer.Value.ReportedHeight}
}

// isLive reports whether a recent block has been seen, and no successor.
func (l *Ledger) isLive() bool {
	newest := l.seen.newest.Load()
	return newest != nil && l.client.isRecent(newest.Header.Time) && !l.seen.takenOver.Load()
}

func (c *Client) ageOf(h *Header) time.Duration { return c.now().Sub(h.Header.Time.Std()) }

// rulesOut reports whether no block that counts can hold a transaction that was not found. Either it became valid
// only after every lease had ended, or the search reached the block at which the ledger was closed or taken over. It must have
// expired as well: an id does not name its ledger, and the right one could still save it.
func (r *retirement) rulesOut(id chain.TxID) bool {
	s := r.successor
	searchedAll := r.closed || s != nil && (s.NoBlocks || s.Height > 0 && r.Searched >= s.Height)
	return (searchedAll || ValidFrom(id) > r.At) && id.Expiry() < r.asOf
}

// settleRetired is settle on a ledger that has ended. unread is why there is no newest header, if there is none.
func (l *Ledger) settleRetired(ctx context.Context, r *retirement, ids []chain.TxID, newest *Header, unread error) (map[chain.TxID]*Receipt, error) {
	// Without the provider's answer the ids only stay open.
	if lineage, err := l.Lineage(ctx); err == nil {
		r.successor = lineage.Successor
	}
	var found map[chain.TxID]*Receipt
	if unread == nil {
		found, unread = l.search(ctx, ids, newest)
	}
	settled, err := r.decide(ids, newest, found, unread)
	awaitsClosing := func(id chain.TxID) bool {
		_, isSettled := settled[id]
		return !isSettled && id.Expiry() < r.asOf
	}
	if r.closed = unread == nil && r.Searched >= r.reached && slices.ContainsFunc(ids, awaitsClosing) && l.isClosedAt(ctx, newest); r.closed {
		return r.decide(ids, newest, found, nil)
	}
	return settled, err
}

// decide settles ids by what a search up to newest found, or without it if it failed with unread. Its
// error is the *Retired for the ids left open.
func (r *retirement) decide(ids []chain.TxID, newest *Header, found map[chain.TxID]*Receipt, unread error) (map[chain.TxID]*Receipt, error) {
	var searchedTo chain.Time
	if r.Unread = unread; unread == nil {
		r.Searched, searchedTo = newest.Header.Height, newest.Header.Time
	}
	settled := map[chain.TxID]*Receipt{}
	for _, id := range ids {
		if found[id] != nil || id.Expiry() < searchedTo || r.rulesOut(id) {
			settled[id] = found[id]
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
	r := l.retirement(ctx)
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
