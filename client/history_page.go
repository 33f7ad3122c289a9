package client

import (
	"context"
	"errors"
	"fmt"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// A historyPage covers the heights up to last.
type historyPage struct {
	// opening is set only if the page starts at the first block.
	opening Entry
	entries []Entry
	last    uint64
}

func askHistory(ctx context.Context, l *Ledger, account chain.Address, from, to uint64) (historyPage, error) {
	request := &harborv1.GetHistoryRequest{Account: account.String(), FromHeight: from, ToHeight: to}
	return nodes.Ask(ctx, l.pool, 0, func(ctx context.Context, n *nodes.Node) (historyPage, error) {
		return l.askNodeForHistory(ctx, n, account, request)
	})
}

func (l *Ledger) askNodeForHistory(ctx context.Context, n *nodes.Node, account chain.Address, request *harborv1.GetHistoryRequest) (page historyPage, _ error) {
	response, err := n.Service().GetHistory(ctx, request)
	if err != nil {
		return page, err
	}
	if page.last = response.ToHeight; page.last < request.FromHeight || page.last > request.ToHeight {
		return page, errors.New("it sent the history of other blocks than were asked for")
	}
	if request.FromHeight == 1 {
		if page.opening, err = l.believeOpening(ctx, account, response.OpeningProof); err != nil {
			return page, err
		}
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
	return openingOf(account, purse{own: int64(held)}, Event{Ledger: l.domain.Ledger, Time: genesis.Time}), err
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
