package ledger

import (
	"errors"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/rewrite"
)

// An honest module's unit of work takes a fifth of the time that a hostile one's can, and no rule can tell them apart.
// So every turn has the work that fits its interval at worst, and from WideRules on it has more for its bytes. Leaders
// size a block's bytes by the time that a quorum's last blocks took. See journal/modules-at-speed.md.

// mostWorkGrowth is the hard limit on that, which bounds a module that suddenly turns hostile.
const mostWorkGrowth = 4

// grownWorkCell has the most work that bytes can give the next turn. It is zero unless that is more than every turn has.
var grownWorkCell = app.NewCell[uint64]("grown-work")

// moduleWork is what a block has seen of its module.
type moduleWork struct {
	warm rewrite.Warm
	// refused is the work of checking transactions that the block has left out, for which nobody pays.
	refused uint64
}

func (x *execution) limitModuleWork() {
	x.used.MostWork, x.used.MostGrownWork = 0, 0
	if !x.distrustsApplication() {
		return
	}
	x.used.MostWork = chain.MostModuleWork(x.head.Settings.BlockInterval)
	if x.head.Rules >= chain.WideRules {
		x.used.MostGrownWork = grownWorkCell.Get(app.NewUnmeteredView(x.draft, namespace, x.role.Moment))
	}
}

// growModuleWork ends a turn. The next may do twice its work, so validators have timed half of whatever they are
// given, and one faulty leader cannot go far beyond the others. A single light turn only halves the room.
func (x *execution) growModuleWork() {
	if x.head.Rules < chain.WideRules {
		return
	}
	next := min(max(2*x.used.Work, x.used.MostGrownWork/2), mostWorkGrowth*x.used.MostWork)
	if next <= x.used.MostWork {
		next = 0
	}
	if next != x.used.MostGrownWork {
		grownWorkCell.Set(x.own, next)
	}
}

// repriced returns what a transaction's work counts for in a block, once it has run through its tape.
func repriced(warm *rewrite.Warm, tx decodedTx, work uint64) uint64 {
	var fuel int64
	for _, step := range tx.steps {
		if check, isModules := step.(app.ModuleCheck); isModules {
			fuel += warm.Refund(check.CheckFootprint())
		}
	}
	for footprint := range tx.tape.Footprints() {
		fuel += warm.Refund(footprint)
	}
	return uint64(max(int64(work)-fuel/rewrite.FuelPerWork, 0))
}

// checksNoMore reports whether the block leaves out all further transactions, unread. Without this, a leader could
// keep everyone checking for as long as it had bytes.
func (x *execution) checksNoMore() bool {
	return !x.used.HasRoom(x.role.Rules, 0) || x.module.refused > chain.MostModuleWork(x.head.Settings.BlockInterval)
}

// checkWorkOf returns the work of a transaction's checks, given the steps that have passed and why the next has not.
func checkWorkOf(passed []app.Step, failure error) (work uint64) {
	add := func(check app.ModuleCheck) {
		work += check.DecodingWork() + uint64(rewrite.FloatFuel(check.CheckFootprint()))/rewrite.FuelPerWork
	}
	for _, step := range passed {
		if check, isModules := step.(app.ModuleCheck); isModules {
			add(check)
		}
	}
	if failure != nil {
		var check app.ModuleCheck
		if errors.As(failure, &check) {
			add(check)
		}
	}
	return work
}

// Work returns the units of work that the block's turn has done so far.
func (e *Executed) Work() uint64 { return e.used.Work }
