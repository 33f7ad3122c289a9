package engine_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// Queries read the state beside the engine, so they can see it at any step of the job that saves a block.
func TestNoStateIsShownBeforeItsBlockIsFlushed(t *testing.T) {
	for changes, saved := 0, false; !saved; changes++ {
		c := newCluster(t, 4)
		m := c.anyBut(c.comingLeader())
		m.disk.FailAfter(changes)
		c.loses = func(l letter, _ *wire.Message) bool { return l.to == m.index && m.Err() != nil }
		for m.Err() == nil && m.Head().Height < 4 {
			c.step()
		}
		shown, version := m.PinHead()
		version.Release()
		saved = shown.Height == 4

		m.disk.Crash(rand.New(rand.NewPCG(uint64(changes), 0)))
		require.GreaterOrEqual(t, must(blockstore.Open(m.disk, blockstore.Options{})).Last(), shown.Height,
			"the disk stopped after %d changes", changes)
	}
}
