package stakemodel

// Onset returns the block at which the outage began, in a window from first to last. That is the first miss after all that
// the validator attended in the window's first tenth, but never its last block before a pause, or an early one. It is 0 if there is none.
func Onset(first, last uint64, dutyAt func(height uint64) Duty) uint64 {
	from, served, length := first, uint64(0), uint64(0)
	for height := first; height <= last; height++ {
		if duty := dutyAt(height); duty.Seated {
			if served, length = served+1, max(length, duty.Window); duty.Attended && 10*served <= length {
				from = height
			}
		}
	}
	for height := from; height <= last; height++ {
		if duty := dutyAt(height); duty.Seated && !duty.Attended && !duty.Early && (height == last || dutyAt(height+1).Seated) {
			return height
		}
	}
	return 0
}
