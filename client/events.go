package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
)

// An Event is a proven event and its place.
type Event struct {
	// Cursor resumes after this event.
	Cursor Cursor         `json:"cursor,omitzero"`
	Ledger chain.LedgerID `json:"ledger_id"`
	Height uint64         `json:"height"`
	Time   chain.Time     `json:"time"`
	// Tx is zero if no transaction caused the event, as with a payout.
	Tx chain.TxID `json:"id,omitzero"`
	chain.Event
	// Memo is the transaction's, or that of the transfer which arrived.
	Memo string `json:"memo"`
	// Deposit is set if the event raises a balance of To.
	Deposit *Deposit `json:"deposit,omitempty"`
	// Cause is the transaction whose id is Tx. It is shared, and must not be changed.
	Cause *chain.Tx `json:"-"`
}

// An EventPage is the next events, and how far the reader has got even if there were none.
type EventPage struct {
	Events []Event
	// Sent is set if the filter asks for it.
	Sent []*chain.Tx
	// Cursor resumes after the page. Store it together with the events' effects, and each event
	// takes effect exactly once.
	Cursor Cursor
	// Time is that of the page's block. It is zero on the page that only leads to a successor.
	Time chain.Time

	parent chain.Hash
}

// An EventFilter chooses events.
type EventFilter struct {
	After Cursor
	// Account, unless zero, keeps only events from or to it.
	Account chain.Address
	// Sent also gives the transactions of Account that succeeded, whose events need not name it. That reads every block's body.
	Sent bool
	// With Until, the events end at the first block that is not before it, even for a follower.
	Period
	// TrustIndex, with Account, reads only the past blocks that a node's index names, which saves minutes for each
	// day of a loaded ledger. It is off by default, since a lying node can then leave events out. Turn it on only with a
	// node of your own. See journal/account-history.md.
	TrustIndex bool
	// Follow goes on with new blocks, through any outage, until the context ends.
	Follow bool
	// OneLedger ends with a retired ledger's last block, and leaves out its successors. It needs no provider,
	// and also gives the blocks that a takeover has undone. A name's predecessors still come first, as without it.
	OneLedger bool
	// Waiting, if set, is told why a follower cannot go on, at each try.
	Waiting func(cause error)
}

// A match is an event that a filter keeps, with the place of its result and what follows it there.
type match struct {
	Event
	result int
	// rest begins with the event itself.
	rest []chain.Event
}

func (f *EventFilter) apply(block *Block) (matches []match, _ error) {
	header := &block.Header
	if header.Time < f.Since {
		return nil, nil
	}
	place := cursorOn(header.Ledger, header.Height, 0).after(header.Hash())
	// Most results do not mention the account, and need no decoding.
	for index, encoded := range block.Results {
		if !f.Account.IsZero() && !bytes.Contains(encoded, f.Account[:]) {
			place.Index += chain.CountEvents(encoded)
			continue
		}
		result, err := block.Result(index)
		if err != nil {
			return nil, err
		}
		for i, event := range result.Events {
			place.Index++
			isNew := place.Height > f.After.Height || place.Index > f.After.Index
			if isNew && (f.Account.IsZero() || event.From == f.Account || event.To == f.Account) {
				placed := Event{Cursor: place, Ledger: header.Ledger, Height: header.Height, Time: header.Time, Tx: result.Tx, Event: event}
				matches = append(matches, match{placed, index, result.Events[i:]})
			}
		}
	}
	return matches, nil
}

// pagesOf returns a page for each of some consecutive blocks, which have their results.
func (l *Ledger) pagesOf(ctx context.Context, blocks []*Block, filter *EventFilter) (_ []EventPage, err error) {
	matches, needsBody := make([][]match, len(blocks)), make([]bool, len(blocks))
	for i, block := range blocks {
		if matches[i], err = filter.apply(block); err != nil {
			return nil, err
		}
		needsBody[i] = block.Body == nil && len(matches[i]) > 0 && matches[i][0].Tx != chain.TxID{}
		needsBody[i] = needsBody[i] || block.Body == nil && filter.wantsSent(block)
	}
	if err := l.addBodies(ctx, blocks, needsBody); err != nil {
		return nil, err
	}
	pages := make([]EventPage, len(blocks))
	for i, block := range blocks {
		pages[i].Cursor = cursorOn(l.domain.Ledger, block.Header.Height+1, 0).after(block.Header.Hash())
		pages[i].Time, pages[i].parent = block.Header.Time, block.Header.Parent
		if pages[i].Events, err = l.complete(ctx, block, matches[i]); err != nil {
			return nil, err
		}
		if filter.wantsSent(block) {
			if pages[i].Sent, err = l.sentIn(block, filter.Account); err != nil {
				return nil, err
			}
		}
	}
	return pages, nil
}

func (f *EventFilter) wantsSent(block *Block) bool {
	return f.Sent && block.Header.TxCount > 0 && block.Header.Time >= f.Since
}

// sentIn returns an account's transactions that succeeded in a block.
func (l *Ledger) sentIn(block *Block, account chain.Address) (sent []*chain.Tx, _ error) {
	txs, err := chain.ParseTxs(l.domain.Network, block.Body.Txs)
	if err != nil {
		return nil, err
	}
	for i, tx := range txs {
		if tx.Sender != account {
			continue
		}
		result, err := block.Result(i)
		if err != nil {
			return nil, err
		}
		if result.Failure == "" {
			sent = append(sent, tx)
		}
	}
	return sent, nil
}

// addBodies fetches those that are needed, each run of neighbours together. Only a body has the memos.
func (l *Ledger) addBodies(ctx context.Context, blocks []*Block, needed []bool) error {
	for first := slices.Index(needed, true); first >= 0; first = slices.Index(needed, true) {
		count := slices.Index(append(slices.Clip(needed[first:]), false), false)
		fetched, err := l.verifier.FinalBlocks(ctx, BlockRange{From: blocks[first].Header.Height, Count: count, Body: true})
		if err != nil {
			return err
		}
		for i, block := range fetched {
			blocks[first+i].Body, needed[first+i] = block.Body, false
		}
	}
	return nil
}

// complete gives each match its memo and its deposit.
func (l *Ledger) complete(ctx context.Context, block *Block, matches []match) (events []Event, _ error) {
	if len(matches) == 0 {
		return nil, nil
	}
	currency, err := l.currency(ctx)
	if err != nil {
		return nil, fmt.Errorf("the currency of %v cannot be proven: %w", l, err)
	}
	var tx *chain.Tx
	for _, m := range matches {
		if m.Tx != (chain.TxID{}) {
			if tx == nil || tx.ID != m.Tx {
				if tx, err = chain.ParseTx(l.domain.Network, block.Body.Txs[m.result]); err != nil || tx.ID != m.Tx {
					return nil, errors.Join(fmt.Errorf("block %d has a result without its transaction", m.Height), err)
				}
			}
			m.Memo, m.Cause = tx.Memo, tx
		} else if t, described := chain.TransferAt(m.rest, 0); described {
			m.Memo = t.Memo
		}
		if m.Deposit = depositOf(&m.Event, m.rest[1:], currency); m.Deposit != nil {
			m.Memo = m.Deposit.Memo
		}
		events = append(events, m.Event)
	}
	return events, nil
}
