package ledger

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/consensus/schedule"
)

// Rules are all that differs from one ledger to another.
type Rules struct {
	Role Role
	// Application is the native one. After gives the one in force, which may be a module.
	Application *app.Application
	// LoadModule returns the module that has a hash, and may take seconds. It is nil where there are no modules.
	LoadModule func(chain.Hash) (*app.Application, error)
	// Watch may be nil.
	Watch *Watch
}

// A Head is the newest final block and what it fixes for the next. It never changes.
type Head struct {
	Domain chain.Domain
	Height uint64
	Time   chain.Time
	// Hash is the header's, or at height 0 the genesis's.
	Hash chain.Hash
	// Header and Signers are nil at height 0.
	Header  *chain.Header
	Signers *chain.Set
	// Results proves the block's results. It is nil unless this machine ran the block.
	Results chain.ResultTree
	// Rules is the version of Harbor's own rules that the block ran under.
	Rules uint32
	Room  Room
	Outcome
	// Absent names the validators that the block's attendance record leaves out, in order.
	Absent []string
	// Rota decides who leads. It is nil before chain.FairRules.
	Rota *schedule.Rota
	// Module is the hash of the module that runs the next block, or zero if a native program does.
	Module chain.Hash
	Tenure Tenure
	loaded *app.Application
	// quickBlocks counts all up to the head. open is zero unless that is one, whose Absent and Rota are the last full block's.
	quickBlocks uint64
	open        openTurn
}

// Schedule returns who leads the next turn or, if the set stays, one that comes so many after it.
// ahead is below schedule.Horizon.
func (h *Head) Schedule(ahead int) *schedule.Schedule {
	height := h.NextTurn() + uint64(ahead)
	if h.Rota == nil {
		return schedule.ByAttendance(h.Domain.Ledger, height, h.NextSigners, h.Absent)
	}
	return h.Rota.Schedule(height, ahead, h.NextSigners)
}

// Moment describes the head's state to a query.
func (h *Head) Moment() app.Moment {
	return app.Moment{Domain: h.Domain, Height: h.Turn(), Time: h.Time, Rules: h.Rules}
}
