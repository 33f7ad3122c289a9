package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMeshThatOnlyDialsCanListenForAWhile(t *testing.T) {
	gone, hidden, caller := newNode(t), newFollower(t), newNode(t)
	gone.Close()
	await(t, "the address is free", func() bool { return hidden.ListenFor(gone.Address(), time.Hour) == nil })
	caller.Want([]Target{gone.target()})
	awaitLink(caller, hidden)
	hidden.Close()
	require.ErrorIs(t, hidden.ListenFor(anyPort, time.Hour), errClosed)
}
