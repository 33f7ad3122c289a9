package ledger

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/consensus/schedule"
)

var (
	lineCell  = app.NewCell[schedule.Line]("line")
	turnsCell = app.NewCell[schedule.Turns]("turns")
)

// turnRota gives a new head its rota, and stores that. Before a ledger's first head comes one that has
// only the genesis's hash.
func (h *Head) turnRota(c *app.Context, parent *Head, leader string) {
	switch {
	case h.Rules < chain.FairRules:
		return
	case parent.Rota == nil:
		h.Rota = schedule.Start(h.Turn(), parent.Hash, h.NextSigners)
	default:
		h.Rota = parent.Rota.Next(schedule.Block{
			Height: h.Turn(), Parent: parent.Hash, Leader: leader, Absent: h.Absent, Signers: h.Signers, Next: h.NextSigners,
		})
	}
	if turnsCell.Set(c, h.Rota.Turns); parent.Rota == nil || parent.Rota.Line != h.Rota.Line {
		lineCell.Set(c, *h.Rota.Line)
	}
}

func loadRota(v *app.View) *schedule.Rota {
	if v.Rules < chain.FairRules {
		return nil
	}
	return &schedule.Rota{Line: new(lineCell.Get(v)), Turns: turnsCell.Get(v)}
}
