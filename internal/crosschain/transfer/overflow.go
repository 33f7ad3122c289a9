package transfer

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// A listed freeze would keep its place until its decree has been taken, which a neighbour can put off for minutes. So the
// freezes that find no place wait in an overflow, and take those of their issuer's that the ledger has seen.

// An overflow is one issuer's freezes that are in a line's queue, and have not been in its list.
type overflow struct {
	Issuer chain.Asset
	// First and End bound its entries.
	First, End uint64
	// Since is a height by which all of the issuer's listed freezes were in the list.
	Since uint64
}

type overflows struct {
	List []overflow `max:"4096"`
}

type overflowKey struct {
	Line, Issuer chain.Asset
	Place        uint64
}

var (
	// overflowsByLine has no empty overflows, and no empty lists.
	overflowsByLine = app.NewMap[chain.Asset, overflows]("ahead-lines")
	overflowed      = app.NewMap[overflowKey, app.Forewarning]("ahead-next")
)

// overflowsOf returns a line's, which the hub then saves.
func (h *hub) overflowsOf(l *line) *[]overflow {
	if l.overflows == nil {
		stored, _ := overflowsByLine.Get(h.c, l.currency)
		l.overflows = &stored
	}
	return &l.overflows.List
}

func (h *hub) saveOverflows(l *line) {
	if l.overflows == nil || len(l.overflows.List) == 0 {
		return
	}
	l.overflows.List = slices.DeleteFunc(l.overflows.List, func(o overflow) bool { return o.First == o.End })
	if len(l.overflows.List) == 0 {
		overflowsByLine.Delete(h.c, l.currency)
	} else {
		overflowsByLine.Set(h.c, l.currency, *l.overflows)
	}
}

func (h *hub) findOverflow(l *line, issuer chain.Asset) *overflow {
	all := *h.overflowsOf(l)
	if at := slices.IndexFunc(all, func(o overflow) bool { return o.Issuer == issuer && o.First < o.End }); at >= 0 {
		return &all[at]
	}
	return nil
}

func (h *hub) hasOverflow(l *line, issuer chain.Asset) bool { return h.findOverflow(l, issuer) != nil }

// addOverflow is for any decree that is queued and not listed.
func (h *hub) addOverflow(to *line, t *chain.Transfer) {
	if h.c.Rules < chain.WideRules || !isFreeze(t) {
		return
	}
	o := h.findOverflow(to, t.Asset)
	if o == nil {
		all := h.overflowsOf(to)
		if len(*all) >= mostForewarnings {
			return
		}
		*all = append(*all, overflow{Issuer: t.Asset, Since: h.c.Height})
		o = &(*all)[len(*all)-1]
	}
	overflowed.Set(h.c, overflowKey{to.currency, t.Asset, o.End}, forewarningOf(t))
	o.End++
}

// dropOverflow is for a decree that its line has taken. Those of one issuer are taken in order, so it can only be the first.
func (h *hub) dropOverflow(by *line, t *chain.Transfer) {
	o := h.findOverflow(by, t.Origin)
	if o == nil {
		return
	}
	if first, _ := overflowed.Get(h.c, overflowKey{by.currency, o.Issuer, o.First}); first.Number <= t.Number {
		h.takeFirst(by, o)
	}
}

func (h *hub) takeFirst(l *line, o *overflow) app.Forewarning {
	key := overflowKey{l.currency, o.Issuer, o.First}
	first, _ := overflowed.Get(h.c, key)
	overflowed.Delete(h.c, key)
	o.First++
	return first
}

// listOverflows is for a line that has had a packet with the provider's block of some height. If a relay left the list out
// of that, the freezes which lose their places still arrive in their turn.
func (h *hub) listOverflows(l *line, heard uint64) {
	if h.c.Rules < chain.WideRules {
		return
	}
	all := *h.overflowsOf(l)
	for i := range all {
		o := &all[i]
		if o.First == o.End || o.Since >= heard {
			continue
		}
		list, wanted := h.forewarningsOf(l), o.End-o.First
		*list = slices.DeleteFunc(*list, func(f app.Forewarning) bool {
			givesWay := wanted > 0 && f.Asset == o.Issuer && !f.Account.IsZero()
			if givesWay {
				wanted--
			}
			return givesWay
		})
		for places := h.placesFor(*list, o.Issuer, false); places > 0 && o.First < o.End; places-- {
			*list = append(*list, h.takeFirst(l, o))
		}
		o.Since = h.c.Height
	}
}
