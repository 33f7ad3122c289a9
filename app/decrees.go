package app

import (
	"fmt"
	"math"
	"slices"

	"harbor/chain"
)

// An issuer's bans must also hold wherever its currency has gone, even on a ledger that it allows years later. So
// the home numbers its rulings, keeps each account's newest, and notes how many each destination has been sent.

const (
	// MaxDestinations bounds the ledgers that an issuer has ever allowed.
	MaxDestinations = 64
	// rulingsPerBlock is far below what a destination takes in a block, so decrees fill no queue that is being read.
	// Under version 5 of the rules, the destinations share it.
	rulingsPerBlock = 256
	// decreeRetry spaces the tries for a destination that has no room, or is on earlier rules.
	decreeRetry = 10 * chain.Second
)

// A Destination is a ledger that may hold the currency, and so hears the issuer's rulings.
type Destination struct {
	Ledger chain.LedgerID `json:"ledger_id"`
	// Allowed means that more may go there. Announced means that the provider has been sent that word.
	Allowed   bool `json:"allowed"`
	Announced bool `json:"announced"`
	// Told is the number of the last ruling that has been sent there.
	Told uint64 `json:"told"`
	// LastSent is the number of the transfer that carried the last decree.
	LastSent uint64 `json:"last_sent"`
	// Refusal is why a decree came back, until all that did have got through. They are sent again at RetryAt.
	Refusal string     `json:"refusal,omitempty" max:"32"`
	RetryAt chain.Time `json:"retry_at,omitzero"`
}

type herald struct {
	Rulings      uint64
	Destinations []Destination `max:"64"`
}

var (
	heraldCell = NewCell[herald]("herald")
	// rulings has the account of each ruling that is its newest, and newestRuling is the way back.
	rulings      = NewMap[uint64, chain.Address]("ruling")
	newestRuling = NewMap[chain.Address, uint64]("ruled")
)

// The reasons for which an issued currency does not reach a ledger.
var (
	ErrNotAllowedThere = NewFailure("issuer_forbids_destination")
	ErrCannotFreeze    = NewFailure("destination_cannot_freeze")
	ErrNoSuchLedger    = NewFailure("destination_not_running")
)

func (h *herald) find(id chain.LedgerID) int {
	return slices.IndexFunc(h.Destinations, func(d Destination) bool { return d.Ledger == id })
}

func rule(bank *Context, account chain.Address, isBanned bool) {
	timeBan(bank, account, isBanned)
	if !(Ban{bank.Currency(), account}).set(bank, isBanned) {
		return
	}
	if earlier, found := newestRuling.Get(bank, account); found {
		rulings.Delete(bank, earlier)
	}
	h := heraldCell.Get(bank)
	h.Rulings++
	rulings.Set(bank, h.Rulings, account)
	newestRuling.Set(bank, account, h.Rulings)
	heraldCell.Set(bank, h)
}

func allow(c *Context, a Allowance) error {
	h := heraldCell.Get(c.bank())
	at := h.find(a.Ledger)
	switch {
	case c.isOwn(a.Ledger):
		return ErrInvalid.Because("a currency can always come home")
	case at < 0 && !a.Allowed:
		return ErrNotFound.Because("ledger %d has not been allowed", a.Ledger)
	case at < 0 && len(h.Destinations) == MaxDestinations:
		return ErrNotAllowed.Because("a currency can go to at most %d ledgers", MaxDestinations)
	case at < 0:
		at, h.Destinations = len(h.Destinations), append(h.Destinations, Destination{Ledger: a.Ledger})
	}
	d := &h.Destinations[at]
	d.Allowed, d.Announced, d.RetryAt = a.Allowed, false, 0
	heraldCell.Set(c.bank(), h)
	c.emit(chain.Event{Kind: d.word(), Subject: fmt.Sprintf("%d:%d", c.Currency(), a.Ledger)})
	return nil
}

func (d *Destination) word() string {
	if d.Allowed {
		return chain.DecreeAllow
	}
	return chain.DecreeForbid
}

// checkDestination refuses what the provider would surely send back. Only the provider knows which ledgers succeed
// which, so an id that is not listed may still be allowed. Nothing leaves before the first decree, which is how the
// provider learns that the currency has an issuer.
func (c *Context) checkDestination(id chain.LedgerID) error {
	h := heraldCell.Get(c.run.books(c.Moment))
	if len(h.Destinations) == 0 || c.namespace != Namespace {
		return nil
	}
	isOpen := slices.ContainsFunc(h.Destinations, func(d Destination) bool { return d.Allowed && d.Announced })
	if at := h.find(id); !isOpen || at >= 0 && !h.Destinations[at].Allowed {
		return ErrNotAllowedThere.Because("the issuer has not allowed its currency on ledger %d", id)
	}
	return nil
}

// Proclaim ends a block by sending the decrees that are due. They may use the room that the exit keeps for
// Harbor's own rules, so no flood of transfers holds up a freeze.
func (r *Run) Proclaim(c *Context) {
	if c.Rules < chain.ProvenRules {
		return
	}
	bank := c.bank()
	h := heraldCell.Get(bank)
	if c.Rules >= chain.GuardedRules {
		proclaimWithArrears(bank, h)
		return
	}
	var due []*Destination
	for i := range h.Destinations {
		if d := &h.Destinations[i]; c.Time >= d.RetryAt && (d.Told < h.Rulings || !d.Announced) {
			due = append(due, d)
		}
	}
	if len(due) == 0 {
		return
	}
	// Each search after a change rebuilds the state's tree, so all come first.
	news := make([][]chain.Decree, len(due))
	for i, d := range due {
		news[i] = d.news(bank, rulingsPerBlock/len(due))
	}
	for i, d := range due {
		d.tell(bank, news[i])
	}
	heraldCell.Set(bank, h)
}

// news puts an allowance last, so that no funds reach a ledger before it knows who is frozen.
func (d *Destination) news(bank *Context, limit int) (news []chain.Decree) {
	if !d.Announced && !d.Allowed {
		news = append(news, chain.Decree{Kind: d.word()})
	}
	fresh, isAll := rulingsIn(bank, span{d.Told + 1, math.MaxUint64}, limit-len(news))
	if news = append(news, fresh...); isAll && !d.Announced && d.Allowed {
		news = append(news, chain.Decree{Kind: d.word()})
	}
	return news
}

func rulingsIn(bank *Context, within span, limit int) (found []chain.Decree, isAll bool) {
	for number, account := range rulings.From(bank, within.First) {
		if number > within.Last {
			break
		}
		if len(found) == limit {
			return found, false
		}
		found = append(found, decreeOf(bank, number, account))
	}
	return found, true
}

func decreeOf(bank *Context, ruling uint64, account chain.Address) chain.Decree {
	ban := Ban{bank.Currency(), account}
	return chain.Decree{Kind: ban.kind(bans.Has(bank, ban)), Account: account, Number: ruling}
}

func (d *Destination) tell(bank *Context, news []chain.Decree) {
	for _, decree := range news {
		if !d.send(bank, decree) {
			return
		}
		d.Told, d.Announced = max(d.Told, decree.Number), d.Announced || decree.Number == 0
		d.Refusal, d.RetryAt = "", 0
	}
}

func (d *Destination) send(bank *Context, decree chain.Decree) (hadRoom bool) {
	port := bank.Port()
	if !bank.hasExit(&port, everyone, d.Ledger) {
		return false
	}
	d.LastSent = port.Sent + 1
	bank.post(new(decree.Transfer(port.Currency, d.LastSent, d.Ledger)))
	return true
}

// heed applies another ledger's decree about its own currency, or refuses an echo so that it goes back.
func (c *Context) heed(t *chain.Transfer) error {
	if t.Decree().Kind == chain.DecreeEcho && c.Rules >= chain.GuardedRules {
		return ErrStateFull
	}
	if ban, isInForce, isAboutBan := banIn(t); isAboutBan {
		ban.setForeign(c.bank(), isInForce)
	}
	return nil
}

// takeBack has a decree that came back sent again. A destination that never
// can have held the currency is dropped instead, unless the issuer still wants it and it may yet upgrade.
func (c *Context) takeBack(t *chain.Transfer) {
	h := heraldCell.Get(c.bank())
	at := h.find(t.Destination)
	if at < 0 {
		return
	}
	d := &h.Destinations[at]
	if c.Rules >= chain.GuardedRules {
		d.noteReturn(c.bank(), t)
	} else {
		d.rewind(c.bank(), t)
	}
	// The ledger may have launched since, so an allowance that is still on its way may yet be accepted.
	isLast := t.Number == d.LastSent
	if isLast && (t.Refusal == ErrNoSuchLedger.code || t.Refusal == ErrCannotFreeze.code && !d.Allowed) {
		h.Destinations = slices.Delete(h.Destinations, at, at+1)
		if c.Rules >= chain.GuardedRules {
			arrearsOf.Delete(c.bank(), t.Destination)
		}
	}
	heraldCell.Set(c.bank(), h)
}

// rewind is for version 5 of the rules, which sends all that followed the decree again too.
func (d *Destination) rewind(bank *Context, t *chain.Transfer) {
	if number := t.Decree().Number; number > 0 {
		d.Told = min(d.Told, number-1)
	} else {
		d.Announced = false
	}
	d.noteRefusal(bank, t)
}

func (d *Destination) noteRefusal(bank *Context, t *chain.Transfer) {
	if d.Refusal = t.Refusal; d.RetryAt == 0 {
		d.RetryAt = bank.Time.Add(decreeRetry)
	}
}
