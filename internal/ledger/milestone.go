package ledger

import (
	"harbor/app"
	"harbor/chain"
	"harbor/light"
)

// milestones holds the hash of every light.MilestoneEvery-th header, for good. So any header that is
// believed proves an old one with a proof of state and a bounded walk down parent hashes.
var milestones = app.NewMap[uint64, chain.Hash]("milestones")

func markMilestone(c *app.Context, parent *Head) {
	if c.Rules >= chain.AssetRules && parent.Height > 0 && parent.Height%light.MilestoneEvery == 0 {
		milestones.Set(c, parent.Height, parent.Hash)
	}
}

// MilestoneFrom returns the first milestone at or above a height, in a state or in a proof of one.
func MilestoneFrom(state app.Reader, height uint64) (_ light.Link, found bool) {
	for at, hash := range milestones.From(app.NewUnmeteredView(state, namespace, app.Moment{}), height) {
		return light.Link{Height: at, Hash: hash}, true
	}
	return light.Link{}, false
}
