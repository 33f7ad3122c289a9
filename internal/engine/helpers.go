package engine

import (
	"slices"

	"harbor/internal/engine/peerset"
)

// helpers chooses those to whom this validator, as the leader, hands its chores.
func (e *Engine) helpers(wanted func(name string) bool) peerset.Helpers {
	h := e.height
	seats := h.rules.Schedule.Seats(h.round.Round, func(seat int) bool { return e.rider.Hears(seat) && wanted(h.set.Members()[seat].Name) })
	return e.peers.Helpers(seats, e.now())
}

// hasJustSigned reports whether the head's attendance holds a validator's commit, or this node has its
// commit of the head. So the last leader cannot choose the next one's helpers by leaving others out.
func (e *Engine) hasJustSigned(name string) bool {
	if _, absent := slices.BinarySearch(e.head.Absent, name); !absent {
		return true
	}
	signer, signs := e.head.Signers.ByName(name)
	if signs {
		_, signs = e.tallies.At(e.commit.Height).Vote(e.commit.Statement, signer)
	}
	return signs
}

// isAround is less strict, and is for collectors. When blocks are short a distant region misses most of
// them, and without collectors of its own it would miss all.
func (e *Engine) isAround(name string) bool { return e.head.Rota == nil || !e.head.Rota.IsAway(name) }
