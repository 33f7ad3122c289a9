package verdict

import (
	"encoding/json"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// accounts replays one ledger for the witness's own accounts and items.
type accounts struct {
	balances journal[chain.Address, int64]
	items    journal[uint64, item]
}

type item struct {
	Owner chain.Address `json:"owner"`
	Price uint64        `json:"price"`
}

// fundsAndItems works out from each signed operation whether it should succeed and what it should
// move, and requires that its receipt and every later read agree.
func (e *Evidence) fundsAndItems(f *finding) {
	books := map[*ledger]*accounts{}
	for _, l := range e.ledgers {
		books[l] = e.replay(l, f)
	}
	for _, r := range e.reads {
		switch book := books[r.ledger]; r.name {
		case "balance":
			f.saw("balances")
			want := fmt.Sprint(book.balances.at(r.question.Account, r.height))
			f.require(r.answer == want, "%v gave %v a balance of %q at %d, not %s", r.source, r.question.Account, r.answer, r.height, want)
		case "item":
			f.saw("owners")
			var got item
			readable := r.failure == "no_such_item" || json.Unmarshal([]byte(r.answer), &got) == nil
			want := book.items.at(r.question.Item, r.height)
			f.require(readable && got == want, "%v showed item %d as %v at %d, not %v", r.source, r.question.Item, got, r.height, want)
		}
	}
}

func (e *Evidence) replay(l *ledger, f *finding) *accounts {
	book := &accounts{journal[chain.Address, int64]{}, journal[uint64, item]{}}
	for _, b := range l.blocks {
		for index, result := range b.results {
			if index < len(b.txs) && e.owns(b.txs[index].Sender) {
				book.judge(l, place{b.Height, index}, f)
			}
			for _, event := range result.Events {
				if !movesFunds(event) {
					continue
				}
				if e.owns(event.To) {
					credit(book.balances, event.To, b.Height, int64(event.Amount))
				}
				if e.owns(event.From) {
					f.require(index < len(b.txs) && b.txs[index].Sender == event.From,
						"%v block %d took funds from %v without its signature", l, b.Height, event.From)
					credit(book.balances, event.From, b.Height, -int64(event.Amount))
				}
			}
		}
	}
	return book
}

func movesFunds(event chain.Event) bool {
	return event.Kind == chain.EventTransfer || event.Kind == chain.EventFee || event.Kind == chain.EventBurn
}

// A forecast is what a transaction should do.
type forecast struct {
	sender chain.Address
	funds  int64
	fails  bool
	// mayFail is for operations on stake, which the stake's own book judges once they have succeeded.
	mayFail bool
	// spent is what leaves the sender, and paid what reaches others by name.
	spent uint64
	paid  []record.Payment
	item  uint64
	after item
}

func (w *forecast) spend(to chain.Address, amount uint64) {
	w.fails = w.fails || int64(amount) > w.funds
	w.spent += amount
	if to != w.sender {
		w.funds -= int64(amount)
	}
	if !to.IsZero() {
		w.paid = append(w.paid, record.Payment{To: to, Amount: amount})
	}
}

func arguments[T any](operation chain.Operation) T {
	value, _ := codec.Decode[T](operation.Body) // Unreadable arguments forecast nothing, which no receipt matches.
	return value
}

func (a *accounts) step(w *forecast, operation chain.Operation, height uint64) {
	take := func(id uint64) item {
		w.item = id
		return a.items.at(id, height)
	}
	switch operation.Kind {
	case "pay":
		payment := arguments[record.Payment](operation)
		w.spend(payment.To, payment.Amount)
	case "mint":
		w.fails, w.after = !take(arguments[record.Minting](operation).Item).Owner.IsZero(), item{Owner: w.sender}
	case "give":
		gift := arguments[record.Gift](operation)
		w.fails, w.after = take(gift.Item).Owner != w.sender, item{Owner: gift.To}
	case "sell":
		offer := arguments[record.Offer](operation)
		w.fails, w.after = take(offer.Item).Owner != w.sender, item{w.sender, offer.Price}
	case "buy":
		offer := arguments[record.Offer](operation)
		held := take(offer.Item)
		w.fails, w.after = held.Price != offer.Price || held.Owner == w.sender, item{Owner: w.sender}
		w.spend(held.Owner, offer.Price)
	case "delegate":
		w.mayFail = true
		w.spend(chain.Address{}, arguments[record.StakeChange](operation).Amount)
	case "register":
		w.mayFail = true
		w.spend(chain.Address{}, arguments[record.Registration](operation).Stake)
	default:
		w.mayFail = true
	}
}

func (a *accounts) judge(l *ledger, p place, f *finding) {
	tx, result := l.at(p.height).txs[p.index], l.at(p.height).results[p.index]
	w := forecast{sender: tx.Sender, funds: a.balances.at(tx.Sender, p.height) - int64(l.genesis.Terms.Fee)}
	for _, operation := range tx.Operations {
		a.step(&w, operation, p.height)
	}
	w.fails = w.fails || tx.After != nil && !l.succeededBefore(*tx.After, p)
	events := slices.DeleteFunc(slices.Clone(result.Events), func(event chain.Event) bool {
		return event.Kind == chain.EventFee && event.Amount == l.genesis.Terms.Fee || tx.Memo != "" && event == chain.Event{Kind: chain.EventHasMemo}
	})
	if result.Failure != "" {
		f.saw("failures")
		f.require(w.fails || w.mayFail, "%v failed %v with %s, though it could run", l, tx.ID, result.Failure)
		f.require(len(events) == 0, "%v failed %v, which still had effects", l, tx.ID)
		return
	}
	f.saw("successes")
	f.require(!w.fails, "%v ran %v, which had to fail", l, tx.ID)
	var spent uint64
	for _, event := range events {
		if movesFunds(event) {
			spent += event.Amount
			if len(w.paid) > 0 && w.paid[0] == (record.Payment{To: event.To, Amount: event.Amount}) {
				w.paid = w.paid[1:]
			}
		}
	}
	f.require(spent == w.spent && len(w.paid) == 0, "%v moved other funds than %v was signed for", l, tx.ID)
	if w.item != 0 {
		a.items.set(w.item, p.height, w.after)
	}
}
