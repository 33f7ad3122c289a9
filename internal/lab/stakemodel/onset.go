package stakemodel

// Onset returns the block at which the outage began, in a window from first to last. That is the first miss after all that
// the validator attended in the window's first tenth, but never its last block before a pause. It is 0 if there is none.
func Onset(first, last uint64, dutyAt func(height uint64) Duty) uint64 {
	from, served := first, uint64(0)
	for height := first; height <= last; height++ {
		if duty := dutyAt(height); duty.Seated {
			if served++; duty.Attended && 10*served <= duty.Window {
				from = height
			}
		}
	}
	for height := from; height <= last; height++ {
		if duty := dutyAt(height); duty.Seated && !duty.Attended && (height == last || dutyAt(height+1).Seated) {
			return height
		}
	}
	return 0
}
