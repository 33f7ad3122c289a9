package forward

import (
	"slices"
	"time"

	"harbor/internal/consensus/schedule"
	"harbor/internal/ledger"
)

// A Forecast is who will lead the heights after the current one.
type Forecast [schedule.Horizon - 1][]int

// ForecastAfter returns the leaders of the heights after the one that follows head. Each first leader is
// certain. But one that is not present will be skipped, and one that head leaves out may be, so the next
// round's is named too.
func ForecastAfter(head *ledger.Head, isPresent func(seat int) bool) (forecast Forecast) {
	const mostRounds = 4
	for ahead := range forecast {
		rounds := head.Schedule(ahead + 1)
		for round := range uint32(mostRounds) {
			seat := rounds.Leader(round)
			if !isPresent(seat) || slices.Contains(forecast[ahead], seat) {
				continue
			}
			forecast[ahead] = append(forecast[ahead], seat)
			if len(forecast[ahead]) == 2 || !slices.Contains(head.Absent, rounds.Set().Members()[seat].Name) {
				break
			}
		}
	}
	return forecast
}

// Turns returns the blocks that follow the current one, which is due or was proposed at from, and whose
// place on the grid is at due. Each falls on the next point of the grid, so after a late block they come
// sooner than an interval apart. But none can be proposed before its parent is final, which takes usual.
func (f *Forecast) Turns(into []Turn, height uint64, due, from, interval, usual time.Duration) []Turn {
	for _, leaders := range f {
		late := max(from-due, 0)
		height, due = height+1, due+late-late%interval+interval
		from = max(due, from+usual*3/4)
		into = append(into, Turn{Height: height, Leaders: leaders, Cutoff: from})
	}
	return into
}
