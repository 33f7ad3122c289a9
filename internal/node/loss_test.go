package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/signer"
)

func TestALoneValidatorThatLostItsRecordWaitsUntilItIsToldToForget(t *testing.T) {
	config := startAlone(t).config
	record := config.signWith(t, aloneKey, false)
	run := func(check func(*Node)) {
		n, err := Start(config)
		require.NoError(t, err)
		check(n)
		require.NoError(t, n.Close())
	}
	makesBlocks := func(n *Node) {
		from := n.newest.Load().Height
		require.Eventually(t, func() bool { return n.newest.Load().Height > from+1 }, time.Minute, time.Millisecond)
	}
	waits := func(n *Node) {
		require.Eventually(t, func() bool { return n.Service().Status().Round > 3 || n.newest.Load().Height > 0 }, time.Minute, time.Millisecond)
		require.Zero(t, n.newest.Load().Height)
	}
	config.Dir = t.TempDir()
	run(waits)
	// By now the folder is not empty.
	run(waits)
	require.NoError(t, signer.Forget(record))
	run(makesBlocks)
	run(makesBlocks)
}
