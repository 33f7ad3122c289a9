package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"harbor/api"
	"harbor/chain"
)

// OpeningBalance is the kind of a history's first entry, whose amount is what the account held as the ledger or the period started.
const OpeningBalance = "opening_balance"

// An Entry is a proven event from or to an account. Its cursor is zero, since only all of a block's results prove that.
type Entry struct {
	Event
	// Change is what the event added to the account's balance of the ledger's own currency, or with a minus took from it.
	// Add these up, and not the amounts: an offer or an undelegation has an amount too, and changes no balance.
	Change int64 `json:"change"`
	// Balance is what the account then holds of that currency.
	Balance uint64 `json:"balance"`
	// Holdings has the other ledger's currency that the event moved, if any. The opening has all that the account held.
	Holdings []Holding `json:"holdings,omitempty"`
}

// History yields all that an account has done on this ledger, a page at a time, from a node that keeps an index.
//
// The opening balance and each entry are proven, and no page is yielded unless it is complete. Only all of a block's
// results prove that, so it reads as much as Events does. It ends with *Undone in place of the first entry that a takeover
// has undone, or after it if the takeover came later, and with ErrUnchecked after the last entry if that cannot be told.
// Unless it ends in an error, it has all that was saved before the call began.
func (l *Ledger) History(ctx context.Context, account chain.Address) iter.Seq2[[]Entry, error] {
	return Statement(ctx, l, StatementRequest{Account: account})
}

// HistoryTrustingIndex is History for the node's own operator, and reads only the blocks that the index names. It ends in
// an error unless the entries add up to today's proven balances, but a node could leave out some that cancel each other.
func (l *Ledger) HistoryTrustingIndex(ctx context.Context, account chain.Address) iter.Seq2[[]Entry, error] {
	return Statement(ctx, l, StatementRequest{Account: account, TrustIndex: true})
}

// A StatementRequest chooses a part of an account's history.
type StatementRequest struct {
	Account chain.Address
	Period
	// TrustIndex reads as HistoryTrustingIndex does.
	TrustIndex bool
}

// Statement is History for a period. Nodes keep no past state, so it works the opening balance out from today's.
// For that it first reads from the period's start to the newest block. So it does for what a successor took over of
// other ledgers' currencies.
func Statement(ctx context.Context, l *Ledger, request StatementRequest) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		r := historyReader{request, l}
		if err := r.read(ctx, func(page []Entry) bool { return yield(page, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

var errLeftOut = errors.New("the node has left something out; if it is yours, delete its index folder and start it again")

type historyReader struct {
	StatementRequest
	ledger *Ledger
}

func (r *historyReader) read(ctx context.Context, take func([]Entry) bool) error {
	l := r.ledger
	if err := l.ready(ctx); err != nil {
		return err
	}
	if err := l.checkCovers(ctx, r.Period); err != nil {
		return err
	}
	inquiry := l.tracker.Inquire()
	end, endUnknown := inquiry.Standing(ctx)
	fate, fateUnknown := inquiry.Fate(ctx)
	if err := l.checkNameBy(&fate); err != nil {
		return err
	}
	closing, err := r.closing(ctx)
	if err != nil {
		return err
	}
	last, err := r.lastBefore(ctx, cmp.Or(r.Until, chain.EndOfTime), closing.height)
	if err != nil {
		return err
	}
	listed, held, err := r.opening(ctx, closing, last)
	if err != nil {
		return err
	}
	// The opening goes with the first page.
	for from, entries := listed.Height+1, []Entry{listed}; from <= last || entries != nil; entries = nil {
		page, err := r.page(ctx, from, last)
		if err != nil {
			return err
		}
		if from == 1 && last > 0 {
			held.own = int64(page.opening.Balance)
			listed = openingOf(r.Account, held, page.opening.Event)
			entries[0] = listed
		}
		for _, entry := range page.entries {
			held.post(&entry, r.Account)
			entries, listed = append(entries, entry), entry
		}
		// This comes between reading and yielding, since a slow caller may have let a takeover pass.
		if fateUnknown == nil {
			fate, fateUnknown = l.tracker.Recheck(ctx)
		}
		if undone, is := errors.AsType[*Undone](l.keptBy(&fate, fateUnknown, closing.height)); is && undone.Successor.Lacks(listed.Height) {
			lacked := slices.IndexFunc(entries, func(e Entry) bool { return undone.Successor.Lacks(e.Height) })
			if undone.Height = listed.Height; lacked >= 0 {
				if undone.Height = entries[lacked].Height; !take(entries[:lacked]) {
					return nil
				}
			}
			return undone
		}
		if from = page.last + 1; !take(entries) {
			return nil
		}
	}
	if err := r.checkSum(ctx, held, last, closing); err != nil {
		return err
	}
	// The caller may have been slow over the last page too.
	if fateUnknown == nil {
		fate, fateUnknown = l.tracker.Recheck(ctx)
	}
	switch {
	case last < closing.height:
		// A later block has shown that the period is over.
		endUnknown = nil
	case closing.height < end.Height:
		endUnknown = fmt.Errorf("the node has blocks only up to %d, and %v went on to block %d; let it catch up", closing.height, l, end.Height)
	}
	return cmp.Or(l.keptBy(&fate, fateUnknown, listed.Height), endUnknown)
}

// lastBefore returns the last block before a time, up to the newest.
func (r *historyReader) lastBefore(ctx context.Context, t chain.Time, newest uint64) (uint64, error) {
	switch t {
	case 0:
		return 0, nil
	case chain.EndOfTime:
		return newest, nil
	}
	first, err := firstAt(ctx, r.ledger, t, 1, newest)
	if err != nil || first > newest {
		return newest, err
	}
	// A node's word that it lacks a header cuts the search short, so the edge needs its proof from this side too.
	header, err := r.ledger.verifier.WithUndone().Header(ctx, first)
	if err == nil && header.Header.Time < t {
		err = errors.New("some headers were denied; try again, or ask a node that keeps every block")
	}
	if err != nil {
		return 0, fmt.Errorf("nothing proves which block of %v is the last before %v: %w", r.ledger, t, err)
	}
	return first - 1, nil
}

// opening returns the zero Entry, and only other ledgers' currencies, if the first page will bring the rest.
func (r *historyReader) opening(ctx context.Context, closing closingBalances, last uint64) (_ Entry, held purse, _ error) {
	height, err := r.lastBefore(ctx, r.Since, closing.height)
	if err == nil && (height > 0 || closing.isSuccessor) {
		held, err = r.heldAfter(ctx, height, closing)
	}
	if err != nil || height == 0 && last > 0 {
		return Entry{}, held, err
	}
	if height == 0 {
		page, err := askHistory(ctx, r.ledger, r.Account, 1, 1)
		held.own = int64(page.opening.Balance)
		return openingOf(r.Account, held, page.opening.Event), held, err
	}
	// Nothing proves a balance at a time after the newest block.
	return openingOf(r.Account, held, Event{Ledger: r.ledger.domain.Ledger, Height: height, Time: min(r.Since, closing.time)}), held, nil
}

func openingOf(account chain.Address, held purse, place Event) Entry {
	place.Event = chain.Event{Kind: OpeningBalance, To: account, Amount: uint64(held.own)}
	return Entry{Event: place, Balance: place.Amount, Holdings: held.holdings()}
}

func (r *historyReader) page(ctx context.Context, from, to uint64) (historyPage, error) {
	if from > to {
		return historyPage{last: to}, nil
	}
	page, err := askHistory(ctx, r.ledger, r.Account, from, to)
	if err == nil && !r.TrustIndex {
		err = r.ledger.checkComplete(ctx, r.Account, from, page)
	}
	return page, err
}

// checkComplete finds each of the account's events in a page, in order, by reading all results of the blocks that it covers.
func (l *Ledger) checkComplete(ctx context.Context, account chain.Address, from uint64, page historyPage) error {
	filter, entries := EventFilter{Account: account}, page.entries
	for from <= page.last {
		blocks, err := l.verifier.FinalBlocks(ctx, BlockRange{From: from, Count: int(min(page.last-from+1, api.MaxPageBlocks)), Results: true})
		if err != nil {
			return fmt.Errorf("the history cannot be shown to be complete from block %d on: %w", from, err)
		}
		for _, block := range blocks {
			matches, err := filter.apply(block)
			if err != nil {
				return err
			}
			for _, m := range matches {
				if len(entries) == 0 || entries[0].Height != m.Height || entries[0].Tx != m.Tx || entries[0].Event.Event != m.Event.Event {
					return fmt.Errorf("the history lacks a %q event of block %d, so %w", m.Kind, m.Height, errLeftOut)
				}
				entries = entries[1:]
			}
		}
		from += uint64(len(blocks))
	}
	if len(entries) > 0 {
		return fmt.Errorf("the history repeats an event of block %d", entries[0].Height)
	}
	return nil
}
