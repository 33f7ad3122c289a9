package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/verify"
)

// OpeningBalance is the kind of a history's first entry, whose amount is what the account held as the ledger or the period started.
const OpeningBalance = "opening_balance"

// An Entry is a proven event from or to an account. Its cursor is zero, since only all of a block's results prove that.
type Entry struct {
	Event
	// Balance is what the account then holds of the ledger's own currency.
	Balance uint64 `json:"balance"`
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
// an error unless the entries add up to today's proven balance, but a node could leave out some that cancel each other.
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
// For that it first reads from the period's start to the newest block.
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
	// A node keeps only its newest state, so the entries must add up to that even if it was undone.
	closing, err := despiteUndone(ctx, l, func() (Answer[uint64], error) {
		return verify.Query(ctx, l.verifier.WithUndone(), app.Balance, app.BalanceRequest{Account: r.Account})
	})
	if err != nil {
		return err
	}
	last, err := r.lastBefore(ctx, cmp.Or(r.Until, chain.EndOfTime), closing.Height)
	if err != nil {
		return err
	}
	listed, err := r.opening(ctx, closing, last)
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
			entries[0], listed = page.opening, page.opening
		}
		for _, entry := range page.entries {
			entry.Balance = entry.applyTo(listed.Balance, r.Account)
			entries, listed = append(entries, entry), entry
		}
		// This comes between reading and yielding, since a slow caller may have let a takeover pass.
		if fateUnknown == nil {
			fate, fateUnknown = l.tracker.Recheck(ctx)
		}
		if undone, is := errors.AsType[*Undone](l.keptBy(&fate, fateUnknown, closing.Height)); is && undone.Successor.Lacks(listed.Height) {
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
	if err := r.checkSum(ctx, listed.Balance, last, closing); err != nil {
		return err
	}
	// The caller may have been slow over the last page too.
	if fateUnknown == nil {
		fate, fateUnknown = l.tracker.Recheck(ctx)
	}
	switch {
	case last < closing.Height:
		// A later block has shown that the period is over.
		endUnknown = nil
	case closing.Height < end.Height:
		endUnknown = fmt.Errorf("the node has blocks only up to %d, and %v went on to block %d; let it catch up", closing.Height, l, end.Height)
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

// opening returns the zero Entry if the first page will bring it.
func (r *historyReader) opening(ctx context.Context, closing Answer[uint64], last uint64) (Entry, error) {
	height, err := r.lastBefore(ctx, r.Since, closing.Height)
	if err != nil || height == 0 && last > 0 {
		return Entry{}, err
	}
	if height == 0 {
		page, err := askHistory(ctx, r.ledger, r.Account, 1, 1)
		return page.opening, err
	}
	gain, err := r.gain(ctx, height+1, closing.Height)
	if err == nil && closing.Value-gain > chain.MaxAmount {
		err = fmt.Errorf("the history gains more than the account holds, so %w", errLeftOut)
	}
	// Nothing proves a balance at a time after the newest block.
	return openingOf(r.Account, closing.Value-gain, Event{Ledger: r.ledger.domain.Ledger, Height: height, Time: min(r.Since, closing.Time)}), err
}

func openingOf(account chain.Address, held uint64, place Event) Entry {
	place.Event = chain.Event{Kind: OpeningBalance, To: account, Amount: held}
	return Entry{place, held}
}

// gain returns how the account's balance changed in some blocks. A loss wraps round.
func (r *historyReader) gain(ctx context.Context, from, to uint64) (gain uint64, _ error) {
	for from <= to {
		page, err := r.page(ctx, from, to)
		if err != nil {
			return 0, err
		}
		for _, entry := range page.entries {
			gain = entry.applyTo(gain, r.Account)
		}
		from = page.last + 1
	}
	return gain, nil
}

// checkSum holds the balance after a block against the proven one. Whole blocks need no such check, so it reads no more of those.
func (r *historyReader) checkSum(ctx context.Context, balance, height uint64, closing Answer[uint64]) error {
	if height < closing.Height && !r.TrustIndex {
		return nil
	}
	gain, err := r.gain(ctx, height+1, closing.Height)
	if err == nil && balance+gain != closing.Value {
		return fmt.Errorf("the history adds up to %d, but the account holds %d at block %d, so %w", int64(balance+gain), closing.Value, closing.Height, errLeftOut)
	}
	return err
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

// applyTo returns an account's balance after the entry.
func (e *Entry) applyTo(balance uint64, account chain.Address) uint64 {
	if e.Kind != chain.EventTransfer && e.Kind != chain.EventFee && e.Kind != chain.EventBurn {
		return balance
	}
	if e.From == account {
		balance -= e.Amount
	}
	if e.To == account {
		balance += e.Amount
	}
	return balance
}
