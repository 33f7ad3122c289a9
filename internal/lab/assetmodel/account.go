// Package assetmodel checks, from events alone, that every transfer between ledgers ends at most once and
// as it was sent, and that each asset is conserved. It shares no rule with the node, and serves the audit,
// the simulator and the property test.
package assetmodel

import (
	"fmt"
	"maps"
	"strconv"

	"harbor/app"
	"harbor/chain"
)

// A Holder is an account and one of the foreign assets that it holds.
type Holder struct {
	Account chain.Address
	Asset   chain.Asset
}

// A State is what a ledger's own state says of other ledgers.
type State struct {
	Port app.Port
	// Abroad is the balance of chain.Abroad.
	Abroad   uint64
	Holdings map[Holder]uint64
	// Outgoing are the transfers after Port.Confirmed.
	Outgoing []chain.Transfer
}

// Read lists a state.
func Read(v *app.View) *State {
	s := &State{Port: v.Port(), Abroad: v.Balance(chain.Abroad), Holdings: map[Holder]uint64{}}
	for holding := range v.Holdings(chain.Address{}) {
		s.Holdings[Holder{holding.Account, holding.Asset}] = holding.Amount
	}
	for after := s.Port.Confirmed; after < s.Port.Sent; after++ {
		t, _ := v.Outgoing(after)
		s.Outgoing = append(s.Outgoing, t)
	}
	return s
}

// A passage is a transfer as one event shows it.
type passage struct {
	chain.Transfer
	at chain.Time
}

// An Account follows the events of one ledger.
type Account struct {
	id       chain.LedgerID
	currency chain.Asset
	holdings map[Holder]uint64
	// abroad is the balance of chain.Abroad, of which stray got there by no transfer.
	abroad, stray uint64
	// inherited is the last number that its first state had given out, and newest that of its last event.
	inherited, newest uint64
	sent              []passage
	ended             map[app.TransferID]chain.Transfer
}

// NewAccount starts from a ledger's first state.
func NewAccount(id chain.LedgerID, first *State) *Account {
	a := &Account{
		id: id, currency: first.Port.Currency, holdings: maps.Clone(first.Holdings), abroad: first.Abroad,
		inherited: first.Port.Sent, newest: first.Port.Sent, ended: map[app.TransferID]chain.Transfer{},
	}
	if a.currency == id {
		a.stray = first.Abroad
	}
	return a
}

// Observe takes a block's events in order, and returns how many were about other ledgers.
func (a *Account) Observe(at chain.Time, events []chain.Event) (count uint64, _ error) {
	for i := 0; i < len(events); i++ {
		move := events[i]
		asset, moves, err := a.move(move)
		if _, described := chain.TransferOf(move); described {
			return count, fmt.Errorf("%s %s moved no funds", move.Kind, move.Subject)
		} else if err != nil {
			return count, err
		} else if !moves {
			continue
		}
		count++
		var next chain.Event
		if i+1 < len(events) {
			next = events[i+1]
		}
		switch t, described := chain.TransferOf(next); {
		case described:
			i++
			err = a.pass(passage{t, at}, next.Kind, move, asset)
		case move.From == chain.Abroad || move.To == chain.Abroad && asset != a.currency:
			err = fmt.Errorf("%d of asset %d went from %v to %v by no transfer", move.Amount, asset, move.From, move.To)
		case move.To == chain.Abroad:
			a.stray += move.Amount
		}
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// move applies an event if it changes a foreign balance or that of chain.Abroad.
func (a *Account) move(event chain.Event) (asset chain.Asset, moves bool, _ error) {
	switch event.Kind {
	case chain.EventTransfer, chain.EventFee, chain.EventBurn:
		if event.To == chain.Abroad {
			a.abroad += event.Amount
		}
		if event.From == chain.Abroad {
			a.abroad -= event.Amount
		}
		return a.currency, event.From == chain.Abroad || event.To == chain.Abroad, nil
	case chain.EventAssetMoved:
	default:
		return 0, false, nil
	}
	number, err := strconv.ParseUint(event.Subject, 10, 32)
	if asset = chain.Asset(number); err != nil || asset == a.currency {
		return 0, false, fmt.Errorf("%q is no foreign asset", event.Subject)
	}
	if from := (Holder{event.From, asset}); event.From != chain.Abroad {
		if a.holdings[from] < event.Amount {
			return 0, false, fmt.Errorf("%v spent %d of asset %d while it held %d", event.From, event.Amount, asset, a.holdings[from])
		}
		if a.holdings[from] -= event.Amount; a.holdings[from] == 0 {
			delete(a.holdings, from)
		}
	}
	if event.To != chain.Abroad {
		a.holdings[Holder{event.To, asset}] += event.Amount
	}
	return asset, true, nil
}

func (a *Account) pass(p passage, kind string, move chain.Event, asset chain.Asset) error {
	from, to := chain.Abroad, p.To
	switch kind {
	case chain.EventSent:
		from, to = p.From, chain.Abroad
	case chain.EventReturned:
		to = p.From
	}
	id := idOf(&p.Transfer)
	_, again := a.ended[id]
	switch {
	case move.From != from || move.To != to || move.Amount != p.Amount || asset != p.Asset:
		return fmt.Errorf("transfer %v moved other funds than it says", id)
	case kind != chain.EventArrived && p.Origin != a.currency:
		return fmt.Errorf("transfer %v is not this ledger's", id)
	case kind == chain.EventSent && p.Number <= a.newest:
		return fmt.Errorf("transfer %v follows number %d", id, a.newest)
	case kind == chain.EventSent:
		a.sent, a.newest = append(a.sent, p), p.Number
	case again:
		return fmt.Errorf("transfer %v has ended twice", id)
	default:
		a.ended[id] = p.Transfer
	}
	return nil
}

func idOf(t *chain.Transfer) app.TransferID {
	return app.TransferID{Origin: t.Origin, Number: t.Number}
}

// Compare holds the ledger's state against its events so far.
func (a *Account) Compare(state *State) error {
	for _, holders := range []map[Holder]uint64{a.holdings, state.Holdings} {
		for holder := range holders {
			if state.Holdings[holder] != a.holdings[holder] {
				return fmt.Errorf("%v holds %d of asset %d, where its events add up to %d", holder.Account, state.Holdings[holder], holder.Asset, a.holdings[holder])
			}
		}
	}
	return nil
}
