package engine_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

// A block's head stands for all that running it has left, since whatever keeps that keeps the head.
func TestNothingKeepsAnOldBlockInMemory(t *testing.T) {
	c := newCluster(t, 4)
	c.reach(5)
	head, version := c.members[0].PinHead()
	version.Release()
	old := weak.Make(head)
	c.reach(15)
	runtime.GC()
	require.True(t, old.Value() == nil, "block 5 is still in memory")
	runtime.KeepAlive(c)
}
