// Package history is the provider's memory of its past, from the horizon on: the time of each
// block, the settings, the update log, and through the log the set after each block.
package history

import (
	"sort"

	"harbor/app"
	"harbor/chain"
)

// A Block is what is remembered of one provider block.
type Block struct {
	Time chain.Time
	// Unbonded is when the unbonding period that was in force ends for this block. It never falls
	// from one block to the next, so a vote that shortens the period frees nothing early.
	Unbonded chain.Time
	// Updates is the length of the update log after the block.
	Updates uint64
}

const (
	// pageBlocks blocks share an entry, because three weeks of them would otherwise take 200 MB.
	pageBlocks = 64
	// dropsPerBlock bounds the entries of each kind that one block deletes.
	dropsPerBlock = 256
)

var (
	pages   = app.NewMap[uint64, []Block]("blocks")
	horizon = app.NewCell[uint64]("horizon")
	cutoff  = app.NewCell[uint64]("cutoff")
)

// Record remembers the block that is ending. It comes after that block's update, if there is one.
func Record(c *app.Context, unbonding chain.Duration) {
	block := Block{Time: c.Time, Unbonded: c.Time.Add(unbonding), Updates: LogEnd(c).Length}
	if c.Height > 0 {
		block.Unbonded = max(block.Unbonded, At(c, c.Height-1).Unbonded)
	}
	page, _ := pages.Get(c, c.Height/pageBlocks)
	pages.Set(c, c.Height/pageBlocks, append(page, block))
}

// At returns a recorded block at or above the horizon. Any other may come back as the zero Block.
func At(s app.State, height uint64) Block {
	page, _ := pages.Get(s, height/pageBlocks)
	return within(page, height)
}

// A Past gives what At would.
type Past func(height uint64) Block

// Remembering returns a Past that pays for each page of blocks once. It is for a state that does not change.
func Remembering(v *app.View) Past {
	read := map[uint64][]Block{}
	return func(height uint64) Block {
		number := height / pageBlocks
		if _, known := read[number]; !known {
			read[number], _ = pages.Get(v, number)
		}
		return within(read[number], height)
	}
}

func within(page []Block, height uint64) Block {
	if index := height % pageBlocks; index < uint64(len(page)) {
		return page[index]
	}
	return Block{}
}

// Horizon returns the provider height that divides the past in two. Stake that left at or below it
// may be paid, and only the sets at or above it can be charged.
func Horizon(s app.State) uint64 { return horizon.Get(s) }

// Cutoff returns where the horizon would be if no penalty held it.
func Cutoff(s app.State) uint64 { return max(Horizon(s), cutoff.Get(s)) }

// AdvanceCutoff raises the cutoff, as Advance does the horizon. It is for a block in which a penalty holds that.
func AdvanceCutoff(c *app.Context, limit uint64, settings *chain.Settings) {
	if height := lastUnbonded(c, Cutoff(c), limit, settings); height > Cutoff(c) {
		cutoff.Set(c, height)
	}
}

// lastUnbonded returns the greatest height above one, and up to limit, whose unbonding period has ended, or else that one.
func lastUnbonded(c *app.Context, height, limit uint64, settings *chain.Settings) uint64 {
	unbonding := UnbondingUnder(&c.View, settings)
	tooYoung := func(step int) bool {
		next := height + 1 + uint64(step)
		end, blocks := unbonding.End(next, At(c, next))
		return end > c.Time || blocks > 0
	}
	if limit <= height || tooYoung(0) {
		return height
	}
	return height + uint64(sort.Search(int(limit-height), tooYoung))
}

// Advance raises the horizon to the greatest height, up to limit, whose unbonding period has
// ended, and drops some of the history below it.
func Advance(c *app.Context, limit uint64, settings *chain.Settings) uint64 {
	height := lastUnbonded(c, Horizon(c), limit, settings)
	if height > Horizon(c) {
		horizon.Set(c, height)
	}
	firstNeeded := checkpointBefore(At(c, height).Updates)
	dropBelow(c, pages, height/pageBlocks)
	dropBelow(c, updates, firstNeeded)
	dropBelow(c, checkpoints, firstNeeded)
	dropBelow(c, eras, height+1)
	dropBelow(c, halts, height+1)
	dropSeatings(c, height)
	return height
}

func dropBelow[V any](c *app.Context, entries app.Map[uint64, V], first uint64) {
	dropped := 0
	for key := range entries.All(c) {
		if key >= first || dropped == dropsPerBlock {
			return
		}
		entries.Delete(c, key)
		dropped++
	}
}
