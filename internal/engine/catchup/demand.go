package catchup

import (
	"cmp"
	"slices"
)

const (
	// mostTurns bounds how many newer states a fetched one outlasts, and mostFetched how many do so at once. Together
	// they bound the room that requests can take on the disk.
	mostTurns   = 8
	mostFetched = 3
)

// A demand is what peers have wanted of one state.
type demand struct {
	// isAsked and byValidator speak of the time since the newest state was offered.
	isAsked, byValidator bool
	// turns counts the states that have been offered since this one.
	turns int
	// wasFetched says that a chunk was asked for at any time.
	wasFetched bool
}

// demands has an entry for each height of which a state is served.
type demands map[uint64]*demand

func (all demands) noteChunk(height uint64, byValidator bool) {
	if d := all[height]; d != nil {
		d.isAsked, d.wasFetched, d.byValidator = true, true, d.byValidator || byValidator
	}
}

// noteBlock counts a block as part of the fetched state before it, which is of no use once the blocks since are pruned.
func (all demands) noteBlock(height uint64, byValidator bool) {
	var fetched, newest uint64
	for at, d := range all {
		if newest = max(newest, at); d.wasFetched && at < height {
			fetched = max(fetched, at)
		}
	}
	if height <= newest {
		all.noteChunk(fetched, byValidator)
	}
}

// renew is told of a newer state than those of the given heights, and returns those that must stay for the peers who
// are fetching them. Validators come first, and then whoever has most to lose.
func (all demands) renew(newest uint64, heights []uint64) (fetched []uint64) {
	for _, height := range heights {
		if d := all[height]; d.isAsked && d.turns < mostTurns {
			fetched = append(fetched, height)
		}
	}
	rank := func(height uint64) int {
		if all[height].byValidator {
			return 0
		}
		return 1
	}
	slices.SortFunc(fetched, func(a, b uint64) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a, b)) })
	for _, height := range heights {
		all[height] = &demand{turns: all[height].turns + 1, wasFetched: all[height].wasFetched}
	}
	all[newest] = new(demand)
	return fetched[:min(len(fetched), mostFetched)]
}
