package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/verify"
)

// A Holding is an account's balance of another ledger's currency after an Entry, and what the entry added to it.
type Holding struct {
	Asset   chain.Asset `json:"asset_id"`
	Change  int64       `json:"change"`
	Balance uint64      `json:"balance"`
}

// A purse is what an account holds on one ledger, or what it gained there in some blocks. A loss is negative.
type purse struct {
	own int64
	// foreign has no zeros.
	foreign map[chain.Asset]int64
}

func (p *purse) addForeign(asset chain.Asset, amount int64) {
	if p.foreign == nil {
		p.foreign = make(map[chain.Asset]int64)
	}
	p.foreign[asset] += amount
	if p.foreign[asset] == 0 {
		delete(p.foreign, asset)
	}
}

func (p *purse) add(other purse, times int64) {
	p.own += times * other.own
	for asset, amount := range other.foreign {
		p.addForeign(asset, times*amount)
	}
}

// post counts an entry, and writes its change and the balances after it there. Only the bank's own four kinds of event
// move funds. The amount of any other is a price, a debt, stake, or a movement's once more.
func (p *purse) post(e *Entry, account chain.Address) {
	var change int64
	if e.From == account {
		change -= int64(e.Amount)
	}
	if e.To == account {
		change += int64(e.Amount)
	}
	switch e.Kind {
	case chain.EventTransfer, chain.EventFee, chain.EventBurn:
		e.Change = change
		p.own += change
	case chain.EventAssetMoved:
		// Other ledgers' currencies only pass through Abroad.
		if asset, err := strconv.ParseUint(e.Subject, 10, 32); err == nil && account != chain.Abroad {
			p.addForeign(chain.Asset(asset), change)
			e.Holdings = []Holding{{chain.Asset(asset), change, uint64(p.foreign[chain.Asset(asset)])}}
		}
	}
	e.Balance = uint64(p.own)
}

func (p *purse) holdings() (all []Holding) {
	for _, asset := range slices.Sorted(maps.Keys(p.foreign)) {
		all = append(all, Holding{Asset: asset, Balance: uint64(p.foreign[asset])})
	}
	return all
}

// isPossible reports whether an account could hold this.
func (p *purse) isPossible() bool {
	return uint64(p.own) <= chain.MaxAmount && !slices.ContainsFunc(p.holdings(), func(h Holding) bool { return h.Balance > chain.MaxAmount })
}

// closingBalances are the proven ones of the newest block that a history reads.
type closingBalances struct {
	purse
	height uint64
	time   chain.Time
	// isSuccessor is false of a ledger that started with none of other ledgers' currencies.
	isSuccessor bool
}

// closing takes a node's newest state even if it was undone: the node keeps no other, so the entries must add up to that.
func (r *historyReader) closing(ctx context.Context) (closingBalances, error) {
	verifier := r.ledger.verifier.WithUndone()
	balance, err := despiteUndone(ctx, r.ledger, func() (Answer[uint64], error) {
		return verify.Query(ctx, verifier, app.Balance, app.BalanceRequest{Account: r.Account})
	})
	if err != nil {
		return closingBalances{}, err
	}
	closing := closingBalances{purse: purse{own: int64(balance.Value)}, height: balance.Height, time: balance.Time}
	for request := (app.AssetsRequest{Account: r.Account}); ; {
		page, err := verify.Query(ctx, verifier, app.Assets, request)
		if err != nil {
			return closing, err
		}
		closing.isSuccessor = page.Value.Currency != r.ledger.domain.Ledger
		// Each answer may be from another block.
		since, err := r.gainBetween(ctx, balance.Height, page.Height)
		if err != nil {
			return closing, err
		}
		holdings := page.Value.Holdings
		isLast := len(holdings) < app.AssetsPerPage
		for _, holding := range holdings {
			closing.addForeign(holding.Asset, int64(holding.Amount))
		}
		for asset, amount := range since.foreign {
			if asset >= request.From && (isLast || asset <= holdings[len(holdings)-1].Asset) {
				closing.addForeign(asset, -amount)
			}
		}
		if isLast {
			return closing, nil
		}
		request.From = holdings[len(holdings)-1].Asset + 1
	}
}

// gainBetween returns how the account's balances after one block differ from those after another, which may be the later.
func (r *historyReader) gainBetween(ctx context.Context, first, second uint64) (gain purse, _ error) {
	var forward purse
	for from, to := min(first, second)+1, max(first, second); from <= to; {
		page, err := r.page(ctx, from, to)
		if err != nil {
			return gain, err
		}
		for i := range page.entries {
			forward.post(&page.entries[i], r.Account)
		}
		from = page.last + 1
	}
	if first <= second {
		return forward, nil
	}
	gain.add(forward, -1)
	return gain, nil
}

// heldAfter works the balances after a block out from the closing ones.
func (r *historyReader) heldAfter(ctx context.Context, height uint64, closing closingBalances) (purse, error) {
	held, err := r.gainBetween(ctx, closing.height, height)
	if err != nil {
		return held, err
	}
	held.add(closing.purse, 1)
	if !held.isPossible() {
		return held, fmt.Errorf("the history gains more than the account holds, so %w", errLeftOut)
	}
	return held, nil
}

// checkSum holds the balances after a block against the proven ones. Whole blocks need no such check, so it reads no more of those.
func (r *historyReader) checkSum(ctx context.Context, held purse, height uint64, closing closingBalances) error {
	if height < closing.height && !r.TrustIndex {
		return nil
	}
	sum, err := r.gainBetween(ctx, height, closing.height)
	if err != nil {
		return err
	}
	sum.add(held, 1)
	switch {
	case sum.own != closing.own:
		return fmt.Errorf("the history adds up to %d, but the account holds %d at block %d, so %w", sum.own, closing.own, closing.height, errLeftOut)
	case !maps.Equal(sum.foreign, closing.foreign):
		return fmt.Errorf("the history does not add up to what the account holds of other ledgers' currencies at block %d, so %w", closing.height, errLeftOut)
	}
	return nil
}
