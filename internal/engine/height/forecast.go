package height

import (
	"slices"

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
