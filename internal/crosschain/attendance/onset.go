package attendance

import (
	"harbor/app"
	"harbor/chain"
)

// onsetDivisor makes a window's first tenth the part in which an attendance shows that the outage has not begun. A later
// one does not, or a validator could sign one block to let off all who had left it.
const onsetDivisor = 10

// An onset is the block at which a window's outage began. Any stray miss opens a window, so that need not be its first.
type onset struct {
	// Opened is the FirstTime of the window.
	Opened chain.Time
	// Height is 0 while the next miss is awaited.
	Height, ProviderHeight uint64
}

// onsets has that of each validator's newest window that opened under chain.StrictRules.
var onsets = app.NewMap[string, onset]("onset")

// Onset returns the P at which the outage began, for a report that Observe has just made. It finds none if the window
// opened before chain.StrictRules, or if that P is the report's own.
func Onset(s app.State, report *chain.Downtime) (_ *chain.Onset, found bool) {
	o, _ := onsets.Get(s, report.Validator)
	found = o.Opened == report.FirstTime && o.Height != 0 && o.ProviderHeight < report.ProviderHeight
	return &chain.Onset{Window: *report, ProviderHeight: o.ProviderHeight}, found
}

func (w *watch) onset(c *app.Context) (_ onset, found bool) {
	if c.Rules < chain.StrictRules {
		return onset{}, false
	}
	o, found := onsets.Get(c, w.Validator)
	return o, found && o.Opened == w.FirstTime
}

// followOnset takes in one more block of the window.
func (w *watch) followOnset(c *app.Context, height, providerHeight uint64, present bool, window uint64) {
	switch o, found := w.onset(c); {
	case !found:
	case !present && o.Height == 0:
		onsets.Set(c, w.Validator, onset{w.FirstTime, height, providerHeight})
	case present && o.Height != 0 && height-w.FirstHeight < window/onsetDivisor:
		w.awaitOnset(c)
	}
}

// pauseOnset forgives the last block before a validator lost its seat. No later one could show that it was a stray miss,
// and the holder whose leaving unseated a healthy validator would pay for whatever followed its return.
func (w *watch) pauseOnset(c *app.Context, height uint64) {
	if o, found := w.onset(c); found && o.Height+1 == height {
		w.awaitOnset(c)
	}
}

func (w *watch) awaitOnset(c *app.Context) { onsets.Set(c, w.Validator, onset{Opened: w.FirstTime}) }
