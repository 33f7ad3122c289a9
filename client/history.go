package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/verify"
)

// OpeningBalance is the kind of a history's first entry, whose amount is what the account held as the ledger started.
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
	return l.history(ctx, account, false)
}

// HistoryTrustingIndex is History for the node's own operator, and reads only the blocks that the index names. It ends in
// an error unless the entries add up to today's proven balance, but a node could leave out some that cancel each other.
func (l *Ledger) HistoryTrustingIndex(ctx context.Context, account chain.Address) iter.Seq2[[]Entry, error] {
	return l.history(ctx, account, true)
}

func (l *Ledger) history(ctx context.Context, account chain.Address, trustsIndex bool) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		if err := l.readHistory(ctx, account, trustsIndex, func(page []Entry) bool { return yield(page, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

var errLeftOut = errors.New("the node has left something out; if it is yours, delete its index folder and start it again")

func (l *Ledger) readHistory(ctx context.Context, account chain.Address, trustsIndex bool, take func([]Entry) bool) error {
	if err := l.ready(ctx); err != nil {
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
		return verify.Query(ctx, l.verifier.WithUndone(), app.Balance, app.BalanceRequest{Account: account})
	})
	if err != nil {
		return err
	}
	var balance, listed uint64
	for from := uint64(1); from <= closing.Height; {
		request := &harborv1.GetHistoryRequest{Account: account.String(), FromHeight: from, ToHeight: closing.Height}
		page, err := nodes.Ask(ctx, l.pool, 0, func(ctx context.Context, n *nodes.Node) (historyPage, error) {
			return l.askHistory(ctx, n, account, request)
		})
		if err == nil && !trustsIndex {
			err = l.checkComplete(ctx, account, from, page)
		}
		if err != nil {
			return err
		}
		// This comes between reading and yielding, since a slow caller may have let a takeover pass.
		if fateUnknown == nil {
			fate, fateUnknown = l.tracker.Recheck(ctx)
		}
		undone, isUndone := errors.AsType[*Undone](l.keptBy(&fate, fateUnknown, closing.Height))
		for i := range page.entries {
			if height := page.entries[i].Height; isUndone && undone.Successor.Lacks(height) {
				if undone.Height = height; !take(page.entries[:i]) {
					return nil
				}
				return undone
			}
			balance = page.entries[i].applyTo(balance, account)
			page.entries[i].Balance, listed = balance, page.entries[i].Height
		}
		if from = page.last + 1; !take(page.entries) {
			return nil
		}
	}
	if balance != closing.Value {
		return fmt.Errorf("the history adds up to %d, but the account holds %d at block %d, so %w", int64(balance), closing.Value, closing.Height, errLeftOut)
	}
	// The caller may have been slow over the last page too.
	if fateUnknown == nil {
		fate, fateUnknown = l.tracker.Recheck(ctx)
	}
	if closing.Height < end.Height {
		endUnknown = fmt.Errorf("the node has blocks only up to %d, and %v went on to block %d; let it catch up", closing.Height, l, end.Height)
	}
	return cmp.Or(l.keptBy(&fate, fateUnknown, listed), endUnknown)
}

// checkComplete finds each of the account's events in a page, in order, by reading all results of the blocks that it covers.
func (l *Ledger) checkComplete(ctx context.Context, account chain.Address, from uint64, page historyPage) error {
	filter, entries := EventFilter{Account: account}, page.entries
	if from == 1 {
		// The opening balance is in no block.
		entries = entries[1:]
	}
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
	if e.Kind != chain.EventTransfer && e.Kind != chain.EventFee && e.Kind != chain.EventBurn && e.Height > 0 {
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

// A historyPage covers the heights up to last.
type historyPage struct {
	entries []Entry
	last    uint64
}

func (l *Ledger) askHistory(ctx context.Context, n *nodes.Node, account chain.Address, request *harborv1.GetHistoryRequest) (page historyPage, _ error) {
	response, err := n.Service().GetHistory(ctx, request)
	if err != nil {
		return page, err
	}
	if page.last = response.ToHeight; page.last < request.FromHeight || page.last > request.ToHeight {
		return page, errors.New("it sent the history of other blocks than were asked for")
	}
	if request.FromHeight == 1 {
		opening, err := l.believeOpening(ctx, account, response.OpeningProof)
		if err != nil {
			return page, err
		}
		page.entries = append(page.entries, opening)
	}
	previous := request.FromHeight - 1
	for _, block := range response.Blocks {
		header, err := l.verifier.Believe(ctx, n, block.GetResults().GetBlock())
		if err != nil {
			return page, err
		}
		if header.Header.Height <= previous || header.Header.Height > page.last {
			return page, errors.New("it sent a history whose blocks are out of order")
		}
		previous = header.Header.Height
		events, err := l.believeHistoryBlock(ctx, &header.Header, block, account)
		if err != nil {
			return page, err
		}
		for _, event := range events {
			page.entries = append(page.entries, Entry{Event: event})
		}
	}
	return page, nil
}

func (l *Ledger) believeOpening(ctx context.Context, account chain.Address, proof []byte) (Entry, error) {
	genesis, err := l.Genesis(ctx)
	if err != nil {
		return Entry{}, err
	}
	held, err := l.verifier.OpeningBalance(genesis, account, proof)
	opening := chain.Event{Kind: OpeningBalance, To: account, Amount: held}
	return Entry{Event: Event{Ledger: l.domain.Ledger, Time: genesis.Time, Event: opening}}, err
}

func (l *Ledger) believeHistoryBlock(ctx context.Context, header *chain.Header, block *harborv1.HistoryBlock, account chain.Address) ([]Event, error) {
	results, err := api.VerifyCompactReceipts(block.Results, header)
	if err != nil {
		return nil, fmt.Errorf("it sent false results for block %d: %w", header.Height, err)
	}
	var matches []match
	for place, result := range results {
		if result.Tx != (chain.TxID{}) && place >= len(block.Transactions) {
			return nil, fmt.Errorf("it sent a result of block %d without its transaction", header.Height)
		}
		for i, event := range result.Events {
			if event.From == account || event.To == account {
				placed := Event{Ledger: header.Ledger, Height: header.Height, Time: header.Time, Tx: result.Tx, Event: event}
				matches = append(matches, match{placed, place, result.Events[i:]})
			}
		}
	}
	return l.complete(ctx, &Block{Body: &chain.Body{Txs: block.Transactions}}, matches)
}
