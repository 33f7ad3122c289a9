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

// onsets has that of each validator's newest window. Only a block that is counted under chain.StrictRules can be one.
var onsets = app.NewMap[string, onset]("onset")

// Onset returns the P at which the outage began, for a report that Observe has just made. It finds none
// before chain.StrictRules, or if that P is the report's own.
func Onset(s app.State, report *chain.Downtime) (_ *chain.Onset, found bool) {
	o, _ := onsets.Get(s, report.Validator)
	found = o.Opened == report.FirstTime && o.Height != 0 && o.ProviderHeight < report.ProviderHeight
	return &chain.Onset{Window: *report, ProviderHeight: o.ProviderHeight}, found
}

// began returns the block of the window's onset so far, or 0.
func (w *watch) began(c *app.Context) uint64 {
	if o, _ := onsets.Get(c, w.Validator); o.Opened == w.FirstTime {
		return o.Height
	}
	return 0
}

// followOnset takes in one more block of the window.
func (w *watch) followOnset(c *app.Context, height, providerHeight uint64, present bool, window uint64) {
	if c.Rules < chain.StrictRules {
		return
	}
	switch began := w.began(c); {
	case !present && began == 0:
		onsets.Set(c, w.Validator, onset{w.FirstTime, height, providerHeight})
	case present && began != 0 && height-w.FirstHeight < w.length(c, window)/onsetDivisor:
		w.awaitOnset(c)
	}
}

// pauseOnset forgives the last block before a validator lost its seat. No later one could show that it was a stray miss,
// and the holder whose leaving unseated a healthy validator would pay for whatever followed its return.
func (w *watch) pauseOnset(c *app.Context, height uint64) {
	if c.Rules >= chain.StrictRules && w.began(c)+1 == height {
		w.awaitOnset(c)
	}
}

func (w *watch) awaitOnset(c *app.Context) { onsets.Set(c, w.Validator, onset{Opened: w.FirstTime}) }
