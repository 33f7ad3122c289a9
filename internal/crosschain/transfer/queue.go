package transfer

import (
	"harbor/app"
	"harbor/chain"
)

const (
	// MaxQueued is how many transfers may wait for one ledger before new ones are returned, under version 2 of the rules.
	MaxQueued = 8192
	// QueueRoom takes its place from version 3. One origin can fill half of it.
	QueueRoom = 32_768
	// ownPlaces are kept for each origin beyond that room, from version 7. Fifteen origins that each took half of the rest would fill it.
	ownPlaces = 64
	// freezePlaces are further ones for freezes, of which each issuer has an equal part.
	freezePlaces = 8192
)

// These came with version 3 of the rules, and leave out returns.
var (
	// shares counts the transfers in a line's queue from each origin. It has no zeros.
	shares = app.NewMap[pair, uint64]("queued-from")
	queued = app.NewMap[app.TransferID, struct{}]("queued")
	// queuedEarlier is how many transfers had been queued for a line when the provider moved to version 3.
	queuedEarlier = app.NewMap[chain.Asset, uint64]("queued-earlier")
)

func queueRoom(rules uint32) uint64 {
	if rules < chain.FairRules {
		return MaxQueued
	}
	return QueueRoom
}

// isBlocked is where the provider stops reading a ledger that takes none of its returns. Nothing of that
// ledger's is then new, so what can still come back to it is bounded by the others' queues.
func (l *Link) isBlocked(rules uint32) bool { return l.Sent-l.Confirmed >= 2*queueRoom(rules) }

// hasRoom counts the origin's own transfers twice, so that its flood turns back no other ledger's, nor its fees and decrees.
// For those they count a third more, so an origin can fill three quarters of a queue and no more.
func (h *hub) hasRoom(to *line, t *chain.Transfer) bool {
	used := to.Sent - to.Confirmed
	if t.From != chain.FeePool || h.c.Rules >= chain.GuardedRules {
		share, _ := shares.Get(h.c, pair{to.currency, t.Origin})
		if h.c.Rules >= chain.WideRules && share < h.ownPlacesFor(t) {
			return true
		}
		if t.IsDecree(h.c.Rules) || h.isFee(t, to) {
			share /= 3
		}
		used += share
	}
	return used < queueRoom(h.c.Rules)
}

func (h *hub) ownPlacesFor(t *chain.Transfer) uint64 {
	if t.IsDecree(h.c.Rules) && isFreeze(t) {
		return ownPlaces + uint64(h.partOf(freezePlaces))
	}
	return ownPlaces
}

func (h *hub) noteQueued(to *line, t *chain.Transfer) {
	if h.c.Rules < chain.FairRules {
		return
	}
	key := pair{to.currency, t.Origin}
	share, _ := shares.Get(h.c, key)
	shares.Set(h.c, key, share+1)
	queued.Set(h.c, app.TransferID{Origin: t.Origin, Number: t.Number}, struct{}{})
}

func (h *hub) noteTaken(by *line, t *chain.Transfer) {
	id, key := app.TransferID{Origin: t.Origin, Number: t.Number}, pair{by.currency, t.Origin}
	if !queued.Has(h.c, id) {
		return
	}
	queued.Delete(h.c, id)
	if share, _ := shares.Get(h.c, key); share > 1 {
		shares.Set(h.c, key, share-1)
	} else {
		shares.Delete(h.c, key)
	}
}

// unindexed returns how many transfers were queued for a line before the provider kept an index.
func unindexed(v *app.View, currency chain.Asset, l *Link) uint64 {
	if v.Rules < chain.FairRules {
		return l.Sent
	}
	count, _ := queuedEarlier.Get(v, currency)
	return count
}
