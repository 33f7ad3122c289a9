package transfer

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A line's queue is in order, and other ledgers can fill it with a minute's worth of dust. So from version 7 of the rules
// the provider also lists the freezes and pauses that are in it, and every packet brings that list.

const (
	// commonForewarnings are open to all issuers, and one can take half. Beyond those each has ownForewarnings of each kind.
	commonForewarnings, ownForewarnings = 1024, 4
	// mostForewarnings also bounds the list of a retired line, which may outlast many issuers.
	mostForewarnings = commonForewarnings + 2*ownForewarnings*app.MostNeighbours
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
	kind := t.Decree().Kind
	isPause := kind == chain.DecreePause && t.To.IsZero()
	if h.c.Rules < chain.WideRules || !isPause && (kind != chain.DecreeFreeze || t.To.IsZero()) {
		return false
	}
	list := h.forewarningsOf(to)
	var freezes, pauses int
	for _, f := range *list {
		switch {
		case f.Asset != t.Asset:
		case f.Account.IsZero():
			pauses++
		default:
			freezes++
		}
	}
	hasOwn := isPause && pauses < ownForewarnings || !isPause && freezes < ownForewarnings
	if len(*list) == mostForewarnings || !hasOwn && len(*list)+freezes+pauses >= commonForewarnings {
		return false
	}
	*list = append(*list, app.Forewarning{Ban: app.Ban{Asset: t.Asset, Account: t.To}, Number: t.Number})
	return true
}

// dropForewarning is for a decree that its line has taken.
func (h *hub) dropForewarning(by *line, t *chain.Transfer) {
	if h.c.Rules >= chain.WideRules && t.IsDecree(h.c.Rules) {
		list := h.forewarningsOf(by)
		*list = slices.DeleteFunc(*list, func(f app.Forewarning) bool { return f.Asset == t.Origin && f.Number <= t.Number })
	}
}

// readForewarnings finds none in a proof that leaves the list out.
func (b *Batch) readForewarnings(v *app.View, room *limit) {
	stored, _ := ahead.Get(v, b.Currency)
	b.Forewarnings = stored.List
	room.bytes -= forewarningBytes * len(stored.List)
}
