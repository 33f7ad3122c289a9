package forward

import (
	"slices"
	"time"

	"harbor/internal/consensus"
	"harbor/internal/ledger"
)

// lookAhead is how many heights past the current one a transaction may be aimed at. Two are enough
// where a forward takes about as long as a block.
const lookAhead = 2

// A Forecast is who will lead the heights after the current one.
type Forecast [lookAhead][]int

// unsteadyFor is how many heights a validator's absence is expected to come back.
const unsteadyFor = 8

// A Forecaster expects the set to stay as it is. But the schedule passes over the absent, and when
// blocks are short a distant validator is absent from some and not from others. So it forecasts both
// with everyone present and with all absent who lately were.
type Forecaster struct {
	lastAbsent map[string]uint64
}

// Observe takes a new head.
func (f *Forecaster) Observe(head *ledger.Head) {
	if f.lastAbsent == nil {
		f.lastAbsent = map[string]uint64{}
	}
	for _, name := range head.Absent {
		f.lastAbsent[name] = head.Height
	}
	for name, height := range f.lastAbsent {
		if height+unsteadyFor <= head.Height {
			delete(f.lastAbsent, name)
		}
	}
}

// Forecast returns the likely leaders after the height that follows head, apart from those not present.
func (f *Forecaster) Forecast(head *ledger.Head, isPresent func(seat int) bool) (forecast Forecast) {
	var absent []string
	for _, member := range head.NextSigners.Members() {
		if _, was := f.lastAbsent[member.Name]; was {
			absent = append(absent, member.Name)
		}
	}
	for ahead := range forecast {
		height := head.Height + 2 + uint64(ahead)
		leader := consensus.NewSchedule(head.Domain.Ledger, height, head.NextSigners, nil).Leader(0)
		if isPresent(leader) {
			forecast[ahead] = append(forecast[ahead], leader)
		}
		if slices.Contains(absent, head.NextSigners.Members()[leader].Name) {
			forecast[ahead] = append(forecast[ahead], consensus.NewSchedule(head.Domain.Ledger, height, head.NextSigners, absent).Leader(0))
		}
	}
	return forecast
}

// Turns returns the blocks that follow the current one, which is due or was proposed at from. None can
// be proposed before its parent is final, which takes usual.
func (f *Forecast) Turns(into []Turn, height uint64, due, from, interval, usual time.Duration) []Turn {
	for _, leaders := range f {
		height, due = height+1, due+interval
		from = max(due, from+usual*3/4)
		into = append(into, Turn{Height: height, Leaders: leaders, Cutoff: from})
	}
	return into
}
