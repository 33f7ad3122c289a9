package assetmodel

import (
	"fmt"
	"maps"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/transfer"
)

// A Balance is how the transfers of a network stand.
type Balance struct {
	Delivered uint64 `json:"delivered"`
	Returned  uint64 `json:"returned"`
	InFlight  uint64 `json:"in_flight"`
	// OldestInFlight is when that one was sent.
	OldestInFlight chain.Time `json:"oldest_in_flight,omitzero"`

	open map[app.TransferID]passage
}

// A line is the accounts of a ledger and its successors, joined.
type line struct {
	*Account
	stray uint64
	ended map[app.TransferID]chain.Transfer
}

// Reconcile matches each transfer's end with its start, over accounts in order of id. They may have been
// read up to different moments. If they are all of the network's, it also checks that each asset is conserved.
func Reconcile(accounts []*Account, whole bool) (*Balance, error) {
	b := &Balance{open: map[app.TransferID]passage{}}
	lines, lineOf := map[chain.Asset]*line{}, map[chain.LedgerID]chain.Asset{}
	for _, a := range accounts {
		if lines[a.currency] == nil {
			lines[a.currency] = &line{ended: map[app.TransferID]chain.Transfer{}}
		}
		l := lines[a.currency]
		l.Account, l.stray, lineOf[a.id] = a, l.stray+a.stray, a.currency
		// What a predecessor did after the state that its successor took over has no effect.
		maps.DeleteFunc(b.open, func(id app.TransferID, _ passage) bool { return id.Origin == a.currency && id.Number > a.inherited })
		maps.Copy(l.ended, a.ended)
		for _, p := range a.sent {
			b.open[idOf(&p.Transfer)] = p
		}
	}
	// surplus is what is held or in flight of each asset, less what its home has put aside. It may wrap.
	surplus, ended := map[chain.Asset]uint64{}, map[app.TransferID]bool{}
	for currency, l := range lines {
		surplus[currency] -= l.abroad - l.stray
		for holder, amount := range l.holdings {
			surplus[holder.Asset] += amount
		}
		for id, end := range l.ended {
			start, seen := b.open[id]
			destination, known := lineOf[end.Destination]
			switch origin := lines[id.Origin]; {
			case ended[id]:
				return nil, fmt.Errorf("transfer %v has ended on two ledgers", id)
			case end.Refusal == "" && known && destination != currency:
				return nil, fmt.Errorf("transfer %v to ledger %d arrived on ledger %d", id, end.Destination, l.id)
			case seen && !isSame(start.Transfer, end):
				return nil, fmt.Errorf("transfer %v left as %+v, and ended as %+v", id, start.Transfer, end)
			case !seen && origin != nil && id.Number <= origin.newest && (whole || id.Number > origin.inherited):
				return nil, fmt.Errorf("transfer %v has ended, but was never sent", id)
			case !seen:
				// It left after the moment up to which its origin was read.
				surplus[end.Asset] -= end.Amount
			}
			if ended[id] = true; end.Refusal == "" {
				b.Delivered++
			} else {
				b.Returned++
			}
			delete(b.open, id)
		}
	}
	for _, p := range b.open {
		if surplus[p.Asset] += p.Amount; b.InFlight == 0 || p.at < b.OldestInFlight {
			b.OldestInFlight = p.at
		}
		b.InFlight++
	}
	for asset, amount := range surplus {
		if amount != 0 && whole {
			return nil, fmt.Errorf("other ledgers and transfers in flight hold %+d more of asset %d than has left its home", int64(amount), asset)
		}
	}
	return b, nil
}

func isSame(start, end chain.Transfer) bool {
	if end.Refusal != "" {
		// The event of a return has the refusal in place of the memo.
		end.Memo, end.Refusal = start.Memo, ""
	}
	return start == end
}

// A Hub is what the provider's state says of one line.
type Hub struct {
	transfer.Line
	// Queued are the transfers after Confirmed.
	Queued []chain.Transfer
}

// ReadHub lists the provider's state for a line. Its query serves only to decode it.
func ReadHub(v *app.View, currency chain.Asset) (*Hub, error) {
	books, err := transfer.LineQuery.Answer(v, transfer.LineRequest{Ledger: currency})
	h := &Hub{Line: books}
	for after := h.Confirmed; after < h.Sent; after++ {
		t, _ := transfer.Queued(v, currency, after)
		h.Queued = append(h.Queued, t)
	}
	return h, err
}

// CheckQueues is for the states of all lines at the moment of the balance. Each transfer in flight must
// be in exactly one queue, past what that queue's reader has taken, and nothing else may be. The provider's
// books of each line must be what it holds and what is in its two queues.
func (b *Balance) CheckQueues(states []*State, hubs []*Hub) error {
	open := maps.Clone(b.open)
	for i, state := range states {
		hub, port := hubs[i], state.Port
		if port.Confirmed > hub.Received || hub.Received > port.Sent || hub.Confirmed > port.Received || port.Received > hub.Sent {
			return fmt.Errorf("ledger %d stands at %+v, and the provider's record of it at %+v", port.Currency, port, hub.Link)
		}
		stock := map[chain.Asset]uint64{}
		for _, queue := range [][]chain.Transfer{state.Outgoing[hub.Received-port.Confirmed:], hub.Queued[port.Received-hub.Confirmed:]} {
			for _, t := range queue {
				if start, found := open[idOf(&t)]; !found || !isSame(start.Transfer, t) {
					return fmt.Errorf("%+v waits in a queue of ledger %d, but is over, was not sent so, or is in another too", t, port.Currency)
				}
				delete(open, idOf(&t))
				stock[t.Asset] += t.Amount
			}
		}
		for holder, amount := range state.Holdings {
			stock[holder.Asset] += amount
		}
		for _, booked := range hub.Stocks {
			stock[booked.Asset] -= booked.Amount
		}
		for asset, difference := range stock {
			if difference != 0 && asset != port.Currency {
				return fmt.Errorf("ledger %d has %+d more of asset %d than the provider's books say", port.Currency, int64(difference), asset)
			}
		}
	}
	for id := range open {
		return fmt.Errorf("transfer %v has not ended, and is in no queue", id)
	}
	return nil
}
