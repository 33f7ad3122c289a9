package signer

import (
	"fmt"
	"strconv"
	"strings"

	"harbor/internal/storage/disk"
)

// A disk that was rolled back to before a consumer's launch has no record of that ledger to doubt. So once S7 has ended on the provider,
// an empty file beside that record names the provider's height at the next vote. Until that vote it names untilNextVote.
const doubtedPrefix = "doubted-"

// MayHaveForgottenLaunch takes the folder of the provider's record, which a signer may have open, and the height of a consumer's launch.
// It reports whether S7 applies to that consumer, though the home shows no trace of it.
func MayHaveForgottenLaunch(folder, boot string, launchedAt uint64) bool {
	// A signer notes the height before it ends the doubt, so they are read the other way round.
	isUnsure := IsUnsure(folder, boot)
	names, err := disk.PeekNames(folder)
	return isUnsure || err != nil || doubtedThrough(names) >= max(launchedAt, 1)
}

func doubtedThrough(names []string) (height uint64) {
	for _, name := range names {
		if digits, found := strings.CutPrefix(name, doubtedPrefix); found {
			number, _ := strconv.ParseUint(digits, 10, 64) // Another file names no height.
			height = max(height, number)
		}
	}
	return height
}

func markDoubted(folder disk.FS, height uint64) error {
	newest := fmt.Sprint(doubtedPrefix, height)
	if err := leaveMark(folder, newest); err != nil {
		return err
	}
	return removeMarks(folder, func(name string) bool { return strings.HasPrefix(name, doubtedPrefix) && name != newest })
}

// noteDoubts keeps the marks in step with a change. Where that fails, the older marks stay, and they doubt more.
func (s *Signer) noteDoubts(before, next *state) {
	isOver := before.isUnsure && !next.isUnsure
	if next.doubtedThrough != before.doubtedThrough || isOver && next.doubtedThrough != 0 {
		if markDoubted(s.config.Disk, next.doubtedThrough) != nil {
			return
		}
	}
	if isOver {
		s.noteSure()
	}
}
