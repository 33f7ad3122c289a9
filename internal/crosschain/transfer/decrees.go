package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// These came with version 5 of the rules.
var (
	// allowed has the lines to which each issued currency may go. Its own is among them, which marks it as issued.
	allowed = app.NewMap[pair, struct{}]("allowed")
	// heeding says of each line that has been sent a decree whether it is known to be on rules that can freeze.
	heeding = app.NewMap[chain.Asset, bool]("heeding")
)

// isFee goes by what a ledger says of its transfer. A ledger charges fees only in its own currency.
func (h *hub) isFee(t *chain.Transfer, to *line) bool {
	return to.currency == chain.ProviderID && t.From == chain.FeePool && t.To == chain.FeePool && (h.c.Rules < chain.GuardedRules || t.Asset == t.Origin)
}

// mayGo lets fees reach the stakers whatever the issuer says, since they pay for its ledger.
func (h *hub) mayGo(t *chain.Transfer, to *line) bool {
	return h.c.Rules < chain.ProvenRules || h.isFee(t, to) || !allowed.Has(h.c, pair{t.Asset, t.Asset}) || allowed.Has(h.c, pair{t.Asset, to.currency})
}

// routeDecree keeps what is about the provider, and queues the rest. A retired line's queue waits for its successor.
func (h *hub) routeDecree(from *line, t chain.Transfer) {
	to := h.open(ledgers.CurrencyOf(h.c, t.Destination))
	if t.Refusal != "" {
		// A ledger speaks only for itself, and has only one reason, so it cannot make an issuer forget any.
		if origin := h.open(t.Origin); to == from && origin.state != "" {
			t.Refusal = app.FailureCode(app.ErrStateFull)
			h.enqueue(origin, &t)
		}
		return
	}
	t.Origin, t.Asset, t.Number, t.From = from.currency, from.currency, from.Received, chain.Address{}
	if home := (pair{t.Asset, t.Asset}); !allowed.Has(h.c, home) {
		allowed.Set(h.c, home, struct{}{})
	}
	var refusal error
	switch kind := t.Decree().Kind; {
	case h.takeRefusal(to, t) != "":
		refusal = app.ErrStateFull
	case to.state == "" || to.state == ledgers.Launching || to == from || to.currency != t.Destination:
		refusal = app.ErrNoSuchLedger
	case !h.heeds(to):
		refusal = app.ErrCannotFreeze
	case kind == chain.DecreeForbid:
		allowed.Delete(h.c, pair{t.Asset, to.currency})
	case kind == chain.DecreeAllow && h.hasRoom(to, &t):
		allowed.Set(h.c, pair{t.Asset, to.currency}, struct{}{})
	default:
		refusal = h.queueDecree(to, &t)
	}
	if t.Refusal = app.FailureCode(refusal); refusal != nil {
		h.enqueue(from, &t)
	}
}

func (h *hub) queueDecree(to *line, t *chain.Transfer) error {
	isListed := h.forewarn(to, t)
	if !isListed && !h.hasRoom(to, t) {
		return ErrQueueFull
	}
	if !isListed {
		h.addOverflow(to, t)
	}
	h.enqueue(to, t)
	h.noteQueued(to, t)
	return nil
}

// heeds asks a line that started on earlier rules for a proof that it has left them.
func (h *hub) heeds(l *line) bool {
	if heeds, wasAsked := heeding.Get(h.c, l.currency); wasAsked {
		return heeds
	}
	heir, _ := ledgers.Heir(h.c, l.currency)
	genesis, err := ledgers.Genesis(&h.c.View, heir.ID)
	heeds := l.currency == chain.ProviderID || err == nil && genesis.Rules >= chain.ProvenRules
	heeding.Set(h.c, l.currency, heeds)
	return heeds
}

func owesProofOfRules(s app.State, currency chain.Asset) bool {
	heeds, wasAsked := heeding.Get(s, currency)
	return wasAsked && !heeds
}

func noteRules(c *app.Context, batch *Batch) {
	if batch.Rules >= chain.ProvenRules && owesProofOfRules(c, batch.Currency) {
		heeding.Set(c, batch.Currency, true)
	}
}

// AllowedQuery is a query of the provider. It lists the lines to which it lets a line's currency go, or none if that has no issuer.
var AllowedQuery = app.NewQuery("allowed", func(v *app.View, r LineRequest) ([]chain.Asset, error) {
	lines := []chain.Asset{}
	for key := range allowed.Within(v, pair{Line: ledgers.CurrencyOf(v, r.Ledger)}, 1) {
		lines = append(lines, key.Other)
	}
	return lines, nil
})
