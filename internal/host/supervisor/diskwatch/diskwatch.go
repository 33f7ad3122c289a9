// Package diskwatch warns an operator well before the data folder's disk is full.
package diskwatch

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

const (
	spaceInterval = time.Hour
	// spaceSamples looks back a day, which evens out snapshots and the busy hours.
	spaceSamples = 25
	// The operator is warned from spaceNotice before the disk would be full, and under leastFreeBytes at any rate.
	spaceNotice    = 7 * 24 * time.Hour
	leastFreeBytes = 1 << 30
)

// A spaceTrend is the free bytes of a disk at each spaceInterval, oldest first.
type spaceTrend []int64

// add takes the next sample, and returns a warning if one is due.
func (t *spaceTrend) add(free int64) (warning string) {
	*t = append((*t)[max(len(*t)+1-spaceSamples, 0):], free)
	used, over := (*t)[0]-free, time.Duration(len(*t)-1)*spaceInterval
	switch hours := float64(free) / float64(used) * over.Hours(); {
	case used > 0 && hours < spaceNotice.Hours():
		return fmt.Sprintf("THE DISK WILL BE FULL in about %.0f hours", hours)
	case free < leastFreeBytes:
		return "THE DISK IS NEARLY FULL"
	default:
		return ""
	}
}

// Run warns at every sample for as long as the disk is filling up.
func Run(ctx context.Context, log *slog.Logger, dataFolder func() string) {
	var trend spaceTrend
	for more := true; more; more = sleep.For(ctx, spaceInterval) {
		folder := dataFolder()
		free := disk.FreeBytes(folder)
		if warning := trend.add(free); warning != "" {
			log.Warn(warning+". A full disk stops every node, so add space, or set keep_blocks in validator.toml and start again",
				"folder", folder, "free_mib", free>>20)
		}
	}
}
