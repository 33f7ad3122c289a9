package upkeep

import "harbor/internal/storage/state"

// A Backlog is what a keeper leaves to the next one that looks after the same state in memory.
type Backlog struct {
	tree          *state.Tree
	txs, horizon  uint64
	lacksSnapshot bool
	cache         cacheFitter
	waypoints     waypoints
}

// Leave gives up the state without closing it. No chore may be under way.
func (k *Keeper) Leave() Backlog {
	left := Backlog{k.tree, k.txs, k.horizon, k.lacksSnapshot, k.cache, k.waypoints}
	k.tree = nil
	return left
}

// Inherit takes the place of Load.
func (k *Keeper) Inherit(left Backlog) {
	k.tree, k.txs, k.horizon, k.lacksSnapshot = left.tree, left.txs, left.horizon, left.lacksSnapshot
	k.waypoints = left.waypoints
	k.waypoints.store.FS = k.Snapshots.FS()
	k.cache, k.Snapshots.Damage = left.cache, k.tree.Damage()
}
