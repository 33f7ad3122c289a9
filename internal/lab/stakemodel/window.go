package stakemodel

import "slices"

// A Duty is what one block asked of a validator, and what it did.
type Duty struct {
	Seated, Attended bool
	// Excused means that the block drops any open window, as one within launch_grace does.
	Excused bool
	// Unjailed means that the block before let the validator out of jail, which drops any window from before.
	Unjailed bool
	// Early means that it was counted under rules that know no onset.
	Early bool
	// Window is the setting downtime_window.
	Window uint64
}

// Openings replays a validator's blocks from the first, and returns the height at which a window opened that has its length
// at the last. There are several only if an earlier one may have ended in more than one block, which its witnesses decide.
func Openings(last uint64, dutyAt func(height uint64) Duty) (heights []uint64) {
	type window struct{ opening, served, attended uint64 }
	var open []window
	mayBeClosed := true
	for height := uint64(1); height <= last; height++ {
		duty := dutyAt(height)
		if duty.Excused || duty.Unjailed {
			open, mayBeClosed = nil, true
		}
		if duty.Excused || !duty.Seated {
			continue
		}
		if mayBeClosed && !duty.Attended {
			open, mayBeClosed = append(open, window{opening: height}), false
		}
		isDone := func(w window) bool { return 20*w.attended >= duty.Window }
		for i := range open {
			w := &open[i]
			if w.served++; duty.Attended {
				w.attended++
			}
			mayBeClosed = mayBeClosed || isDone(*w) || w.served >= duty.Window
			if height == last && !isDone(*w) && w.served >= duty.Window {
				heights = append(heights, w.opening)
			}
		}
		open = slices.DeleteFunc(open, isDone)
	}
	return heights
}
