package app

import "harbor/chain"

// Ledgers get their ids in order, so one number tells which destinations may exist.

// launchNamespace is apart from the bank's, since a successor inherits nothing of it.
const launchNamespace = "n/"

// newestLaunch is the highest id whose launch the ledger has heard of, from version 4 of the rules.
var newestLaunch = NewCell[chain.LedgerID]("newest-launch")

// NoteLaunch records that a ledger has launched.
func (r *Run) NoteLaunch(moment Moment, id chain.LedgerID) {
	if c := r.Context(launchNamespace, moment); c.Rules >= chain.StrictRules && id > newestLaunch.Get(c) {
		newestLaunch.Set(c, id)
	}
}

// reach returns the highest id that is likely to be a ledger's. It allows for a network's worth of launches that
// came with the founding or before version 4 of the rules, or whose news is still on its way.
func (v *View) reach() uint64 {
	launches := *v
	launches.namespace = launchNamespace
	return uint64(max(v.Ledger, newestLaunch.Get(&launches))) + chain.MaxLedgers
}

// isBeyondReach spares most transfers the read.
func (v *View) isBeyondReach(id chain.LedgerID) bool {
	return v.Rules >= chain.StrictRules && uint64(id) > uint64(v.Ledger)+chain.MaxLedgers && uint64(id) > v.reach()
}
