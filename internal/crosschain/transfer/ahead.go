package transfer

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// A line's queue is in order, and other ledgers can fill it with a minute's worth of dust. So from version 7 of the rules
// the provider also lists the freezes and pauses that are in it, and every packet brings that list.

const (
	// commonForewarnings are open to all issuers, and one can take half. Beyond those each has ownPauses, and at least as many freezes.
	commonForewarnings, ownPauses = 1024, 4
	// leastIssuers keeps the ledgers of a small network from taking the places of those that launch later.
	leastIssuers = 32
	// mostForewarnings also bounds the list of a retired line, which may outlast many issuers.
	mostForewarnings = commonForewarnings + 2*ownPauses*app.MostNeighbours
	// forewarningBytes is the most that one takes in a proof.
	forewarningBytes = 36
)

type forewarnings struct {
	List []app.Forewarning `max:"4096"`
}

// ahead has no empty lists.
var ahead = app.NewMap[chain.Asset, forewarnings]("ahead")

// forewarningsOf returns a line's list, which the hub then saves.
func (h *hub) forewarningsOf(l *line) *[]app.Forewarning {
	if l.ahead == nil {
		stored, _ := ahead.Get(h.c, l.currency)
		l.ahead = &stored
	}
	return &l.ahead.List
}

func (h *hub) saveForewarnings(l *line) {
	switch {
	case l.ahead == nil:
	case len(l.ahead.List) == 0:
		ahead.Delete(h.c, l.currency)
	default:
		ahead.Set(h.c, l.currency, *l.ahead)
	}
}

// forewarn lists a freeze or a pause if the list has room. It must then be queued, however long the queue is.
func (h *hub) forewarn(to *line, t *chain.Transfer) (isListed bool) {
	isPause := t.Decree().Kind == chain.DecreePause && t.To.IsZero()
	if h.c.Rules < chain.WideRules || !isPause && !isFreeze(t) {
		return false
	}
	list := h.forewarningsOf(to)
	if !isPause && h.hasOverflow(to, t.Asset) || h.placesFor(*list, t.Asset, isPause) <= 0 {
		return false
	}
	*list = append(*list, forewarningOf(t))
	return true
}

func isFreeze(t *chain.Transfer) bool { return t.Decree().Kind == chain.DecreeFreeze && !t.To.IsZero() }

func forewarningOf(t *chain.Transfer) app.Forewarning {
	return app.Forewarning{Ban: app.Ban{Asset: t.Asset, Account: t.To}, Number: t.Number}
}

// placesFor returns how many more of an issuer's freezes or pauses a list has room for.
func (h *hub) placesFor(list []app.Forewarning, issuer chain.Asset, ofPauses bool) int {
	var listed, ofKind int
	for _, f := range list {
		if f.Asset != issuer {
			continue
		}
		listed++
		if f.Account.IsZero() == ofPauses {
			ofKind++
		}
	}
	own := ownPauses
	if !ofPauses {
		own = h.partOf(mostForewarnings-commonForewarnings) - ownPauses
	}
	common := (commonForewarnings - len(list) - listed + 1) / 2
	return min(max(common, own-ofKind), mostForewarnings-len(list))
}

// partOf shares some places among the ledgers that there are.
func (h *hub) partOf(places int) int {
	if h.issuers == 0 {
		h.issuers = min(max(len(ledgers.Consumers(h.c)), leastIssuers), app.MostNeighbours)
	}
	return places / h.issuers
}

// dropForewarning is for a decree that its line has taken.
func (h *hub) dropForewarning(by *line, t *chain.Transfer) {
	if h.c.Rules >= chain.WideRules && t.IsDecree(h.c.Rules) {
		list := h.forewarningsOf(by)
		*list = slices.DeleteFunc(*list, func(f app.Forewarning) bool { return f.Asset == t.Origin && f.Number <= t.Number })
		h.dropOverflow(by, t)
	}
}

// readForewarnings finds none in a proof that leaves the list out.
func (b *Batch) readForewarnings(v *app.View, room *limit) {
	stored, _ := ahead.Get(v, b.Currency)
	b.Forewarnings = stored.List
	room.bytes -= forewarningBytes * len(stored.List)
}
