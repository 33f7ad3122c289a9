// Package attendance finds validators that had a seat for a whole downtime window of blocks, and attended
// under 5% of them. The provider and every consumer use it on their own blocks.
//
// A sliding window would need a bit for every validator and block. Here a validator's window opens
// at a block that it misses, and closes as soon as it has attended 5% of a window. One that stays open
// to its end is reported. So every report is of a true window, a validator that stops is reported
// within one window, and the state seldom changes unless someone comes or goes.
//
// Since chain.FairRules, a window pauses while its validator is outside the set, and ends only on the
// word of leaders with over a third of the power. Before, leaving the set closed it. Since
// chain.StrictRules, attending now and then does not put off the end of a window, and an unjailing drops it.
package attendance

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// A validator must attend one block in this many.
const dutyDivisor = 20

// A watch is one validator's open window.
type watch struct {
	Validator           string
	FirstHeight         uint64
	FirstProviderHeight uint64
	FirstTime           chain.Time
	// PresentSince is where its current run of attended blocks began, or 0 while it is absent.
	// Attended counts the runs before that.
	PresentSince uint64
	Attended     uint64
}

// watches is in order of name, like a set, and has at most one entry for each member.
var watches = app.NewCell[[]watch]("attendance")

// A longerWindow is one that was open, since block FirstHeight, when a vote shortened the setting.
type longerWindow struct{ FirstHeight, Blocks uint64 }

// longerWindows has the last such window of each validator.
var longerWindows = app.NewMap[string, longerWindow]("longer-window")

// ChangeWindow lets the open windows keep their length across a change of the setting.
func ChangeWindow(c *app.Context, before, after uint64) {
	if c.Rules < chain.AssetRules || after >= before {
		return
	}
	for _, w := range watches.Get(c) {
		longerWindows.Set(c, w.Validator, longerWindow{w.FirstHeight, w.length(c, before)})
	}
}

func (w *watch) length(s app.State, window uint64) uint64 {
	if longer, found := longerWindows.Get(s, w.Validator); found && longer.FirstHeight == w.FirstHeight {
		return max(window, longer.Blocks)
	}
	return window
}

// Observe counts one block's record, and returns the windows that ended with it. It must see every
// block, in order; a nil record, as in the first block, is ignored. No window begins before start.
func Observe(c *app.Context, record *ledger.Attendance, window uint64, start chain.Time) (reports []chain.Downtime) {
	if record == nil {
		return nil
	}
	before := watches.Get(c)
	var after []watch
	if record.Time >= start {
		after, reports = advance(c, before, record, window)
	}
	if !slices.Equal(before, after) {
		watches.Set(c, after)
	}
	return reports
}

// A Window is how a validator's open window stands. It is zero while none is open.
type Window struct{ Missed, Attended uint64 }

// WindowOf reads a validator's open window from the state of the role that observes it.
func WindowOf(v *app.View, validator string) Window {
	for _, w := range watches.Get(v) {
		if w.Validator == validator {
			// A block records the attendance of its parent.
			newest := v.Height - 1
			attended := w.count(newest, w.PresentSince != 0)
			return Window{Missed: newest - w.FirstHeight + 1 - attended, Attended: attended}
		}
	}
	return Window{}
}

func advance(c *app.Context, open []watch, record *ledger.Attendance, window uint64) (kept []watch, reports []chain.Downtime) {
	for seat, member := range record.Signers.Members() {
		for ; len(open) > 0 && open[0].Validator < member.Name; open = open[1:] {
			open[0].pause(c, record.Height, window)
		}
		var w watch
		var isOpen bool
		if isOpen = len(open) > 0 && open[0].Validator == member.Name; isOpen {
			w, open = open[0], open[1:]
		} else {
			w, isOpen = resume(c, member.Name, record.Height, window)
		}
		present := record.Certificate.Has(seat)
		if !isOpen || w.spansJail(c, record.ProviderHeight) {
			if present {
				continue
			}
			w = watch{Validator: member.Name, FirstHeight: record.Height, FirstProviderHeight: record.ProviderHeight, FirstTime: record.Time}
			w.open(c)
		}
		w.followOnset(c, record.Height, record.ProviderHeight, present, window)
		switch attended := w.count(record.Height, present); {
		case attended*dutyDivisor >= window:
			// It has done its duty, whatever the rest of the window holds.
		case w.ends(c, record, present, window):
			reports = append(reports, chain.Downtime{
				Validator: member.Name, FirstProviderHeight: w.FirstProviderHeight, FirstTime: w.FirstTime,
				Height: record.Height, ProviderHeight: record.ProviderHeight,
			})
		default:
			kept = append(kept, w)
		}
	}
	for _, w := range open {
		w.pause(c, record.Height, window)
	}
	return kept, reports
}

// ends reports whether a window in which the duty is not done ends with this block.
func (w *watch) ends(c *app.Context, record *ledger.Attendance, present bool, window uint64) bool {
	served, length := record.Height-w.FirstHeight+1, w.length(c, window)
	if c.Rules < chain.FairRules {
		return served >= length
	}
	if served+hearingBlocks < length {
		return false
	}
	// In the first half an attendance still voids the hearing, so the witnesses are never those of a window's start alone.
	unbroken := w.isUnbroken(c)
	keeps := 2*served > length && unbroken
	witnessed := (keeps || !present) && w.hear(c, record, present, keeps)
	if c.Rules >= chain.StrictRules && !unbroken && !present && w.callRoll(c, record, length) {
		witnessed = true
	}
	return witnessed && served >= length
}

// count takes in one more block, and returns how many of the window's were attended.
func (w *watch) count(height uint64, present bool) uint64 {
	if present {
		if w.PresentSince == 0 {
			w.PresentSince = height
		}
		return w.Attended + height - w.PresentSince + 1
	}
	if w.PresentSince != 0 {
		w.Attended, w.PresentSince = w.Attended+height-w.PresentSince, 0
	}
	return w.Attended
}
