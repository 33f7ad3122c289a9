package history

import (
	"harbor/app"
	"harbor/chain"
)

// An Era is a run of blocks under the same settings. A wait lasts for the longest period of any era
// since it began, so no vote shortens one that is under way.
type Era struct {
	// Last is the block whose vote ended it.
	Last     uint64
	Settings chain.Settings
}

// eras holds those that ended above the horizon, and under version 2 of the rules, by their last block.
var eras = app.NewMap[uint64, chain.Settings]("era")

// EndEra records the settings that this block has run under, before a vote changes them.
func EndEra(c *app.Context, settings *chain.Settings) {
	if c.Rules >= chain.AssetRules && !eras.Has(c, c.Height) {
		eras.Set(c, c.Height, *settings)
	}
}

// Eras returns those that ended above the horizon, oldest first.
func Eras(s app.State) (ended []Era) {
	for last, settings := range eras.From(s, Horizon(s)+1) {
		ended = append(ended, Era{last, settings})
	}
	return ended
}
