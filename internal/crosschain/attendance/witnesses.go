package attendance

import (
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// hearingBlocks is how long before a window's end its witnesses are noted. That is long enough for any
// set's leaders to add up to a third, and spares the state a change in every block before.
const hearingBlocks = 512

// A hearing has the leaders that have left a validator out.
type hearing struct {
	// Opened and Attended are those of its window when the hearing began.
	Opened   chain.Time
	Attended uint64
	Leaders  []string
}

var hearings = app.NewMap[string, hearing]("hearing")

// hear reports whether the leaders that have left a validator out hold over a third of the power, so that one
// of them is honest. Unless it keeps them, an attendance makes it forget those before.
func (w *watch) hear(c *app.Context, record *ledger.Attendance, present, keeps bool) bool {
	h, _ := hearings.Get(c, w.Validator)
	if h.Opened != w.FirstTime || h.Attended != w.Attended && !keeps {
		h = hearing{Opened: w.FirstTime, Attended: w.Attended}
	}
	if holdOverThird(record.Signers, h.Leaders) {
		return true
	}
	if !present && !slices.Contains(h.Leaders, record.Recorder) {
		h.Leaders = append(h.Leaders, record.Recorder)
		h.Leaders = h.Leaders[max(len(h.Leaders)-chain.MaxValidators, 0):]
		hearings.Set(c, w.Validator, h)
	}
	return holdOverThird(record.Signers, h.Leaders)
}

func holdOverThird(set *chain.Set, names []string) bool {
	var power uint64
	for _, name := range names {
		if seat, seated := set.ByName(name); seated {
			power += set.Members()[seat].Power
		}
	}
	return set.IsOverThird(power)
}
