package upkeep

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/storage/blockstore"
)

// prune drops old blocks if the operator asked for that, except those still needed to replay from a
// snapshot, or to tell whether a recent transaction is saved. What evidence and relays need outlasts
// its block: see blockstore.Sweep.
func (k *Keeper) prune(head *chain.Header) error {
	if k.KeepBlocks == 0 || head.Height <= k.KeepBlocks {
		return nil
	}
	oldest := k.Snapshots.Oldest()
	if oldest == 0 {
		return nil
	}
	recent := head.Time - min(head.Time, chain.Time(2*chain.MaxTxLifetime))
	below := k.Blocks.OlderThan(recent, min(head.Height-k.KeepBlocks, oldest))
	if below == 0 {
		return nil
	}
	// Until the floor is above every gap, each block that is fetched may move it.
	k.pruned, k.swept = below > k.Blocks.First(), false
	return k.Blocks.Prune(below)
}

// sweptAtStart frees enough to go on with, and costs a start a fraction of a second.
const sweptAtStart = 4

// makeRoom prunes before the node writes anything, since on a full disk its first vote or block would stop it.
func (k *Keeper) makeRoom() error {
	last, err := k.Blocks.Header(k.Blocks.Last())
	if errors.Is(err, blockstore.ErrAbsent) {
		return nil
	}
	if err == nil {
		k.noteHorizon(&last.Header)
		err = k.prune(&last.Header)
	}
	for count, more := 0, true; count < sweptAtStart && more && err == nil; count++ {
		more, err = k.Blocks.Sweep(k.horizon)
	}
	return err
}

// sweep frees the space of pruned blocks beside the engine, one file after another.
func (k *Keeper) sweep() {
	if k.sweeping {
		return
	}
	k.sweeping = true
	var more bool
	var err error
	horizon := k.horizon
	k.Chore(func() {
		rest := k.rester()
		more, err = k.Blocks.Sweep(horizon)
		rest()
	}, func() {
		if k.sweeping = false; err != nil {
			k.Fail(fmt.Errorf("dropping old blocks: %w", err))
		} else if more {
			k.sweep()
		}
	})
}
