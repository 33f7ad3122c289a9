package sim

import (
	"harbor/internal/p2p/wire"
)

// carryBadly answers whoever seeks a carrier, and then fails them. Each such validator has its own way: it
// passes on nothing, or only what flows down, or only what flows up, or it alters what it carries.
func carryBadly(w *world, v *validator) cheat {
	const ways = 4
	way := (v.index + w.rng.IntN(ways)) % ways
	riders := map[*end]bool{}
	return func(e *end, m *wire.Message) bool {
		if m.Brought != nil {
			w.reach("bad carrier asked")
			riders[e] = true
		}
		up := m.Forward != nil || m.Vote != nil && m.Vote.Carried
		down := riders[e] && (m.Certificate != nil || m.Shard != nil && !m.Shard.PassOn || m.Brought != nil && m.Brought.Proposal != nil)
		switch way {
		case 0:
			return up || down
		case 1:
			return up
		case 2:
			return down
		default:
			return w.chance(0.2) && w.alterCarried(e, m)
		}
	}
}

// alterCarried posts a changed copy of what is carried, and reports whether the message was of that kind.
func (w *world) alterCarried(e *end, genuine *wire.Message) bool {
	m := must(wire.Decode(wire.Encode(genuine)))
	switch {
	case m.Brought != nil && m.Brought.Proposal != nil:
		m.Brought.Proposal.Parts--
	case m.Vote == nil || !m.Vote.Carried:
		return false
	case m.Vote.Window > 0 && w.chance(0.5):
		m.Vote.Window = 1
	default:
		m.Vote.Vote.Block[0]++
	}
	e.post(m)
	return true
}
