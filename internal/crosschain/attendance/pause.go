package attendance

import (
	"harbor/app"
	"harbor/chain"
)

// A pause is the open window of a validator that is outside the set. It has no end, or a validator that
// signs nothing could wait it out.
type pause struct {
	Watch watch
	// Served is how many of the window's blocks have passed, and Length how many it has.
	Served, Length uint64
}

var pauses = app.NewMap[string, pause]("paused-window")

// unbroken has the FirstTime of each validator's newest window that opened under chain.StrictRules, until that pauses.
// A minority that moves stake can choose the blocks of a paused one, and collect honest leaders' rare misses.
var unbroken = app.NewMap[string, chain.Time]("unbroken-window")

func (w *watch) open(c *app.Context) {
	if c.Rules >= chain.StrictRules {
		unbroken.Set(c, w.Validator, w.FirstTime)
	}
}

func (w *watch) isUnbroken(c *app.Context) bool {
	if c.Rules < chain.StrictRules {
		return false
	}
	opened, found := unbroken.Get(c, w.Validator)
	return found && opened == w.FirstTime
}

// pause puts a window aside, from the first block that its validator has no seat for.
func (w watch) pause(c *app.Context, height, window uint64) {
	w.pauseOnset(c, height)
	if w.isUnbroken(c) {
		unbroken.Delete(c, w.Validator)
	}
	if c.Rules >= chain.FairRules {
		w.count(height, false)
		pauses.Set(c, w.Validator, pause{Watch: w, Served: height - w.FirstHeight, Length: w.length(c, window)})
	}
}

// resume returns a validator's paused window, moved so that it goes on with the block at height.
func resume(c *app.Context, validator string, height, window uint64) (_ watch, found bool) {
	if c.Rules < chain.FairRules {
		return watch{}, false
	}
	p, found := pauses.Get(c, validator)
	if found {
		pauses.Delete(c, validator)
		if p.Watch.FirstHeight = height - p.Served; p.Length > window {
			longerWindows.Set(c, validator, longerWindow{p.Watch.FirstHeight, p.Length})
		}
	}
	return p.Watch, found
}
